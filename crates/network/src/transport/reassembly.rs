//! Putting together the few messages that do not fit one datagram.
//!
//! Each peer has room for a few of its own, so nothing that one sends displaces another's.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::frame::{Fragment, Label, xor};

/// Shared out among the peers. With few peers, each sends more that can be reordered.
const MESSAGES: usize = 3_200;

type Pieces = BTreeMap<u8, Vec<u8>>;

/// One peer's latest messages, newest first. One that is finished has no pieces, and stays so that its spare is ignored.
pub(super) struct Reassembly {
    messages: VecDeque<(Label, Option<Pieces>)>,
    room: usize,
}

impl Reassembly {
    pub fn new(validators: usize) -> Self {
        Self { messages: VecDeque::new(), room: (MESSAGES / validators).clamp(8, 256) }
    }

    /// Takes a fragment, and returns its message once there are enough.
    pub fn add(&mut self, Fragment { label, index, piece }: Fragment) -> Option<Bytes> {
        if !self.messages.iter().any(|(known, _)| *known == label) {
            self.messages.truncate(self.room - 1);
            self.messages.push_front((label, Some(BTreeMap::new())));
        }
        let (_, held) = self.messages.iter_mut().find(|(known, _)| *known == label)?;
        held.as_mut()?.insert(index, piece.to_vec());
        let pieces = held.take_if(|pieces| pieces.len() == label.needed())?;
        let missing = xor(pieces.values().map(Vec::as_slice), piece.len());
        let data = (0..label.needed() as u8).flat_map(|index| pieces.get(&index).unwrap_or(&missing));
        Some(data.copied().take(label.bytes.into()).collect())
    }
}
