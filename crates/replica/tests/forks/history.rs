//! Random pairs of histories, signed by validators who break S5 only when no quorum can be had otherwise.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tessel_ledger::{Draft, Executed, State};
use tessel_network::shards;
use tessel_protocol::{
    Beat, BodyRef, Certificate, Chain, Hash, Header, Height, Round, Rules, Signature, Signers, Slot,
    ValidatorId, Vote,
};
use tessel_protocol::{SignedTransfer, Transfer, WalletSignature};
use tessel_store::{Batch, MemoryFs, Store};

/// S5 in rounds, written without the numbering that the nodes use.
pub fn conflict(a: &Vote, b: &Vote) -> bool {
    let jumps_over = |outer: &Vote, inner: &Vote| {
        !outer.is_finalize()
            && outer.source().round < inner.source().round
            && inner.target().round < outer.target().round
    };
    let same_place = a.is_finalize() == b.is_finalize() && a.target().round == b.target().round;
    (same_place && a != b) || jumps_over(a, b) || jumps_over(b, a)
}

/// One node's chain of justified blocks, and every certificate that it has seen.
#[derive(Clone, Default)]
pub struct Branch {
    headers: Vec<Header>,
    pub certificates: Vec<Certificate>,
    /// How many of the headers are final.
    finals: usize,
    /// The last round in which anything was justified.
    pub round: Round,
}

pub struct Author {
    pub chain: Arc<Chain>,
    pub state: State,
    pub rng: SmallRng,
    signed: Vec<Vec<Vote>>,
    /// Those who have broken S5.
    pub offenders: BTreeSet<ValidatorId>,
    /// One whose votes are in no certificate.
    pub unheard: Option<ValidatorId>,
}

impl Author {
    pub fn new(chain: Arc<Chain>, state: State, seed: u64) -> Self {
        let signed = vec![Vec::new(); chain.size()];
        Self {
            chain,
            state,
            rng: SmallRng::seed_from_u64(seed),
            signed,
            offenders: BTreeSet::new(),
            unheard: None,
        }
    }

    /// Makes as few new offenders as it can, so that a third is all that there is to convict.
    pub fn certify(&mut self, vote: Vote) -> Certificate {
        let breaks =
            |voter: &ValidatorId| self.signed[voter.index()].iter().any(|earlier| conflict(earlier, &vote));
        let mut voters: Vec<_> =
            self.chain.validators().filter(|&voter| Some(voter) != self.unheard).collect();
        voters.shuffle(&mut self.rng);
        voters.sort_by_key(|voter| (!self.offenders.contains(voter), breaks(voter)));
        voters.truncate(self.chain.quorum());
        let offenders: Vec<_> = voters.iter().copied().filter(breaks).collect();
        self.offenders.extend(offenders);
        voters.iter().for_each(|voter| self.signed[voter.index()].push(vote));
        Certificate { vote, signers: Signers::of(self.chain.size(), voters), signature: Signature([0; 96]) }
    }

    /// Adds `blocks` blocks, of which some are abandoned. The last is finalized.
    pub fn grow(&mut self, branch: &mut Branch, blocks: usize) {
        let eagerness = self.rng.random_range(0.0..=1.0);
        for left in (0..blocks).rev() {
            let gap = [1, 1, 1, 1, 2, 3, 40][self.rng.random_range(0..7)];
            branch.round = branch.round + gap;
            let header = self.child(branch);
            branch.certificates.push(self.certify(header.link()));
            if left == 0 || self.rng.random_bool(eagerness) {
                branch.certificates.push(self.certify(Vote::Finalize { target: header.checkpoint() }));
                branch.finals = branch.headers.len() + 1;
            } else if self.rng.random_bool(0.3) {
                continue;
            }
            branch.headers.push(header);
        }
    }

