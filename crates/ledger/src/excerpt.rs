//! A few of an old block's transfers, or of an old state's accounts, with their paths.
//!
//! Hashing a whole block again costs a microsecond for each transfer, and a statement may touch a thousand blocks. With
//! the block's *outline*, which is the root over each group of 64 transfers, only the groups that are wanted are hashed.

use std::collections::{HashMap, hash_map::Entry};

use tessel_protocol::{Account, AccountNumber, Address, ChainId, Hash, Slot, Transfer, merkle};

use crate::compact::{Compact, Recipient, read_number};
use crate::{InvalidBlock, State};

pub(crate) const GROUP_LEVEL: usize = 6;
const GROUP: usize = 1 << GROUP_LEVEL;

/// How many hashes the outline of a block with so many transfers has.
pub fn outline_length(transfers: u32) -> usize {
    (transfers as usize).div_ceil(GROUP)
}

/// A stored body, read as far as that takes no look-up and no hash.
pub struct Excerpt<'a> {
    /// Each with its nonce.
    transfers: Vec<(Compact, u64)>,
    chain: ChainId,
    later: &'a State,
}

impl<'a> Excerpt<'a> {
    /// It takes what [`Transfers::expand`](crate::Transfers::expand) does.
    pub fn read(
        body: &[u8],
        mut nonces: &[u8],
        slot: Slot,
        chain: ChainId,
        later: &'a State,
    ) -> Result<Self, InvalidBlock> {
        let most = body.len() / crate::compact::MIN_BYTES;
        let (mut next, mut transfers) = (HashMap::with_capacity(most), Vec::with_capacity(most));
        for compact in Compact::read_all(slot, body) {
            let compact = compact?;
            let nonce = match next.entry(compact.from) {
                Entry::Occupied(nonce) => nonce.into_mut(),
                Entry::Vacant(place) => {
                    place.insert(read_number(&mut nonces).ok_or(InvalidBlock::Malformed)?)
                }
            };
            transfers.push((compact, std::mem::replace(nonce, nonce.wrapping_add(1))));
        }
        Ok(Self { transfers, chain, later })
    }

    /// The positions of the transfers from or to any of these addresses, ascending.
    pub fn positions(&self, addresses: &[Address]) -> Vec<u32> {
        let mut numbers = Vec::from_iter(addresses.iter().filter_map(|it| Some(self.later.find(it)?.0)));
        numbers.sort_unstable();
        let is_wanted = |Compact { from, to, .. }: &Compact| {
            numbers.binary_search(from).is_ok()
                || match to {
                    Recipient::Known(number) => numbers.binary_search(number).is_ok(),
                    Recipient::New(address) => addresses.contains(address),
                }
        };
        (0..)
            .zip(&self.transfers)
            .filter(|(_, (it, _))| is_wanted(it))
            .map(|(position, _)| position)
            .collect()
    }

    /// This hashes the whole block.
    pub fn outline(&self) -> Result<Vec<Hash>, InvalidBlock> {
        (0..self.transfers.len().div_ceil(GROUP)).map(|group| Ok(self.group(group)?.1.root())).collect()
    }

    /// The transfers at some of the [`Self::positions`], and their paths. `outline` is the tree over the block's outline.
    pub fn prove(
        &self,
        positions: &[u32],
        outline: &merkle::Tree,
    ) -> Result<Vec<(Transfer, Vec<Hash>)>, InvalidBlock> {
        let mut proved = Vec::new();
        for near in positions.chunk_by(|a, b| a >> GROUP_LEVEL == b >> GROUP_LEVEL) {
            let number = near[0] as usize / GROUP;
            let (transfers, group) = self.group(number)?;
            if outline.level(0).get(number) != Some(&group.root()) {
                return Err(InvalidBlock::Malformed);
            }
            proved.extend(near.iter().map(|&at| (transfers[at as usize % GROUP], path(at, &group, outline))));
        }
        Ok(proved)
    }

    fn group(&self, number: usize) -> Result<(Vec<Transfer>, merkle::Tree), InvalidBlock> {
        let account = |number| self.later.get(number).ok_or(InvalidBlock::UnknownAccount);
        let expand = |(compact, nonce): &(Compact, u64)| {
            let to = match compact.to {
                Recipient::Known(number) => account(number)?.address,
                Recipient::New(address) => address,
            };
            Ok(compact.expand(self.chain, &Account { nonce: *nonce, ..account(compact.from)? }, to))
        };
        let transfers = self.transfers[number * GROUP..].iter().take(GROUP).map(expand);
        let transfers: Vec<Transfer> = transfers.collect::<Result<_, _>>()?;
        let tree = merkle::Tree::new(transfers.iter().map(|it| merkle::leaf(&[&it.id().0])).collect());
        Ok((transfers, tree))
    }
}

/// The root over all of a state's accounts, and the paths of some. It takes a 64th of the memory of their tree.
pub fn account_paths(accounts: &[Account], numbers: &[AccountNumber]) -> (Hash, Vec<Vec<Hash>>) {
    let group = |number: usize| {
        merkle::Tree::new(accounts[number * GROUP..].iter().take(GROUP).map(Account::leaf).collect())
    };
    let outline = merkle::Tree::new((0..accounts.len().div_ceil(GROUP)).map(|it| group(it).root()).collect());
    (outline.root(), numbers.iter().map(|&it| path(it, &group(it as usize / GROUP), &outline)).collect())
}

fn path(leaf: u32, group: &merkle::Tree, outline: &merkle::Tree) -> Vec<Hash> {
    [group.path(leaf % GROUP as u32), outline.path(leaf / GROUP as u32)].concat()
}
