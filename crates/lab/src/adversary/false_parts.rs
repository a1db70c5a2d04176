//! Lies about the batches that bodies are made of. It races each honest leader with false outlines, and in its own rounds
//! misleads a third of the validators, the next leader among them. The rest justify its block, which those must then fetch.

use tessel_protocol::ValidatorId;
use tessel_replica::{Message, Output};

use super::lanes::outline_in;
use super::{Hand, Tactic, sent};

pub struct FalseParts;

/// It suits the header and cites only real batches, so that only assembling the body shows the lie.
fn falsified(hand: &Hand, message: &Message) -> Option<Message> {
    let mut message = message.clone();
    let outline = outline_in(&mut message)?;
    let mut ids = Vec::from_iter(outline.batches.ids());
    ids.first()?;
    match hand.agree("false parts", outline.round, 2) {
        0 => _ = ids.pop(),
        _ => ids.iter_mut().for_each(|id| id.number = id.number.saturating_sub(1)),
    }
    outline.batches = ids.into_iter().collect();
    Some(message)
}

impl Tactic for FalseParts {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        if let Some(lie) = falsified(hand, message).filter(|_| !hand.colludes(from)) {
            hand.send(hand.honest(), lie);
        }
    }

    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let truth = sent(&output).filter(|message| hand.is_own_block(message));
        let Some((truth, lie)) = truth.zip(truth.and_then(|truth| falsified(hand, truth))) else {
            return Some(output);
        };
        let turn = hand.leader(hand.round() + 1).index() % 3;
        let (misled, others) = hand
            .recipients(&output)
            .into_iter()
            .partition(|&to| to.index() % 3 == turn && !hand.colludes(to));
        hand.send(misled, lie);
        hand.send(others, truth.clone());
        None
    }
}