    pub fn child(&mut self, branch: &Branch) -> Header {
        let parent = branch.headers.last();
        let justifying =
            |parent: &Header| branch.certificates.iter().find(|it| it.vote == parent.link()).cloned();
        Header {
            extension: self.chain.extension(),
            round: branch.round,
            beat: Beat(branch.round.0 * self.chain.beats_per_slot()),
            height: Height(branch.headers.len() as u32 + 1),
            proposer: ValidatorId(self.rng.random_range(0..self.chain.size() as u16)),
            parent: parent.map_or(self.chain.origin(), Header::checkpoint),
            parent_certificate: parent.and_then(justifying),
            body: BodyRef::EMPTY,
            transfers: 0,
            transfers_root: Hash::ZERO,
            state: self.state.summary(),
        }
    }

    pub fn store_block(&self, header: Arc<Header>, batch: &mut Batch) {
        batch.block(header.clone(), Default::default(), self.no_transfers(&header));
    }

    fn no_transfers(&self, header: &Header) -> Arc<tessel_ledger::Transfers> {
        Draft::new(&self.state, &self.chain, self.chain.slot_of(header.beat)).finish().transfers
    }

    /// Stores the next block, in which the only account pays itself nothing.
    pub fn store_child_with_body(&mut self, branch: &Branch, batch: &mut Batch) -> Arc<Header> {
        let (chain, from) = (self.chain.id(), self.state.get(0).unwrap().address);
        let (amount, fee, nonce, last_valid_slot, tag) = (0, 0, 0, branch.slot(), None);
        let transfer = Transfer { chain, from, to: from, amount, fee, nonce, last_valid_slot, tag };
        let signed = SignedTransfer::new(transfer, WalletSignature([0; 64]));
        let (mut draft, mut body) = (Draft::new(&self.state, &self.chain, branch.slot()), Vec::new());
        assert!(draft.add(&signed.verify(&self.chain).unwrap(), &mut body, 1_000));
        let (body, Executed { state, transfers }) = (bytes::Bytes::from(body), draft.finish());
        let header = Arc::new(Header {
            body: shards::commit(Rules::V4, &body),
            transfers: 1,
            transfers_root: transfers.root(),
            state: state.summary(),
            ..self.child(branch)
        });
        batch.block(header.clone(), body, transfers);
        header
    }

    /// The disk of a node that has followed a branch: by blocks, or in part by a snapshot, and
    /// perhaps with its bodies pruned.
    pub fn disk(&mut self, branch: &Branch) -> Store {
        let store = Store::new(Arc::new(MemoryFs::default()), self.chain.id()).unwrap();
        let (mut batch, finals) = (Batch::default(), &branch.headers[..branch.finals]);
        branch.certificates.iter().for_each(|it| batch.certificate(it.clone().verify(&self.chain).unwrap()));
        let skipped = if self.rng.random() { self.rng.random_range(0..=finals.len()) } else { 0 };
        for (height, header) in (1..).zip(finals.iter().cloned().map(Arc::new)) {
            batch.anchor(header.clone());
            if height == skipped {
                batch.skip_to(header, self.state.clone());
            } else if height > skipped {
                self.store_block(header.clone(), &mut batch);
                batch.apply(header.clone(), self.no_transfers(&header));
            }
        }
        store.write(batch).unwrap();
        if self.rng.random() && !finals.is_empty() {
            let (mut save, mut prune) = (Batch::default(), Batch::default());
            save.snapshot(Height(finals.len() as u32), self.state.clone());
            prune.prune(Height(1)..Height(u32::MAX));
            store.write(save).and_then(|()| store.write(prune)).unwrap();
        }
        store
    }
}

impl Branch {
    /// Each block is in the slot with its round's number.
    pub fn slot(&self) -> Slot {
        Slot(self.round.0)
    }

    /// Whether one's final blocks begin with the other's.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.headers[..self.finals].iter().zip(&other.headers[..other.finals]).all(|(a, b)| a == b)
    }
}
