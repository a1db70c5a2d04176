//! The lanes of several validators together, with real signatures and no chain that moves.

mod carrying;
mod hostile;
mod lagging;
mod net;
mod spreading;
