//! The sockets, threads and files around [`tessel_signer::remote`].
//!
//! A signer's home is an ordinary validator's, with the key and the record. It [admits](admit) each node, which gets a
//! [`NodeKey`] in place of the vote key. `server` and `line` are the two ends of the link, and `tls` is what carries it.
//! `reporting` is what a node tells the signer of itself, and learns from it of the seat.
//! `proving` shows the signer that a block is newer than its start. By an `inquiry`, its operator's commands ask the nodes.

mod inquiry;
mod line;
mod node_key;
mod proving;
mod reporting;
mod server;
mod tls;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_network::directory::Takeover;
use tessel_signer::remote::Reply;

pub(crate) use self::inquiry::answer_inquiries;
pub use self::inquiry::{Answers, Footing, Inquiry, Question, has_nodes};
pub use self::line::SignerLine;
pub(crate) use self::line::{Attending, Herald};
pub use self::node_key::{NodeKey, admit};
pub use self::proving::is_stamped;
pub(crate) use self::proving::prove_freshness;
pub use self::server::{Door, serve};
pub use self::tls::{Connection, decode};

/// What the signer sends for each call.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Response {
    pub reply: Reply,
    /// With the first word of a session.
    pub takeover: Option<Takeover>,
}
