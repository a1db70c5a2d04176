//! Opaque messages between validators, as UDP datagrams.
//!
//! A message is delivered whole or not at all, in any order, and now and then twice. Nothing is
//! acknowledged or sent again: whoever needs an answer asks again. No message is longer than five datagrams.
//!
//! ```text
//! send -> outbox (lanes, rations, pace) -> frames -> the path's credit -> seal -> wire
//! socket -> open -> replay window -> the peer's quota -> reassembly -> deliver
//! ```
//!
//! One thread runs each line. Datagrams go only where the [directory](crate::directory) says, never
//! to where one seemed to come from, so a forged source cannot aim a node at a victim.

mod budget;
mod counters;
mod frame;
mod intake;
mod listener;
mod mtu;
mod outbox;
mod paths;
mod quota;
mod reassembly;
mod replay;
mod seal;
mod socket;
mod strangers;
mod system;
mod threads;

use std::net::SocketAddr;
use std::time::Instant;

use tessel_protocol::ValidatorId;

use budget::Budget;
pub use counters::{Counters, Tally};
pub use frame::{Datagrams, Width, cut, echo_of, whole_message};
pub use intake::{Delivery, Intake};
pub use listener::Listener;
pub use mtu::Mtu;
pub use outbox::{Departure, Outbox, Parcel, Purpose};
pub use quota::{Quota, Rate};
pub use seal::{Opened, Seals};
pub use socket::UdpWire;
pub use threads::{Sender, Setup, Transport};

/// What fits a 1,500-byte packet under IPv6, and counts once in a peer's quota. See [`Width`] for what is sent.
pub const MAX_DATAGRAM_BYTES: usize = 1_452;
/// The longest that is read.
const MAX_JUMBO_DATAGRAM_BYTES: usize = Mtu::Jumbo.message_bytes() + seal::OVERHEAD_BYTES + 1;
/// The longest message that fits such a datagram.
pub const MAX_SHORT_MESSAGE_BYTES: usize = MAX_DATAGRAM_BYTES - seal::OVERHEAD_BYTES - 1;
/// The longest message of all.
pub const MAX_MESSAGE_BYTES: usize = 4 * frame::MAX_PIECE_BYTES;
/// What a frame takes on a link besides itself: the seal, UDP and IPv6.
pub const PACKET_OVERHEAD_BYTES: usize = 82;
/// The pace of shards, unless the operator sets another.
pub const DEFAULT_PACE_MBIT_S: u32 = 200;

/// How pressing a message is. With its [`Purpose`], that decides its lane in the [`Outbox`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)] //
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Priority {
    /// Votes, certificates and proposals.
    Urgent,
    /// Shards and transfers.
    Block,
    /// Catching up.
    Bulk,
}

/// A sealed datagram, ready to leave.
#[derive(Debug, Clone)]
pub struct Datagram {
    pub to: ValidatorId,
    pub address: SocketAddr,
    pub bytes: Vec<u8>,
    /// The address is not the peer's present one, and there may be nobody there.
    pub is_unproved: bool,
}

/// Where datagrams go. It is the socket, unless a test puts something in between.
pub trait Wire: Send {
    fn send(&mut self, batch: Vec<Datagram>);

    /// A wire that holds datagrams back passes on those that are due, and says when the next one is.
    fn release(&mut self) -> Option<Instant> {
        None
    }
}
