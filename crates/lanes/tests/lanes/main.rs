//! The lanes of several validators together, with real signatures and no chain that moves.

mod hostile;
mod net;
mod spreading;
