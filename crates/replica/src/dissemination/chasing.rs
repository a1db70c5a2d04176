//! Fetching a block that others have voted for, before its certificate shows.
//!
//! A hostile leader can keep its block from a third of the validators, and show its certificate just as an honest leader is about
//! to propose. But the coming leaders collect its votes, and so know who has it. Once the round is skipped they tell the rest.
//! Any of them may lie, so the present round's leader is believed first: if it is hostile, its round is lost anyway.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use tessel_consensus::COLLECTORS;
use tessel_protocol::{Round, Signers, ValidatorId};

use super::{Dissemination, NEAR_ROUNDS, Outlook};
use crate::context::Context;
use crate::message::{Message, Recipients, Request};
use crate::notice::Notice;

/// Half of the voters may be colluders, who give nothing.
const ASKED_VOTERS: usize = 6;

/// For the present round and those just before.
#[derive(Default)]
pub(super) struct Chase(BTreeMap<Round, Pursuit>);

#[derive(Default)]
struct Pursuit {
    /// Whose justify votes have come, until the rest have been told of them.
    voters: Option<Signers>,
    /// The voters that each coming leader has first named.
    named: BTreeMap<ValidatorId, Signers>,
    /// The one whose voters the body is being asked of.
    believed: Option<ValidatorId>,
}

impl Chase {
    /// `None` unless the round is recent, and `collector` collects its votes.
    fn of(
        &mut self,
        Outlook { rules, .. }: Outlook,
        round: Round,
        collector: ValidatorId,
    ) -> Option<&mut Pursuit> {
        let collects = || (1..=COLLECTORS).any(|ahead| rules.leader_after_a_skip(round + ahead) == collector);
        ((rules.round() - 1..=rules.round()).contains(&round) && collects())
            .then(|| self.0.entry(round).or_default())
    }
}

/// With fewer votes than this, colluders cannot complete a certificate.
fn fewest_voters(cx: &Context) -> usize {
    (2 * cx.chain.quorum()).saturating_sub(cx.chain.size())
}

impl Dissemination {
    pub fn on_justify_vote(&mut self, cx: &mut Context, outlook: Outlook, from: ValidatorId, round: Round) {
        let Some(pursuit) = self.chase.of(outlook, round, self.me) else { return };
        let voters = pursuit.voters.get_or_insert_with(|| cx.chain.members().set_of([]));
        if voters.insert(from) && voters.count() == fewest_voters(cx) {
            let voters = voters.clone();
            self.on_voters(cx, outlook, self.me, round, &voters);
        }
    }

    /// Takes a [`Request::Fetch`].
    pub fn on_voters(
        &mut self,
        cx: &mut Context,
        outlook: Outlook,
        from: ValidatorId,
        round: Round,
        voters: &Signers,
    ) {
        if let Some(pursuit) = self.chase.of(outlook, round, from)
            && !outlook.blocks.of_round(round).any(|block| block.is_whole())
            && !pursuit.named.contains_key(&from)
        {
            let holders = cx.chain.members().set_of(cx.peers.all().filter(|&peer| voters.contains(peer)));
            if self.proposals.get(&round).is_none_or(|it| it.header.body.is_inline()) {
                let asked = holders.iter().sample(&mut cx.rng, ASKED_VOTERS);
                asked.into_iter().for_each(|voter| cx.ask(voter, Request::Proposal { round }));
            }
            pursuit.named.insert(from, holders);
            cx.notify(Notice::Changed);
        }
    }

    /// Has a body fetched once its header is here, and names the voters of a round that has been skipped.
    pub(super) fn chase(&mut self, cx: &mut Context, Outlook { blocks, rules }: Outlook) {
        self.chase.0.retain(|&round, _| round + NEAR_ROUNDS >= blocks.round());
        for (&round, pursuit) in &mut self.chase.0 {
            let mut tellers = [self.me, rules.leader(rules.round())].into_iter().chain(pursuit.believed);
            let best = tellers.find_map(|teller| pursuit.named.get_key_value(&teller));
            if let Some(proposal) = self.proposals.get(&round).filter(|it| !it.header.body.is_inline())
                && let Some((&teller, holders)) = best.or(pursuit.named.first_key_value())
                && pursuit.believed.replace(teller) != Some(teller)
            {
                cx.notify(Notice::Withheld { block: proposal.header.checkpoint(), holders: holders.clone() });
            }
            let is_skipped = round < blocks.round() && round > blocks.certificates().justified_round();
            if let Some(voters) = pursuit.voters.take_if(|it| is_skipped && it.count() >= fewest_voters(cx)) {
                let rest = cx.peers.all().filter(|&peer| !voters.contains(peer)).collect();
                cx.send(Recipients::Some(rest), Message::Ask(Request::Fetch { round, voters }));
            }
        }
    }
}
