//! What a datagram holds: one byte for its kind and priority, and then its content.
//!
//! A message too long for one datagram is cut into erasure-coded fragments. That costs a seventh
//! more bytes for a long one, and saves the round trips that resending would take on slow links.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::encode;

use super::{MAX_MESSAGE_BYTES, MAX_SHORT_MESSAGE_BYTES, Priority};
use crate::erasure::Code;

const WHOLE: u8 = 0x00;
const FRAGMENT: u8 = 0x10;
const STALE: u8 = 0x20;
const HOLDING: u8 = 0x30;
const LABEL_AND_INDEX_BYTES: usize = 10;
/// What is left of a datagram after a [`Label`] and an index, rounded down to an even length.
const MAX_PIECE_BYTES: usize = (MAX_SHORT_MESSAGE_BYTES - LABEL_AND_INDEX_BYTES) / 2 * 2;

/// Tells one sender's long messages apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    pub id: u32,
    pub bytes: u32,
}

pub(super) struct Fragment<'a> {
    pub label: Label,
    pub code: Code,
    pub index: u16,
    pub piece: &'a [u8],
}

/// "Of this message I hold only these fragments, and no more are coming."
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Holding {
    pub label: Label,
    bitmap: Vec<u8>,
}

impl Holding {
    pub fn frame(label: Label, code: &Code, held: impl Iterator<Item = u16>) -> Bytes {
        let mut bitmap = vec![0; code.total.div_ceil(8)];
        held.for_each(|index| bitmap[usize::from(index / 8)] |= 1 << (index % 8));
        encode(&(HOLDING, Self { label, bitmap })).into()
    }

    pub fn has(&self, index: u16) -> bool {
        self.bitmap.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }
}

pub(super) enum Frame<'a> {
    Whole(Priority, &'a [u8]),
    Fragment(Priority, Fragment<'a>),
    /// "Your datagrams look like replays, since I have already seen this sequence number from you."
    Stale(u64),
    Holding(Holding),
}

impl<'a> Frame<'a> {
    pub fn parse(frame: &'a [u8]) -> Option<Self> {
        let (&first, mut content) = frame.split_first()?;
        let priority = borsh::from_slice(&[first & 0x0f]).ok()?;
        match first & 0xf0 {
            WHOLE => Some(Self::Whole(priority, content)),
            FRAGMENT => {
                let (label, index) = <(Label, u16)>::deserialize(&mut content).ok()?;
                let code = code(label.bytes as usize)?;
                let fits = usize::from(index) < code.total && content.len() == code.piece_bytes();
                fits.then_some(Self::Fragment(priority, Fragment { label, code, index, piece: content }))
            }
            STALE => borsh::from_slice(content).ok().map(Self::Stale),
            HOLDING => borsh::from_slice(content).ok().map(Self::Holding),
            _ => None,
        }
    }
}

pub(super) fn stale(highest: u64) -> Bytes {
    encode(&(STALE, highest)).into()
}

/// The frames that carry a message. There are none if it is too long.
pub fn cut(priority: Priority, message: &[u8]) -> Vec<Bytes> {
    if message.len() <= MAX_SHORT_MESSAGE_BYTES {
        return vec![[&[WHOLE | priority as u8], message].concat().into()];
    }
    let Some(code) = code(message.len()) else { return Vec::new() };
    let label = Label { id: rand::random(), bytes: message.len() as u32 };
    let frame = |(index, piece): (u16, Bytes)| {
        [&encode(&(FRAGMENT | priority as u8, label, index))[..], &piece].concat().into()
    };
    (0..).zip(code.encode(message)).map(frame).collect()
}

/// How a message travels.
#[derive(Debug, Clone, Copy)]
pub struct Datagrams {
    /// How many must arrive, and how many are sent.
    pub needed: usize,
    pub total: usize,
    /// The length of each one's frame.
    pub frame_bytes: usize,
}

impl Datagrams {
    /// The length of all their frames.
    pub fn bytes(&self) -> usize {
        self.total * self.frame_bytes
    }
}

/// What [`cut`] makes of a message of this length. `None` if it is too long.
pub fn datagrams(bytes: usize) -> Option<Datagrams> {
    if bytes <= MAX_SHORT_MESSAGE_BYTES {
        return Some(Datagrams { needed: 1, total: 1, frame_bytes: 1 + bytes });
    }
    let code = code(bytes)?;
    let frame_bytes = 1 + LABEL_AND_INDEX_BYTES + code.piece_bytes();
    Some(Datagrams { needed: code.needed, total: code.total, frame_bytes })
}

/// At 10% loss, `0.9 m` of `m` fragments arrive, give or take `0.3 √m`. The total is the least that
/// leaves four such deviations to spare: `0.9 m - 1.2 √m ≥ needed`.
fn code(bytes: usize) -> Option<Code> {
    (MAX_SHORT_MESSAGE_BYTES + 1..=MAX_MESSAGE_BYTES).contains(&bytes).then(|| {
        let needed = bytes.div_ceil(MAX_PIECE_BYTES);
        let mut total = (10 * needed).div_ceil(9) + needed.isqrt();
        while (9 * total - 10 * needed).pow(2) < 144 * total {
            total += 1;
        }
        Code { bytes, needed, total }
    })
}
