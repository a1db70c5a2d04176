//! The handovers, and reading the store as one epoch has it.
//!
//! Final blocks have a round each, whatever their epoch. But the blocks that trail a closing one share their rounds with
//! the next epoch's first, and votes of two epochs must never be compared. So everything is kept by epoch, and
//! a final block's is found from its round.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Chain, Checkpoint, Evidence, Handover, Header, Round, Slot};

use crate::record::{Key, Kind};
use crate::{Store, StoreError};

/// The end of a manifest, or of the file `evidence`. One of a chain that is in epoch 0 has no byte of it.
#[derive(Clone, Default)]
pub(crate) struct Epochs {
    /// By the number of the epoch that each closes.
    pub handovers: Vec<Arc<Handover>>,
    /// That of every epoch but the one whose evidence was written last.
    pub evidence: BTreeMap<u32, Arc<Evidence>>,
}

impl Epochs {
    /// That of the final header or body of a round.
    pub fn key(&self, round: Round, kind: Kind) -> Key {
        Key::new(self.handovers.partition_point(|it| it.finality.header.round < round) as u32, round, kind)
    }
}

impl BorshSerialize for Epochs {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let is_empty = self.handovers.is_empty() && self.evidence.is_empty();
        if is_empty { Ok(()) } else { (&self.handovers, &self.evidence).serialize(writer) }
    }
}

impl BorshDeserialize for Epochs {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // A manifest is padded with zeros, which read as two empty lists. It may have too few of them.
        let (handovers, evidence) = BorshDeserialize::deserialize_reader(&mut reader.chain(&[0; 8][..]))?;
        Ok(Self { handovers, evidence })
    }
}

impl Store {
    /// The epoch whose certificates this handle reads: the latest, unless it came from [`Self::in_epoch`].
    pub fn epoch(&self) -> u32 {
        self.epoch.unwrap_or_else(|| self.recent().manifest.epochs.handovers.len() as u32)
    }

    pub(crate) fn key(&self, round: Round, kind: Kind) -> Key {
        self.recent().manifest.epochs.key(round, kind)
    }

    /// A handle that reads the certificates and the trailing headers of this epoch.
    pub fn in_epoch(&self, number: u32) -> Self {
        let mut store = self.clone();
        store.epoch = Some(number);
        store
    }

    /// The handover that closed an epoch.
    pub fn handover(&self, closed: u32) -> Option<Arc<Handover>> {
        self.recent().manifest.epochs.handovers.get(closed as usize).cloned()
    }

    /// That one, and those after it.
    pub fn handovers(&self, closed: u32) -> impl Iterator<Item = Arc<Handover>> {
        (closed..=u32::MAX).map_while(|closed| self.handover(closed))
    }

    /// The same for clients. A store that is behind the evidence beside it shows the handovers that came with that.
    pub fn handovers_to_show(&self, closed: u32) -> impl Iterator<Item = Arc<Handover>> {
        let own = self.recent().manifest.epochs.handovers.len();
        let guarded =
            Some(Arc::clone(&self.shared.guarded_handovers.lock())).filter(|guarded| guarded.len() > own);
        (closed..=u32::MAX).map_while(move |closed| match &guarded {
            Some(guarded) => guarded.get(closed as usize).cloned(),
            None => self.handover(closed),
        })
    }

    /// These are verified, and begin with all that it shows so far. They are saved only with the next evidence.
    pub fn show_handovers(&self, handovers: Vec<Arc<Handover>>) {
        *self.shared.guarded_handovers.lock() = handovers.into();
    }

    /// The chain in the latest epoch, given the same in any. Each handover after that one's is verified.
    pub fn follow(&self, chain: &Chain) -> Result<Chain, StoreError> {
        let mut handovers = self.handovers(chain.epoch().number);
        handovers.try_fold(chain.clone(), |chain, it| chain.after(&it)).map_err(StoreError::damaged)
    }

    /// The same by all the handovers that it [shows](Self::handovers_to_show), as far as they are of this chain's branch.
    /// Whether evidence halts a node goes by this, so that the loss of its store changes nothing.
    pub fn furthest(&self, chain: &Chain) -> Chain {
        let (own, mut found) = (chain.epoch().id(), self.shared.furthest.lock());
        let is_later = |it: &Chain| it.epoch().number > own.number;
        let is_on_branch = |it: &Chain| it.in_epoch(own.number).is_some_and(|then| then.epoch().id() == own);
        let start = found.clone().filter(is_later).filter(is_on_branch).unwrap_or_else(|| chain.clone());
        let mut handovers = self.handovers_to_show(start.epoch().number);
        let (Ok(end) | Err(end)) = handovers.try_fold(start, |chain, it| chain.after(&it).or(Err(chain)));
        found.insert(end).clone()
    }

    /// The slot of a stored block, given the chain in any epoch. Its body cannot be read without that.
    pub(crate) fn slot_of(&self, chain: &Chain, block: &Header) -> Slot {
        let began = block.epoch().checked_sub(1).and_then(|closed| self.handover(closed));
        let parameters = began.map_or(*chain.at_genesis().parameters(), |handover| handover.terms.parameters);
        Slot(block.beat.0 / u32::from(parameters.blocks_per_slot))
    }

    /// Whether this block is the origin of the chain's epoch, or an ancestor of it.
    pub fn precedes(&self, chain: &Chain, block: Checkpoint) -> Result<bool, StoreError> {
        Ok(block == chain.building_on(block.round).origin()
            || (block.round <= chain.origin().round
                && self.first_final_after(block.round - 1)?.is_some_and(|it| it.checkpoint() == block)))
    }

    /// The last header that this handle's epoch has finalized. It trails, if that is how its closing block became final.
    pub fn last_finalized(&self) -> Result<Option<Header>, StoreError> {
        // In this order, since a handover may be written in between.
        let (epoch, anchored) = (self.epoch(), self.anchored()?);
        let last = self.handover(epoch).map(|handover| handover.finality.last().clone());
        Ok(last.or(anchored.filter(|header| header.epoch() == epoch)))
    }

    /// The evidence of this chain's epoch.
    pub fn evidence_in(&self, chain: &Chain) -> Option<Arc<Evidence>> {
        let (recent, epoch) = (self.recent(), Evidence::new(chain).epoch);
        let earlier = recent.manifest.epochs.evidence.get(&chain.epoch().number);
        recent.manifest.evidence.iter().chain(earlier).find(|it| it.epoch == epoch).cloned()
    }
}
