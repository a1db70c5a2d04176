//! The sockets, threads and files around [`tessel_signer::remote`].
//!
//! A signer's home is an ordinary validator's, with the key and the record. It [admits](admit) each node, which gets a
//! [`NodeKey`] in place of the vote key. `server` and `line` are the two ends of the link, and `tls` is what carries it.

mod line;
mod node_key;
mod server;
mod tls;

pub use self::line::SignerLine;
pub use self::node_key::{NodeKey, admit};
pub use self::server::serve;
pub use self::tls::{Connection, decode};
