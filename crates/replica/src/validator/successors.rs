//! L12: the validators that an old disk knows of may no longer be everyone.
//!
//! Images of a small set's founders would all answer each other, though they are now under a third of the chain. Those who
//! have sat down since still call them, with keys that they do not know. So once its epoch is due to have closed, a starter listens
//! for a slot, and "everyone" ends no wait if such a stranger has spoken.

use tessel_protocol::{Time, ValidatorId};

use crate::context::Context;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Successors {
    None,
    ListenedFor,
    Heard(ValidatorId),
}

impl Successors {
    pub fn heard(self) -> Option<ValidatorId> {
        if let Self::Heard(number) = self { Some(number) } else { None }
    }

    pub fn of(cx: &Context, listening_since: Time) -> Self {
        match cx.highest_stranger.filter(|&number| cx.chain.peers().get(number).is_none()) {
            _ if cx.chain.closing_slot().is_none_or(|slot| cx.now < cx.chain.start_of(slot)) => Self::None,
            Some(number) => Self::Heard(number),
            None if cx.now < listening_since + cx.chain.slot_duration() => Self::ListenedFor,
            None => Self::None,
        }
    }
}
