//! Lies about the parts of bodies. It races each honest leader with false lists, and in its own rounds misleads a third of
//! the validators, the next leader among them. The rest justify its block, which those must then fetch.

use tessel_protocol::ValidatorId;
use tessel_replica::{Carriage, Message, Output};

use super::{Hand, Tactic, sent};

pub struct FalseParts;

/// Of the same length, so that only gathering or joining them shows the lie.
fn falsified(hand: &Hand, message: &Message) -> Option<Message> {
    let mut message = message.clone();
    let (round, parts) = match &mut message {
        Message::Ahead(ahead) => (ahead.round, &mut ahead.parts),
        Message::Proposal { proposal, body: Some(Carriage::Parts(outline)) } => {
            (proposal.header.round, &mut outline.parts)
        }
        _ => return None,
    };
    match hand.agree("false parts", round, 2) {
        0 => parts.reverse(),
        _ => parts.last_mut()?.root.0[0] ^= 1,
    }
    Some(message)
}

impl Tactic for FalseParts {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        if matches!(message, Message::Ahead(_) | Message::Proposal { .. })
            && let Some(lie) = falsified(hand, message).filter(|_| !hand.colludes(from))
        {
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
