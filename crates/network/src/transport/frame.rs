//! What a datagram holds: one byte for its kind and priority, and then its content.
//!
//! A message too long for one datagram is cut into at most five fragments. Their XOR is sent too, so any
//! one may be lost. Whatever is longer is for the replica to fetch in pieces, each a message of its own.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::encode;

use super::{MAX_MESSAGE_BYTES, MAX_SHORT_MESSAGE_BYTES, Mtu, PACKET_OVERHEAD_BYTES, Priority};

const WHOLE: u8 = 0x00;
const FRAGMENT: u8 = 0x10;
const NOTICE: u8 = 0x20;
const NOTE: u8 = 0x30;
const NARROW_FRAGMENT: u8 = 0x40;
/// A probe's token, padded to the length that it tries. It goes only to peers that read narrow fragments.
const PADDED_PROBE: u8 = 0x50;
/// Set in a notice whose sender reads narrow fragments. Release 0.3.0 takes it for a priority, which it ignores.
const READS_NARROW: u8 = 0x01;
const LABEL_AND_INDEX_BYTES: usize = 7;
pub(super) const MAX_PIECE_BYTES: usize = Width::Wide.piece_bytes();

/// How long a peer's datagrams may be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Width {
    /// For packets of 1,280 bytes, which every tunnel passes whole.
    Narrow,
    /// For packets of 1,500. Release 0.3.0 reads no other fragments, so a peer gets these until it has sent a notice.
    Wide,
}

impl Width {
    /// The longest message that travels in one datagram.
    pub const fn whole_bytes(self) -> usize {
        match self {
            Self::Narrow => 1_280 - PACKET_OVERHEAD_BYTES - 1,
            Self::Wide => MAX_SHORT_MESSAGE_BYTES,
        }
    }

    const fn piece_bytes(self) -> usize {
        self.whole_bytes() - LABEL_AND_INDEX_BYTES
    }

    /// The frames that carry a message. There are none if it is too long.
    pub fn cut(self, priority: Priority, message: &[u8]) -> Vec<Bytes> {
        if message.len() <= self.whole_bytes() {
            return vec![whole_frame(priority, message)];
        }
        let Some(label) = Label::new(self, rand::random(), message.len()) else { return Vec::new() };
        let (size, mut data) = (label.piece_bytes(), message.to_vec());
        data.resize(label.needed() * size, 0);
        data.extend(xor(data.chunks(size), size));
        let kind = if self == Self::Narrow { NARROW_FRAGMENT } else { FRAGMENT };
        let frame = |(index, piece): (u8, &[u8])| {
            [&encode(&(kind | priority as u8, label.id, label.bytes, index))[..], piece].concat().into()
        };
        (0..).zip(data.chunks(size)).take(label.total(priority)).map(frame).collect()
    }

    /// What [`Self::cut`] makes of a message of this length. `None` if it is too long.
    pub fn datagrams(self, priority: Priority, bytes: usize) -> Option<Datagrams> {
        if bytes <= self.whole_bytes() {
            return Some(Datagrams { needed: 1, total: 1, frame_bytes: 1 + bytes });
        }
        let label = Label::new(self, 0, bytes)?;
        let frame_bytes = 1 + LABEL_AND_INDEX_BYTES + label.piece_bytes();
        Some(Datagrams { needed: label.needed(), total: label.total(priority), frame_bytes })
    }
}

/// Tells one sender's long messages apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Label {
    width: Width,
    id: u32,
    pub bytes: u16,
}

impl Label {
    /// `None` unless a message of this length goes in fragments.
    fn new(width: Width, id: u32, bytes: usize) -> Option<Self> {
        (width.whole_bytes() + 1..=MAX_MESSAGE_BYTES).contains(&bytes).then_some(Self {
            width,
            id,
            bytes: bytes as u16,
        })
    }

    pub fn needed(self) -> usize {
        usize::from(self.bytes).div_ceil(self.width.piece_bytes())
    }

    /// A body's shard has others to spare, and the XOR of its two halves would add half to every block.
    fn total(self, priority: Priority) -> usize {
        self.needed()
            + usize::from(priority == Priority::Urgent || usize::from(self.bytes) > MAX_SHORT_MESSAGE_BYTES)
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
        encode(&(NOTICE | READS_NARROW, self)).into()
    }
}

pub(super) enum Frame<'a> {
    Whole(Priority, &'a [u8]),
    Fragment(Priority, Fragment<'a>),
    /// With the width that its sender wants.
    Notice(Notice, Width),
    /// For the [directory](crate::directory).
    Note(&'a [u8]),
}

impl<'a> Frame<'a> {
    pub fn parse(frame: &'a [u8]) -> Option<Self> {
        let (&first, mut content) = frame.split_first()?;
        let priority = borsh::from_slice(&[first & 0x0f]).ok()?;
        let narrow_if = |is_narrow| if is_narrow { Width::Narrow } else { Width::Wide };
        match first & 0xf0 {
            WHOLE => Some(Self::Whole(priority, content)),
            kind @ (FRAGMENT | NARROW_FRAGMENT) => {
                let (id, bytes, index) = <(u32, u16, u8)>::deserialize(&mut content).ok()?;
                let label = Label::new(narrow_if(kind == NARROW_FRAGMENT), id, bytes.into())?;
                let fits = usize::from(index) <= label.needed() && content.len() == label.piece_bytes();
                fits.then_some(Self::Fragment(priority, Fragment { label, index, piece: content }))
            }
            NOTICE => {
                Some(Self::Notice(borsh::from_slice(content).ok()?, narrow_if(first & READS_NARROW != 0)))
            }
            NOTE if content.len() <= MAX_SHORT_MESSAGE_BYTES => Some(Self::Note(content)),
            PADDED_PROBE => {
                Some(Self::Notice(Notice::Probe(u64::deserialize(&mut content).ok()?), Width::Narrow))
            }
            _ => None,
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Whole(priority, _) | Self::Fragment(priority, _) => *priority,
            Self::Notice(..) | Self::Note(_) => Priority::Urgent,
        }
    }
}

/// The message in a frame that holds a whole one. This and the next are for a test that plays many validators.
pub fn whole_message(frame: &[u8]) -> Option<&[u8]> {
    if let Frame::Whole(_, message) = Frame::parse(frame)? { Some(message) } else { None }
}

/// The answer to a frame that is a probe.
pub fn echo_of(frame: &[u8]) -> Option<Bytes> {
    if let Frame::Notice(Notice::Probe(token), _) = Frame::parse(frame)? {
        Some(Notice::Echo(token).frame())
    } else {
        None
    }
}

pub(super) fn is_notice(frame: &[u8]) -> bool {
    frame.first().is_some_and(|first| first & !READS_NARROW == NOTICE)
}

/// Whether every version of the wire has this kind of frame.
pub(super) fn is_of_every_version(frame: &[u8]) -> bool {
    is_notice(frame) || frame.first() == Some(&NOTE)
}

pub(super) fn whole_frame(priority: Priority, message: &[u8]) -> Bytes {
    [&[WHOLE | priority as u8], message].concat().into()
}

pub(super) fn padded_probe(mtu: Mtu, token: u64) -> Bytes {
    let mut frame = encode(&(PADDED_PROBE, token));
    frame.resize(1 + mtu.message_bytes(), 0);
    frame.into()
}

pub(super) fn note_frame(note: &[u8]) -> Bytes {
    [&[NOTE], note].concat().into()
}

/// The frames that carry a message to a peer of this release.
pub fn cut(priority: Priority, message: &[u8]) -> Vec<Bytes> {
    Width::Narrow.cut(priority, message)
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
