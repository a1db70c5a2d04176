//! A leader whose blocks are valid but for their extensions. Each closes the epoch on terms that oust an honest validator,
//! or names a registry that no operation made.

use tessel_protocol::{Hash, Role, Terms};
use tessel_replica::{Message, Output};

use super::{Hand, Tactic, instead, sent};

pub struct Oust;

impl Tactic for Oust {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let Some(own) = sent(&output).filter(|it| hand.is_own_block(it)) else { return Some(output) };
        let Message::Proposal { proposal, .. } = own else { return None };
        let mut header = hand.emptied(&proposal.header);
        let extension = header.extension.as_mut()?;
        if header.round.0.is_multiple_of(2) {
            let left = hand.honest().into_iter().take(1).collect();
            extension.role = Role::Closing { terms: Terms { left, ..hand.chain.next_terms() }.hash() };
        } else {
            extension.registry = Hash::of("tessel/lab-registry", &extension.registry);
        }
        instead(output, hand.propose(header))
    }
}
