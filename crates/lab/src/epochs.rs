//! The epochs of a run, on every branch.

use tessel_protocol::{Chain, Evidence, EvidenceError, Handover, Hash, Signers, Slot, Time};

use crate::record::{Block, Record};

/// Each as a handover has verified it, in the order in which they came to light.
pub struct Epochs(Vec<(Chain, Option<Handover>)>);

impl Epochs {
    pub fn new(genesis: &Chain) -> Self {
        Self(vec![(genesis.clone(), None)])
    }

    pub fn of(genesis: &Chain, record: &Record) -> Self {
        let mut epochs = Self::new(genesis);
        record.handovers().into_iter().for_each(|handover| epochs.learn(handover));
        epochs
    }

    pub fn learn(&mut self, handover: &Handover) {
        let is_new = self.chains().all(|known| known.epoch().id() != handover.begins());
        let closed = self.chains().find(|it| is_new && it.origin().hash == handover.terms.previous_origin);
        let next = closed.and_then(|closed| closed.after(handover).ok());
        self.0.extend(next.map(|next| (next, Some(handover.clone()))));
    }

    pub fn first(&self) -> &Chain {
        &self.0[0].0
    }

    pub fn begun_by(&self, origin: Hash) -> Option<(&Chain, &Handover)> {
        let (chain, handover) = self.0.iter().find(|(chain, _)| chain.origin().hash == origin)?;
        Some((chain, handover.as_ref()?))
    }

    pub fn chains(&self) -> impl Iterator<Item = &Chain> {
        self.0.iter().map(|(chain, _)| chain)
    }

    /// More than one has this number only after a fork.
    pub fn numbered(&self, number: u32) -> impl Iterator<Item = &Chain> {
        self.chains().filter(move |chain| chain.epoch().number == number)
    }

    /// After a fork, it is that of the rival epochs by which the block is earliest. One that nobody recorded counts as the first.
    pub fn of_block(&self, block: &Block) -> &Chain {
        self.numbered(block.epoch).min_by_key(|chain| chain.time_of(block.beat)).unwrap_or(self.first())
    }

    pub fn time_of(&self, block: &Block) -> Time {
        self.of_block(block).time_of(block.beat)
    }

    pub fn slot_of(&self, block: &Block) -> Slot {
        self.of_block(block).slot_of(block.beat)
    }

    pub fn of_evidence(&self, evidence: &Evidence) -> Option<&Chain> {
        self.chains().find(|chain| Evidence::new(chain).epoch == evidence.epoch)
    }

    /// The culprits.
    pub fn verify(&self, evidence: &Evidence) -> Result<Signers, EvidenceError> {
        evidence.verify(self.of_evidence(evidence).ok_or(EvidenceError::OtherEpoch)?)
    }

    /// With the handovers that lead to its epoch, as a file has it.
    pub fn for_saving(&self, evidence: &Evidence) -> Evidence {
        let beginning = |origin| self.begun_by(origin).map(|(_, handover)| handover);
        let last = evidence.epoch.and_then(|epoch| beginning(epoch.origin));
        let back = std::iter::successors(last, |handover| beginning(handover.terms.previous_origin));
        let handovers = Vec::from_iter(back.cloned()).into_iter().rev().collect();
        Evidence { handovers, ..evidence.clone() }
    }
}
