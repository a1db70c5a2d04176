//! A branch that colluders finalize among themselves, and show only to exchanges. `strays` has those that validators are shown.
//!
//! They are a quorum, so they need no honest vote, and in public they follow the rules. Each private header
//! is a final public one with another parent and no body. So nothing here depends on who may propose, or when.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::{Rng, RngExt, seq::IndexedRandom};
use tessel_ledger::{Draft, Executed, State};
use tessel_node::handle::Tip;
use tessel_protocol::{BodyRef, Certificate, Chain, Checkpoint, Header, Signers, SigningKey, Statement};
use tessel_protocol::{Time, ValidatorId, Verified, Vote};
use tessel_replica::{FinalBlock, Limits, Phase};
use tessel_store::{Batch, Store};

use super::Api;
use crate::scenario::{Byzantine, Group, ms};
use crate::sim::{Place, Simulation, clients::Desk, node::Disk, scheme::Key};

pub struct Branch {
    pub(super) chain: Arc<Chain>,
    limits: Limits,
    colluders: Group,
    /// Public blocks that are final before this time are copied as they are.
    from: Time,
    /// The last public block that has been copied, rewritten or passed over.
    public: Checkpoint,
    has_parted: bool,
    /// Of this many public blocks, one gives a private one. Of this many private ones, one is finalized directly.
    odds: (u32, u32),
    blocks_left: u32,
    pub(super) tip: Option<Arc<Header>>,
    pub(super) state: State,
    unfinalized: Vec<(Arc<Header>, Executed)>,
    store: Store,
    desk: Desk,
}

impl Branch {
    pub fn new(sim: &mut Simulation, colluders: &Byzantine) -> Result<Self> {
        let (store, state) = (Disk::default().store(&sim.chain)?, sim.funds.state.clone());
        let mut pick = |choices: &[u32]| choices.choose(&mut sim.exchanges.rng).copied().unwrap_or(1);
        Ok(Self {
            odds: (pick(&[1, 1, 2, 4]), pick(&[1, 1, 2, 4])),
            blocks_left: pick(&[1, 2, 5, 20, u32::MAX]),
            chain: Arc::clone(&sim.chain),
            limits: sim.plan.shared_limits(),
            colluders: colluders.validators.clone(),
            from: sim.record.start + colluders.from_s.map_or(0, ms),
            public: sim.chain.origin(),
            has_parted: false,
            tip: None,
            unfinalized: Vec::new(),
            desk: Desk::new(Tip::at(&sim.chain, None, state.clone()), store.clone()),
            state,
            store,
        })
    }

    pub fn is_served_by(&self, node: ValidatorId) -> bool {
        self.colluders.contains(node)
    }

    pub(super) fn api(&self) -> Api<'_> {
        Api { desk: &self.desk, store: &self.store, phase: Phase::Running, core: None }
    }

    fn follow(&mut self, now: Time, rng: &mut impl Rng, public: &FinalBlock, store: &Store) -> Result<()> {
        let header = &public.proof.header;
        self.public = header.checkpoint();
        if now < self.from {
            let body = store.body(&self.public)?.context("a reported block has no body")?;
            let executed = Executed { state: public.state.clone(), transfers: Arc::clone(&public.transfers) };
            return self.add(header.clone(), body, executed, true);
        }
        // Leaving the first one out makes sure that the branches differ.
        let is_first = !std::mem::replace(&mut self.has_parted, true);
        if is_first || self.blocks_left == 0 || !rng.random_ratio(1, self.odds.0) {
            return Ok(());
        }
        self.blocks_left -= 1;
        let (executed, parent) = (
            Draft::new(&self.state, &self.chain, self.chain.slot_of(header.beat)).finish(),
            self.tip.as_ref(),
        );
        let private = Header {
            height: parent.map(|it| it.height).unwrap_or_default() + 1,
            parent: parent.map_or(self.chain.origin(), |it| it.checkpoint()),
            parent_certificate: parent.map(|it| self.certify(it.link())).transpose()?.as_deref().cloned(),
            ..empty_block(header, &executed)
        };
        self.add(private, Bytes::new(), executed, self.blocks_left == 0 || rng.random_ratio(1, self.odds.1))
    }

    fn add(&mut self, header: Header, body: Bytes, executed: Executed, is_final: bool) -> Result<()> {
        let (header, mut batch) = (Arc::new(header), Batch::default());
        batch.certificate(self.certify(header.link())?);
        batch.block(Arc::clone(&header), body, Arc::clone(&executed.transfers));
        (self.tip, self.state) = (Some(Arc::clone(&header)), executed.state.clone());
        self.unfinalized.push((Arc::clone(&header), executed));
        if is_final {
            batch.certificate(self.certify(Vote::Finalize { target: header.checkpoint() })?);
            for (header, Executed { state, transfers }) in self.unfinalized.drain(..) {
                let height = header.height;
                batch.anchor(Arc::clone(&header));
                batch.apply(header, transfers);
                if self.limits.snapshot_before(height) == height {
                    batch.snapshot(height, state);
                }
            }
            self.desk =
                Desk::new(Tip::at(&self.chain, Some(&header), self.state.clone()), self.store.clone());
        }
        Ok(self.store.write(batch)?)
    }

    pub(super) fn certify(&self, vote: Vote) -> Result<Verified<Certificate>> {
        let message = self.chain.message(&Statement::Vote(vote));
        let shares: Vec<_> = self.colluders.iter().map(|colluder| Key::of(colluder).sign(&message)).collect();
        let signature =
            self.chain.scheme().aggregate(&shares.iter().collect::<Vec<_>>()).context("no colluders")?;
        let signers = Signers::of(self.chain.size(), self.colluders.iter());
        Ok(Certificate { vote, signers, signature }.verify(&self.chain)?)
    }
}

/// A header that is `like` another, but for having no transfers.
pub(super) fn empty_block(like: &Header, executed: &Executed) -> Header {
    let (transfers_root, state) = (executed.transfers.root(), executed.state.summary());
    Header { body: BodyRef::EMPTY, transfers: 0, transfers_root, state, ..like.clone() }
}

impl Simulation<'_> {
    /// Takes a block that any node has reported final.
    pub(in crate::sim) fn extend_private_branch(&mut self, at: Place, block: &FinalBlock) {
        let (now, exchanges) = (self.now(), &mut self.exchanges);
        let branch = exchanges.branch.as_mut().filter(|branch| branch.public == block.proof.header.parent);
        if let Some(branch) = branch
            && let Some(process) = self.nodes[at as usize].as_ref().and_then(|node| node.process.as_ref())
        {
            let followed = branch.follow(now, &mut exchanges.rng, block, &process.store);
            followed.expect("a quorum of keys can forge any branch");
        }
    }
}
