//! The outbox, filled with real frames. Nothing here does IO or reads a clock.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tessel_protocol::ValidatorId;

use super::frame::{self, Holding};
use super::resend::Answers;
use super::{Outbox, Parcel, Priority, Purpose, datagrams};

#[derive(Clone)]
enum Payload {
    /// `bytes` counts the parity that it will have.
    Message {
        priority: Priority,
        message: Bytes,
        bytes: usize,
    },
    Frames(Vec<Bytes>),
}

impl Parcel for Payload {
    type Frame = Bytes;

    fn bytes(&self) -> usize {
        match self {
            Self::Message { bytes, .. } => *bytes,
            Self::Frames(frames) => frames.iter().map(Bytes::len).sum(),
        }
    }

    fn cut(self) -> Vec<Bytes> {
        match self {
            Self::Message { priority, message, .. } => frame::cut(priority, &message),
            Self::Frames(frames) => frames,
        }
    }

    fn frame_bytes(frame: &Bytes) -> usize {
        frame.len()
    }
}

pub(super) struct Sending {
    outbox: Outbox<Payload>,
    answers: Answers,
}

impl Sending {
    pub fn new(validators: usize, mbit_s: u32, now: Instant) -> Self {
        Self { outbox: Outbox::new(validators, mbit_s, now), answers: Answers::default() }
    }

    pub fn may_answer(&mut self, peer: ValidatorId, now: Instant) -> bool {
        self.outbox.may_answer(peer, now)
    }

    /// Queues a message. Says whether it did, which it does not if the message is too long.
    pub fn push(
        &mut self,
        to: Vec<ValidatorId>,
        priority: Priority,
        purpose: Purpose,
        message: Bytes,
        now: Instant,
    ) -> bool {
        datagrams(message.len()).is_some_and(|datagrams| {
            let payload = Payload::Message { priority, message, bytes: datagrams.bytes() };
            self.outbox.push(to, priority, purpose, payload, now)
        })
    }

    /// Queues a frame of the transport's own. Each is called forth by what its recipient sent.
    pub fn push_notice(&mut self, to: ValidatorId, frame: Bytes, now: Instant) {
        self.outbox.push(vec![to], Priority::Urgent, Purpose::Answer, Payload::Frames(vec![frame]), now);
    }

    /// Queues what `peer` lacks of an answer, within its ration of history.
    pub fn complete(&mut self, peer: ValidatorId, holding: &Holding, now: Instant) {
        // While something is still on its way to the peer, it cannot know what it lacks.
        if self.outbox.history_waiting(peer) == 0 && self.may_answer(peer, now) {
            let missing = self.answers.missing(peer, holding, now);
            if !missing.is_empty() {
                self.outbox.push(vec![peer], Priority::Bulk, Purpose::Answer, Payload::Frames(missing), now);
            }
        }
    }

    /// The next frame and its recipient, if one is due.
    pub fn pop(&mut self, now: Instant) -> Option<(ValidatorId, Bytes)> {
        let departure = self.outbox.pop(now)?;
        self.answers.keep(departure.to, departure.answer, now);
        Some((departure.to, departure.frame))
    }

    /// See [`Outbox::pause`].
    pub fn pause(&mut self, now: Instant) -> Option<Duration> {
        self.answers.expire(now);
        self.outbox.pause(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::frame::Frame;

    fn drain(sending: &mut Sending, now: &mut Instant) -> Vec<Bytes> {
        let mut frames = Vec::new();
        while let Some(pause) = sending.pause(*now) {
            *now += pause;
            frames.extend(std::iter::from_fn(|| sending.pop(*now)).map(|(_, frame)| frame));
        }
        frames
    }

    /// Sends a long answer, and returns a frame that claims to hold none of it.
    fn answer(sending: &mut Sending, to: ValidatorId, bytes: usize, now: &mut Instant) -> Holding {
        assert!(sending.push(vec![to], Priority::Bulk, Purpose::Answer, vec![7; bytes].into(), *now));
        let frames = drain(sending, now);
        let Some(Frame::Fragment(_, first)) = Frame::parse(&frames[0]) else { panic!("it is short") };
        match Frame::parse(&Holding::frame(first.label, &first.code, std::iter::empty())) {
            Some(Frame::Holding(holding)) => holding,
            _ => panic!("it does not parse"),
        }
    }

    #[test]
    fn a_message_that_is_too_long_is_refused() {
        let (now, message) = (Instant::now(), vec![7; crate::MAX_MESSAGE_BYTES + 1].into());
        let to = vec![ValidatorId(1)];
        assert!(!Sending::new(16, 200, now).push(to, Priority::Bulk, Purpose::Answer, message, now));
    }

    #[test]
    fn what_is_kept_for_a_greedy_peer_does_not_displace_what_another_lacks() {
        let (mut now, modest, greedy) = (Instant::now(), ValidatorId(1), ValidatorId(2));
        let mut sending = Sending::new(16, 200, now);
        let holding = answer(&mut sending, modest, 100_000, &mut now);
        for _ in 0..6 {
            answer(&mut sending, greedy, 3_000_000, &mut now);
        }
        sending.complete(modest, &holding, now);
        assert_eq!(drain(&mut sending, &mut now).len(), datagrams(100_000).unwrap().total);
    }

    #[test]
    fn resending_draws_on_the_ration_of_history() {
        let (mut now, greedy) = (Instant::now(), ValidatorId(2));
        let mut sending = Sending::new(16, 200, now);
        let holding = answer(&mut sending, greedy, 4_000_000, &mut now);
        let mut resent_bytes = 0;
        for _ in 0..32 {
            sending.complete(greedy, &holding, now);
            resent_bytes += drain(&mut sending, &mut now).iter().map(Bytes::len).sum::<usize>();
        }
        assert!((50_000_000..75_000_000).contains(&resent_bytes), "{resent_bytes}");
    }
}
