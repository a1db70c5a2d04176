//! A block's transfers in full, and the tree that receipts are read from.

use std::collections::hash_map::Entry;
use std::fmt;
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use tessel_protocol::{Account, AccountNumber, ChainId, Hash, Slot, Transfer, TransferId, merkle};

use crate::compact::{Compact, Recipient, read_number, split_stamp, write_number};
use crate::{Addresses, InvalidBlock};

pub struct Transfers {
    slot: Slot,
    stamp: Option<Hash>,
    /// The length of the block's body.
    pub(crate) bytes: usize,
    list: Vec<Transfer>,
    ids: Vec<TransferId>,
    /// Each transfer's, in the same order.
    pub(crate) senders: Arc<[AccountNumber]>,
    tree: merkle::Tree,
    /// Positions, by the first bytes of their ids. Made on first use, since a vote does not wait for it.
    by_id: OnceLock<Vec<u64>>,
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
        Self { slot, stamp, bytes, list, ids, senders: senders.into(), tree, by_id: OnceLock::new() }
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

    pub fn position(&self, id: &TransferId) -> Option<u32> {
        let entry = |id: &TransferId, position: u32| {
            u64::from(u32::from_le_bytes(id.0.as_chunks().0[0])) << 32 | u64::from(position)
        };
        let by_id = self.by_id.get_or_init(|| {
            let mut entries = Vec::from_iter(self.ids.iter().zip(0..).map(|(id, place)| entry(id, place)));
            entries.sort_unstable();
            entries
        });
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

    /// What the body leaves implicit: each sender's first nonce, in order of appearance.
    pub fn nonces(&self) -> Vec<u8> {
        let (mut seen, mut nonces) = (HashSet::with_capacity(self.len()), Vec::new());
        for (transfer, _) in self.list.iter().zip(&*self.senders).filter(|&(_, &sender)| seen.insert(sender))
        {
            write_number(transfer.nonce, &mut nonces);
        }
        nonces
    }

    /// An old block's transfers, from its body and [`Self::nonces`]. An account's number never
    /// changes, so any state from that block on can supply the addresses. Compare the result's root
    /// with the header's.
    pub fn expand(
        body: &[u8],
        mut nonces: &[u8],
        slot: Slot,
        chain: ChainId,
        later: &impl AsRef<Addresses>,
    ) -> Result<Self, InvalidBlock> {
        let address = |number| later.as_ref().get(number).ok_or(InvalidBlock::UnknownAccount);
        let (mut senders, mut list, mut numbers) = (HashMap::new(), Vec::new(), Vec::new());
        for compact in Compact::read_all(slot, body) {
            let compact = compact?;
            let sender = match senders.entry(compact.from) {
                Entry::Occupied(sender) => sender.into_mut(),
                Entry::Vacant(place) => {
                    let nonce = read_number(&mut nonces).ok_or(InvalidBlock::Malformed)?;
                    place.insert(Account { address: address(compact.from)?, balance: 0, nonce })
                }
            };
            let to = match compact.to {
                Recipient::Known(number) => address(number)?,
                Recipient::New(address) => address,
            };
            list.push(compact.expand(chain, sender, to));
            numbers.push(compact.from);
            sender.nonce = sender.nonce.checked_add(1).ok_or(InvalidBlock::Exhausted)?;
        }
        let ids = Transfer::ids(&list);
        nonces
            .is_empty()
            .then(|| Self::new(slot, split_stamp(body).0, body.len(), list, ids, numbers))
            .ok_or(InvalidBlock::Malformed)
    }
}

impl fmt::Debug for Transfers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} transfers under {}", self.len(), self.root())
    }
}
