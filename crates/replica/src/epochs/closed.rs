//! Offences in an epoch that has closed (promise 2).
//!
//! Two branches share a last origin, and the two certificates that convict a third are both of that epoch. A node may
//! have left it long ago. It then compares what a peer shows with its store, and halts as it would have at the time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_protocol::{Certificate, Chain, EpochId, Evidence, Offence, Rules, ValidatorId, Verified};
use tessel_store::{Store, StoreError};

use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Recipients, Step};
use crate::message::{MAX_PIECES, Message};
use crate::notice::Notice;

/// An offence that is news is passed to this many peers.
const FANOUT_PEERS: usize = 4;
/// No honest message has more certificates, and each costs a read.
const MOST_COMPARED: usize = 3 * MAX_PIECES;

#[derive(Default)]
pub struct Closed {
    /// The evidence of those epochs, where the store may not have all of it yet.
    evidence: BTreeMap<u32, Arc<Evidence>>,
    /// What this node has halted on, whatever its epoch.
    fork: Option<Arc<Evidence>>,
    /// The peers that were shown it in this slot, and those that have shown a fork themselves.
    warned: BTreeSet<ValidatorId>,
    aware: BTreeSet<ValidatorId>,
    /// E13: new forks that are spent, each with its epoch and the peers that it has been passed to so far.
    spent: Vec<(EpochId, Offence, BTreeSet<ValidatorId>)>,
}

fn conflict(store: &Store, chain: &Chain, theirs: &Certificate) -> Result<Option<Offence>, StoreError> {
    let (store, number) = (store.in_epoch(chain.epoch().number), theirs.vote.span().target);
    let near = [store.certificates_before(number, 1)?, store.certificates_from(number, 2)?].concat();
    let ours = near.iter().find(|ours| ours.vote.conflict(&theirs.vote).is_some());
    Ok(ours.map(|ours| Offence::votes(Certificate::clone(ours), theirs.clone())))
}

/// The offence that a message is, or that one of its quorum certificates makes with a neighbour in the store. It is not verified.
pub(super) fn offence_in(
    store: &Store,
    chain: &Chain,
    message: &Message,
) -> Result<Option<Offence>, StoreError> {
    if let Message::Offence(offence) = message {
        return Ok(Some(offence.clone()));
    }
    let quorums = message.certificates().filter(|it| it.signers.count() >= chain.quorum());
    quorums.take(MOST_COMPARED).find_map(|theirs| conflict(store, chain, theirs).transpose()).transpose()
}

impl Closed {
    pub(super) fn keep(&mut self, evidence: Arc<Evidence>) {
        self.evidence.extend((!evidence.charges.is_empty()).then(|| (evidence.epoch_number(), evidence)));
    }

    pub fn on_fork(&mut self, evidence: Arc<Evidence>) {
        self.fork = Some(evidence);
    }

