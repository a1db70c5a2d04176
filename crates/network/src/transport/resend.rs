//! The long answers that were sent lately, in case their parity was not enough.
//!
//! Parity covers 10% loss with no round trip. Beyond that, or through a link slower than the pace,
//! no long message would ever arrive whole, however often it was asked for. So the asker says which
//! fragments it holds, and gets the others again.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessel_protocol::ValidatorId;

use super::MAX_DATAGRAM_BYTES;
use super::frame::{Frame, Holding, Label};

const MAX_FRAMES: usize = (16 << 20) / MAX_DATAGRAM_BYTES;
const MAX_RESENDS: u8 = 32;
/// From when the message was last sent. It covers a round trip on the slowest links.
const KEEP_TIME: Duration = Duration::from_secs(8);

struct Answer {
    label: Label,
    frames: Vec<Bytes>,
    sent: Instant,
    resends: u8,
}

/// What is kept for one peer, oldest first.
#[derive(Default)]
struct Kept {
    answers: VecDeque<Answer>,
    frames: usize,
}

#[derive(Default)]
pub(super) struct Answers(BTreeMap<ValidatorId, Kept>);

impl Answers {
    /// Keeps the frames of an answer that has just left, if it was a long one and left for the first
    /// time. When there is no room, the peer for which most is kept loses its oldest.
    pub fn keep(&mut self, to: ValidatorId, frames: Vec<Bytes>, now: Instant) {
        let Some(Frame::Fragment(_, first)) = frames.first().and_then(|frame| Frame::parse(frame)) else {
            return;
        };
        let (label, kept) = (first.label, self.0.entry(to).or_default());
        if frames.len() < first.code.total || kept.answers.iter().any(|answer| answer.label == label) {
            return;
        }
        kept.frames += frames.len();
        kept.answers.push_back(Answer { label, frames, sent: now, resends: 0 });
        while self.0.values().map(|kept| kept.frames).sum::<usize>() > MAX_FRAMES
            && let Some(most) = self.0.values_mut().max_by_key(|kept| kept.frames)
            && let Some(oldest) = most.answers.pop_front()
        {
            most.frames -= oldest.frames.len();
        }
    }

    /// The frames that `peer` lacks of a message that it was sent.
    pub fn missing(&mut self, peer: ValidatorId, holding: &Holding, now: Instant) -> Vec<Bytes> {
        let asked = |answer: &&mut Answer| answer.label == holding.label && answer.resends < MAX_RESENDS;
        let answer = self.0.get_mut(&peer).and_then(|kept| kept.answers.iter_mut().find(asked));
        let Some(answer) = answer else { return Vec::new() };
        (answer.sent, answer.resends) = (now, answer.resends + 1);
        (0..)
            .zip(&answer.frames)
            .filter(|(index, _)| !holding.has(*index))
            .map(|(_, frame)| frame.clone())
            .collect()
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, kept| {
            kept.answers.retain(|answer| now.saturating_duration_since(answer.sent) < KEEP_TIME);
            kept.frames = kept.answers.iter().map(|answer| answer.frames.len()).sum();
            kept.frames > 0
        });
    }
}
