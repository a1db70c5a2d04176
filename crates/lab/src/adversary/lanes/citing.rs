//! Leaders whose blocks are valid, and whose outlines do not lead to them.

use std::collections::BTreeSet;

use tessel_lanes::BatchId;
use tessel_protocol::ValidatorId;
use tessel_replica::{Carriage, Citations, Message, Outline, Output};

use crate::adversary::{Hand, Tactic, sent};

/// As many as a voter asks for.
const INVENTED: u32 = 512;
/// No lane gets so far before the batches would expire.
const FAR_AHEAD: u32 = 1 << 20;

#[derive(Clone, Copy)]
pub enum Cite {
    /// It adds batches that do not exist, in a lane that does.
    Phantoms,
    /// A third of the voters get the true outline, a third one that lacks a batch, and a third one with a phantom.
    Differently,
}

impl Cite {
    fn citations(self, cited: &Citations, third: usize) -> Citations {
        let mut ids = BTreeSet::from_iter(cited.ids());
        let phantoms = match (self, third) {
            (Self::Phantoms, _) => INVENTED,
            (Self::Differently, 0) => 0,
            (Self::Differently, 1) => return ids.into_iter().skip(1).collect(),
            (Self::Differently, _) => 1,
        };
        if let Some(&real) = ids.first() {
            let first = real.number.saturating_add(FAR_AHEAD);
            ids.extend((0..phantoms).map(|it| BatchId { number: first.saturating_add(it), ..real }));
        }
        ids.into_iter().collect()
    }
}

pub fn outline_in(message: &mut Message) -> Option<&mut Outline> {
    match message {
        Message::Outline(outline) | Message::Proposal { body: Some(Carriage::Outline(outline)), .. } => {
            Some(outline)
        }
        _ => None,
    }
}

impl Tactic for Cite {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let Some(message) = sent(&output).filter(|message| hand.is_own_block(message)) else {
            return Some(output);
        };
        for third in 0..3 {
            let mut message = message.clone();
            let Some(outline) = outline_in(&mut message) else { return Some(output) };
            outline.batches = self.citations(&outline.batches, third);
            let is_of_it = |peer: &ValidatorId| peer.index() % 3 == third;
            hand.send(hand.recipients(&output).into_iter().filter(is_of_it).collect(), message);
        }
        None
    }
}
