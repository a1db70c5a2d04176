//! What a datagram holds: one byte for its kind and priority, and then its content.
//!
//! A message too long for one datagram is cut into at most four fragments. Their XOR is sent too, so any
//! one may be lost. Whatever is longer is for the replica to fetch in pieces, each a message of its own.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::encode;

use super::{MAX_MESSAGE_BYTES, MAX_SHORT_MESSAGE_BYTES, Priority};

const WHOLE: u8 = 0x00;
const FRAGMENT: u8 = 0x10;
const NOTICE: u8 = 0x20;
const NOTE: u8 = 0x30;
const LABEL_AND_INDEX_BYTES: usize = 7;
pub(super) const MAX_PIECE_BYTES: usize = MAX_SHORT_MESSAGE_BYTES - LABEL_AND_INDEX_BYTES;

/// Tells one sender's long messages apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    id: u32,
    pub bytes: u16,
}

impl Label {
    /// `None` unless a message of this length goes in fragments.
    fn new(id: u32, bytes: usize) -> Option<Self> {
        (MAX_SHORT_MESSAGE_BYTES + 1..=MAX_MESSAGE_BYTES)
            .contains(&bytes)
            .then_some(Self { id, bytes: bytes as u16 })
    }

    pub fn needed(self) -> usize {
        usize::from(self.bytes).div_ceil(MAX_PIECE_BYTES)
    }

    fn piece_bytes(self) -> usize {
        usize::from(self.bytes).div_ceil(self.needed())
    }
}

pub(super) struct Fragment<'a> {
    pub label: Label,
    pub index: u8,
    pub piece: &'a [u8],
}

/// What two transports say to each other.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Notice {
    /// "Your datagrams look like replays, since I have already seen this sequence number from you."
    Stale(u64),
    /// "If you hear me at the address that I have for you, send this back."
    Probe(u64),
    Echo(u64),
}

impl Notice {
    pub fn frame(self) -> Bytes {
        encode(&(NOTICE, self)).into()
    }
}

pub(super) enum Frame<'a> {
    Whole(Priority, &'a [u8]),
    Fragment(Priority, Fragment<'a>),
    Notice(Notice),
    /// For the [directory](crate::directory).
    Note(&'a [u8]),
}

impl<'a> Frame<'a> {
    pub fn parse(frame: &'a [u8]) -> Option<Self> {
        let (&first, mut content) = frame.split_first()?;
        let priority = borsh::from_slice(&[first & 0x0f]).ok()?;
        match first & 0xf0 {
            WHOLE => Some(Self::Whole(priority, content)),
            FRAGMENT => {
                let (id, bytes, index) = <(u32, u16, u8)>::deserialize(&mut content).ok()?;
                let label = Label::new(id, bytes.into())?;
                let fits = usize::from(index) <= label.needed() && content.len() == label.piece_bytes();
                fits.then_some(Self::Fragment(priority, Fragment { label, index, piece: content }))
            }
            NOTICE => borsh::from_slice(content).ok().map(Self::Notice),
            NOTE => Some(Self::Note(content)),
            _ => None,
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Whole(priority, _) | Self::Fragment(priority, _) => *priority,
            Self::Notice(_) | Self::Note(_) => Priority::Urgent,
        }
    }
}

/// The message in a frame that holds a whole one. This and the next are for a test that plays many validators.
pub fn whole_message(frame: &[u8]) -> Option<&[u8]> {
    if let Frame::Whole(_, message) = Frame::parse(frame)? { Some(message) } else { None }
}

/// The answer to a frame that is a probe.
pub fn echo_of(frame: &[u8]) -> Option<Bytes> {
    if let Frame::Notice(Notice::Probe(token)) = Frame::parse(frame)? {
        Some(Notice::Echo(token).frame())
    } else {
        None
    }
}

pub(super) fn is_notice(frame: &[u8]) -> bool {
    frame.first() == Some(&NOTICE)
}

/// Whether every version of the wire has this kind of frame.
pub(super) fn is_of_every_version(frame: &[u8]) -> bool {
    matches!(frame.first(), Some(&(NOTICE | NOTE)))
}

pub(super) fn note_frame(note: &[u8]) -> Bytes {
    [&[NOTE], note].concat().into()
}

/// The frames that carry a message. There are none if it is too long.
pub fn cut(priority: Priority, message: &[u8]) -> Vec<Bytes> {
    if message.len() <= MAX_SHORT_MESSAGE_BYTES {
        return vec![[&[WHOLE | priority as u8], message].concat().into()];
    }
    let Some(label) = Label::new(rand::random(), message.len()) else { return Vec::new() };
    let (size, mut data) = (label.piece_bytes(), message.to_vec());
    data.resize(label.needed() * size, 0);
    data.extend(xor(data.chunks(size), size));
    let frame = |(index, piece): (u8, &[u8])| {
        [&encode(&(FRAGMENT | priority as u8, label, index))[..], piece].concat().into()
    };
    (0..).zip(data.chunks(size)).map(frame).collect()
}

pub(super) fn xor<'a>(pieces: impl Iterator<Item = &'a [u8]>, size: usize) -> Vec<u8> {
    let mut sum = vec![0; size];
    pieces.for_each(|piece| sum.iter_mut().zip(piece).for_each(|(sum, byte)| *sum ^= byte));
    sum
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
    let label = Label::new(0, bytes)?;
    let frame_bytes = 1 + LABEL_AND_INDEX_BYTES + label.piece_bytes();
    Some(Datagrams { needed: label.needed(), total: label.needed() + 1, frame_bytes })
}
