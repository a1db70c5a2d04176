//! How validators reach each other.
//!
//! [`shards`] cuts a block into pieces that relays spread, and does no IO. [`transport`] carries
//! opaque messages between validators as sealed, paced UDP datagrams. It has no handshake and no
//! connection, so there is nothing to set up again after a restart or a partition. [`directory`] finds
//! out where each peer is and what it runs, and does no IO.

mod binding;
pub mod directory;
pub mod erasure;
mod keys;
pub mod shards;
pub mod transport;
mod version;

pub use binding::{bind_tcp, bind_udp, reachable};
pub use keys::NetworkSecret;
pub use transport::{Datagram, MAX_MESSAGE_BYTES, MAX_SHORT_MESSAGE_BYTES, Priority, Wire};
pub use version::{Release, Versions};
