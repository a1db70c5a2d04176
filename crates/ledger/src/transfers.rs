//! A block's transfers in full, and the tree that receipts are read from.

use std::fmt;
use std::sync::{Arc, OnceLock};

use foldhash::{HashSet, HashSetExt};
use tessel_protocol::{AccountNumber, ChainId, Hash, Serial, Slot, Transfer, TransferId, merkle};

use crate::compact::{Compact, Nonces, split_stamp, write_number};
use crate::payers::Payers;
use crate::{Addresses, InvalidBlock};

pub struct Transfers {
    slot: Slot,
    stamp: Option<Hash>,
    /// The length of the block's body.
    pub(crate) bytes: usize,
    list: Vec<Transfer>,
    ids: Vec<TransferId>,
    /// Each transfer's, in the same order. A wage's is the number of no account.
    pub(crate) senders: Arc<[AccountNumber]>,
    tree: merkle::Tree,
    /// Positions, by the first bytes of their ids. These two are made on first use, since no vote waits for them.
    by_id: OnceLock<Vec<u64>>,
    payers: OnceLock<Arc<Payers>>,
}

impl Transfers {
    pub(crate) fn new(
        slot: Slot,
        stamp: Option<Hash>,
        bytes: usize,
        mut list: Vec<Transfer>,
        ids: Vec<TransferId>,
        senders: Vec<AccountNumber>,
    ) -> Self {
        list.shrink_to_fit();
        let tree = merkle::Tree::new(merkle::leaves(&Vec::from_iter(ids.iter().map(|id| id.0))));
        let (by_id, payers) = Default::default();
        Self { slot, stamp, bytes, list, ids, senders: senders.into(), tree, by_id, payers }
    }

    /// The slot of the block, without which its body cannot be read.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// What the leader put before the transfers, if anything.
    pub fn stamp(&self) -> Option<Hash> {
        self.stamp
    }

    pub fn body_bytes(&self) -> usize {
        self.bytes
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    pub fn list(&self) -> &[Transfer] {
        &self.list
    }

    pub fn ids(&self) -> &[TransferId] {
        &self.ids
    }

    /// Does now what a [`Pool`](crate::Pool) would have to do for each transfer when the block is final.
    pub fn prepare(&self) {
        self.by_id();
        self.payers();
    }

    pub(crate) fn payers(&self) -> &Arc<Payers> {
        let fees = || self.list.iter().map(|transfer| transfer.fee);
        self.payers.get_or_init(|| Payers::new(self.senders.iter().copied().zip(fees())).into())
    }

    fn by_id(&self) -> &[u64] {
        self.by_id.get_or_init(|| {
            let mut entries = Vec::from_iter(self.ids.iter().zip(0..).map(|(id, place)| entry(id, place)));
            entries.sort_unstable();
            entries
        })
    }

    pub fn position(&self, id: &TransferId) -> Option<u32> {
        let by_id = self.by_id();
        let alike = &by_id[by_id.partition_point(|&it| it < entry(id, 0))..];
        let mut positions = alike.iter().take_while(|&&it| it <= entry(id, u32::MAX)).map(|&it| it as u32);
        positions.find(|&position| self.ids[position as usize] == *id)
    }

    /// The siblings on the way from a transfer's leaf to the root.
    pub fn path(&self, index: u32) -> Vec<Hash> {
        self.tree.path(index)
    }

    pub(crate) fn level(&self, level: usize) -> &[Hash] {
        self.tree.level(level)
    }

    /// What the body leaves implicit: each sender's first plain nonce, in order of appearance.
    pub fn nonces(&self) -> Vec<u8> {
        let (mut seen, mut nonces) = (HashSet::with_capacity(self.len()), Vec::new());
        let plain =
            self.list.iter().zip(&*self.senders).filter(|(it, _)| matches!(it.serial(), Serial::Plain(_)));
        for (transfer, _) in plain.filter(|&(_, &sender)| seen.insert(sender)) {
            write_number(transfer.nonce, &mut nonces);
        }
        nonces
    }

    /// An old block's transfers, from its body and [`Self::nonces`]. An account's number never
    /// changes, so any state from that block on can supply the addresses. Compare the result's root
    /// with the header's.
    pub fn expand(
        body: &[u8],
        nonces: &[u8],
        slot: Slot,
        chain: ChainId,
        later: &impl AsRef<Addresses>,
    ) -> Result<Self, InvalidBlock> {
        let (mut nonces, mut list, mut numbers) = (Nonces::new(nonces), Vec::new(), Vec::new());
        for compact in Compact::read_all(slot, body) {
            let compact = compact?;
            list.push(compact.restore(chain, nonces.take(&compact)?, later.as_ref())?);
            numbers.push(compact.from);
        }
        let ids = Transfer::ids(&list);
        nonces
            .unread
            .is_empty()
            .then(|| Self::new(slot, split_stamp(body).0, body.len(), list, ids, numbers))
            .ok_or(InvalidBlock::Malformed)
    }
}

fn entry(id: &TransferId, position: u32) -> u64 {
    u64::from(u32::from_le_bytes(id.0.as_chunks().0[0])) << 32 | u64::from(position)
}

impl fmt::Debug for Transfers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} transfers under {}", self.len(), self.root())
    }
}