    /// Whether this node has halted on a fork in another epoch than its own. It then takes nothing more of its own.
    pub fn has_forked(&self, cx: &Context) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.epoch != Evidence::new(&cx.chain).epoch)
    }

    /// Compares a peer's quorum certificates with their neighbours in the store, as `Certificates` does in its own epoch.
    pub(super) fn compare(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        chain: &Chain,
        message: &Message,
    ) -> Step {
        if let Some(offence) = offence_in(blocks.store(), chain, message)? {
            self.accuse(cx, blocks, from, chain, offence);
        }
        Ok(())
    }

    /// The same for one that has been verified.
    pub fn on_verified(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        epoch: u32,
        certificate: &Certificate,
    ) -> Step {
        if let Some(chain) = cx.chain.in_epoch(epoch)
            && let Some(Ok(offence)) =
                conflict(blocks.store(), &chain, certificate)?.map(|it| it.verify(&chain))
        {
            self.add(cx, blocks, &chain, &offence);
        }
        Ok(())
    }

    fn accuse(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        chain: &Chain,
        offence: Offence,
    ) {
        let furthest = blocks.furthest(&cx.chain);
        if self.evidence_in(blocks, chain).is_some_and(|it| it.would_grow(&offence, &furthest)) {
            match offence.verify(chain) {
                Ok(offence) => self.add(cx, blocks, chain, &offence),
                Err(_) => cx.distrust(from),
            }
        }
    }

    /// Records an offence that was verified in this epoch, if it is news. The one that halts this node goes to everyone.
    pub fn add(&mut self, cx: &mut Context, blocks: &Blocks, chain: &Chain, offence: &Verified<Offence>) {
        let Some(mut evidence) = self.evidence_in(blocks, chain) else { return };
        let furthest = blocks.furthest(&cx.chain);
        let cases = Vec::from_iter(blocks.store().cases().into_iter().chain(self.evidence.values().cloned()));
        if offence.is_redundant(chain.epoch().number, &cx.chain, &cases)
            || !Arc::make_mut(&mut evidence).add(offence, &furthest)
        {
            return;
        }
        let is_fork = offence.halts(chain.epoch().number, &furthest);
        let offence = Offence::clone(offence);
        self.keep(Arc::clone(&evidence));
        if is_fork && self.fork.replace(Arc::clone(&evidence)).is_none() {
            cx.send_in(chain.epoch().id(), Recipients::Everyone, Message::Offence(offence.clone()));
        } else if offence.is_fork(chain) && !is_fork {
            self.spent.push((chain.epoch().id(), offence.clone(), BTreeSet::new()));
        } else if cx.chain.rules() >= Rules::V6 {
            // E11: some leader must come to hold it.
            let listeners = Recipients::Some(cx.some_peers(FANOUT_PEERS));
            cx.send_in(chain.epoch().id(), listeners, Message::Offence(offence.clone()));
        }
        cx.notify(Notice::Accused { evidence, is_fork });
        cx.emit_accusation(chain.epoch().number, offence, &furthest, is_fork);
    }

    /// A peer has spoken from the present epoch. One that is behind may not know that a fork is spent, and halt.
    pub(super) fn on_present(&mut self, cx: &mut Context, peer: ValidatorId) {
        self.spent.retain_mut(|(epoch, fork, told)| {
            if !fork.halts(epoch.number, &cx.chain) && told.insert(peer) {
                cx.send_in(*epoch, Recipients::One(peer), Message::Offence(fork.clone()));
            }
            told.len() < FANOUT_PEERS.min(cx.peers.others())
        });
    }

    /// `None` after a fork in any other epoch, whose proof must stay the last evidence that was written.
    fn evidence_in(&self, blocks: &Blocks, chain: &Chain) -> Option<Arc<Evidence>> {
        let (known, none) = (self.evidence.get(&chain.epoch().number).cloned(), Evidence::new(chain));
        let is_taken = self.fork.as_ref().is_none_or(|fork| fork.epoch == none.epoch);
        is_taken.then(|| known.or_else(|| blocks.store().evidence_in(chain)).unwrap_or_else(|| none.into()))
    }

    /// Shows the fork to a peer that the `evidence` part does not hear, unless it has shown one.
    pub(super) fn warn(&mut self, cx: &mut Context, blocks: &Blocks, peer: ValidatorId, message: &Message) {
        let forked =
            || self.fork.as_ref().and_then(|it| blocks.furthest(&cx.chain).in_epoch(it.epoch_number()));
        match message {
            Message::Offence(offence) if offence.is_fork(forked().as_ref().unwrap_or(&cx.chain)) => {
                _ = self.aware.insert(peer)
            }
            _ => self.show_fork(cx, blocks, peer),
        }
    }

    /// A slot has begun. No upstream ever asks a follower, so that hands the fork in.
    pub(super) fn enter(&mut self, cx: &mut Context, blocks: &Blocks) {
        self.warned.clear();
        // Until this node halts, a number may yet go to another peer.
        self.aware.retain(|_| self.fork.is_some());
        if self.has_forked(cx) {
            let unaware = Vec::from_iter(cx.peers.upstreams().filter(|it| !self.aware.contains(it)));
            unaware.into_iter().for_each(|upstream| self.show_fork(cx, blocks, upstream));
        }
    }

    fn show_fork(&mut self, cx: &mut Context, blocks: &Blocks, peer: ValidatorId) {
        if let Some(evidence) = &self.fork
            && self.warned.insert(peer)
            && let Some((fork, epoch)) = evidence.fork_to_show(&blocks.furthest(&cx.chain))
        {
            cx.send_in(epoch, Recipients::One(peer), Message::Offence(fork));
        }
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Parameters, encode, fixture};

    use super::*;
    use crate::epochs::Epochs;
    use crate::message::Request;
    use crate::peers::Peers;
    use crate::testing::{Bench, Effects, Ledger, context};
    use crate::{Question, serve_follower};

    /// A node that has halted on a fork of `forked`, and has the epoch after the genesis only with that evidence.
    fn halted(parameters: Parameters, left: &[u16], forked: u32) -> (Bench, Closed, Chain, Vec<u8>) {
        let mut bench = Bench::on(&Ledger::with(parameters));
        let founded = Arc::clone(&bench.cx.chain);
        let terms = fixture::terms(&founded, fixture::PARAMETERS, left, &[]);
        let handover = fixture::handover(&founded, fixture::header(&founded, None, 1), terms, 0);
        let later = founded.after(&handover).unwrap();
        let forked = later.in_epoch(forked).unwrap();
        let [first, second] = [0, 1].map(|branch| fixture::quorum(&forked, fixture::justify(2, 3, branch)));
        let fork = Offence::votes(first, second);
        let (evidence, mut closed) = (Arc::new(Evidence::of(fork.clone(), &forked)), Closed::default());
        bench.blocks.keep_beside_evidence(vec![handover.into()]);
        bench.blocks.on_accused(Arc::clone(&evidence), true);
        bench.sync();
        closed.on_fork(evidence);
        (bench, closed, later, encode(&*Arc::new(Message::Offence(fork)).tagged(forked.epoch().id())))
    }

    fn shown(closed: &mut Closed, chain: &Chain, blocks: &Blocks) -> Vec<Vec<u8>> {
        let mut cx = context(&chain.clone().into());
        closed.warn(&mut cx, blocks, ValidatorId(1), &Message::Ask(Request::Fork));
        Effects::take(&mut cx).sent().into_iter().map(|(_, message)| encode(message)).collect()
    }

    #[test]
    fn b1154_a_later_fork_is_shown_though_its_set_is_smaller() {
        let (bench, mut closed, _, fork) = halted(fixture::PARAMETERS, &[2, 3], 1);
        assert_eq!(shown(&mut closed, &bench.cx.chain, &bench.blocks), [fork]);
    }

    #[test]
    fn b1154_a_follower_in_the_forks_epoch_is_shown_it_by_a_node_that_is_behind() {
        let (bench, _, later, fork) = halted(fixture::PARAMETERS, &[], 1);
        let call = Arc::new(Message::Ask(Request::Status { nonce: 0 })).tagged(later.epoch().id());
        let answer = serve_follower(bench.blocks.store(), &bench.cx.chain, &Question::of(&call).unwrap());
        assert_eq!(answer.unwrap().map(|it| encode(&*it)), Some(fork));
    }

    #[test]
    fn b1154_a_key_that_has_left_is_heard_on_a_later_fork_and_on_no_lone_offence() {
        let (bench, _, later, fork) = halted(fixture::PARAMETERS, &[3], 1);
        let [first, second] = [0, 1].map(|it| fixture::certificate(&later, fixture::justify(2, 3, it), [1]));
        let lone = Arc::new(Message::Offence(Offence::votes(first, second))).tagged(later.epoch().id());
        let mut cx = context(&later.into());
        cx.peers = Peers::of(&cx.chain, Some(ValidatorId(0)), 0);
        let mut is_heard = |message| {
            Epochs::default().sort(&mut cx, &bench.blocks, ValidatorId(3), message).unwrap().is_some()
        };
        assert!(is_heard(Arc::new(borsh::from_slice(&fork).unwrap())));
        assert!(!is_heard(lone));
    }

    #[test]
    fn b1154_a_fork_of_version_3_is_shown_to_peers_and_followers_after_an_upgrade() {
        let (bench, mut closed, later, fork) = halted(Parameters::V3, &[], 0);
        assert_eq!(shown(&mut closed, &later, &bench.blocks), std::slice::from_ref(&fork));
        let question =
            Question::of(&Arc::new(Message::Ask(Request::Fork)).tagged(later.epoch().id())).unwrap();
        assert_eq!(
            serve_follower(bench.blocks.store(), &later, &question).unwrap().map(|it| encode(&*it)),
            Some(fork)
        );
    }
}
