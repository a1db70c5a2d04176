//! L12: the validators that an old disk knows of may no longer be everyone.
//!
//! Images of a small set's founders would all answer each other, though they are now under a third of the chain. Those who
//! have sat down since still call them, with keys that they do not know. So "everyone" ends no wait if such a stranger
//! has spoken, and a starter first listens for a slot. Neither goes by the disk's clock or rules, which may be an image's.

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
        let is_listening = cx.now < listening_since + cx.chain.slot_duration();
        match cx.highest_stranger.filter(|&number| !cx.chain.members().contains(number)) {
            Some(number) => Self::Heard(number),
            None if is_listening => Self::ListenedFor,
            None => Self::None,
        }
    }
}
