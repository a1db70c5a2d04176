//! Putting together the few messages that do not fit one datagram.
//!
//! Each peer has room for a few of its own, so nothing that one sends displaces another's.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::frame::{Fragment, Label, xor};

const MESSAGES: usize = 8;

type Pieces = BTreeMap<u8, Vec<u8>>;

/// One peer's latest messages, newest first. One that is finished has no pieces, and stays so that its spare is ignored.
#[derive(Default)]
pub(super) struct Reassembly(VecDeque<(Label, Option<Pieces>)>);

impl Reassembly {
    /// Takes a fragment, and returns its message once there are enough.
    pub fn add(&mut self, Fragment { label, index, piece }: Fragment) -> Option<Bytes> {
        if !self.0.iter().any(|(known, _)| *known == label) {
            self.0.truncate(MESSAGES - 1);
            self.0.push_front((label, Some(BTreeMap::new())));
        }
        let (_, held) = self.0.iter_mut().find(|(known, _)| *known == label)?;
        held.as_mut()?.insert(index, piece.to_vec());
        let pieces = held.take_if(|pieces| pieces.len() == label.needed())?;
        let missing = xor(pieces.values().map(Vec::as_slice), piece.len());
        let data = (0..label.needed() as u8).flat_map(|index| pieces.get(&index).unwrap_or(&missing));
        Some(data.copied().take(label.bytes.into()).collect())
    }
}
