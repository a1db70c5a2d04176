//! L12: the validators that an old disk knows of may no longer be everyone.
//!
//! Images of a small set's founders would all answer each other, though they are now under a third of the chain. Those who
//! have sat down since still call them, with keys that they do not know. So "everyone" ends no wait if such a stranger
//! has spoken, and a starter first listens for a slot. Neither goes by the disk's clock or rules, which may be an image's.

use std::time::Duration;

use tessel_protocol::{Chain, Time, ValidatorId};

use crate::context::Context;

/// Only the short slots of tests reach this, and a busy machine would else never finish listening.
const LEAST_PAUSE: Duration = Duration::from_millis(250);

/// A slot in which the validator runs with no pause. It is polled four times in a slot, so a gap of over half begins it again.
pub(super) struct Watch {
    /// When it began, and the last poll. It is over once this is empty.
    span: Option<[Time; 2]>,
}

impl Watch {
    pub fn begin(now: Time) -> Self {
        Self { span: Some([now; 2]) }
    }

    /// Says whether it goes on.
    fn extend(&mut self, chain: &Chain, now: Time) -> bool {
        let pause = (chain.slot_duration() / 2).max(LEAST_PAUSE);
        self.span = self.span.and_then(|[since, polled]| {
            let since = if (since..=polled + pause).contains(&now) { since } else { now };
            (now < since + chain.slot_duration()).then_some([since, now])
        });
        self.span.is_some()
    }

    pub fn on_clock_set(&mut self, by_ms: i64) {
        self.span = self.span.map(|span| span.map(|it| Time(it.0.saturating_add_signed(by_ms))));
    }
}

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

    pub fn of(cx: &Context, watch: &mut Watch) -> Self {
        let is_listening = watch.extend(&cx.chain, cx.now);
        match cx.highest_stranger.filter(|&number| !cx.chain.members().contains(number)) {
            Some(number) => Self::Heard(number),
            None if is_listening => Self::ListenedFor,
            None => Self::None,
        }
    }
}
