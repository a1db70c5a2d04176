//! Making a tree from nothing, from the bottom up, in branches that do not depend on each other.

use std::array::from_fn;

use tessel_protocol::{Account, AccountNumber, Address, Hash, merkle};

use super::{
    FORKS, Funds, GROUP_LEVEL, Hashes, LEAF_LEVEL, LEAVES, Node, Quartered, Span, Tree, hash_groups,
};
use crate::slabs::{Pool, Shared};
use crate::{Addresses, Records};

const BRANCH_LEVEL: u32 = LEAF_LEVEL + 10;

/// A subtree of [`BRANCH_LEVEL`], with its addresses.
pub(crate) struct Branch {
    top: Level,
    addresses: Addresses,
}

/// Neighbouring nodes, and their hashes.
type Level = (Vec<Node>, Vec<Hash>);

impl Branch {
    pub const ACCOUNTS: usize = 1 << BRANCH_LEVEL;

    /// There must be some accounts, and no more than [`Self::ACCOUNTS`].
    pub fn of(first: AccountNumber, accounts: &[Account], records: &Records) -> Self {
        let (contents, firsts) =
            (Vec::from_iter(accounts.iter().map(Account::leaf_content)), first..AccountNumber::MAX);
        let mut funds = accounts.iter().map(|&Account { balance, nonce, .. }| Funds { balance, nonce });
        let groups = hash_groups(&contents, firsts.step_by(1 << GROUP_LEVEL), records);
        let leaves = above(&groups, &LEAVES, Node::Leaf, || from_fn(|_| funds.next().unwrap_or_default()));
        let addresses: Vec<Address> = accounts.iter().map(|account| account.address).collect();
        Self {
            top: raise(leaves, LEAF_LEVEL, BRANCH_LEVEL),
            addresses: Addresses::default().with(&addresses),
        }
    }
}

impl Tree {
    /// `None` unless each branch but the last is full.
    pub fn of(branches: Vec<Branch>, records: Records) -> Option<Self> {
        let Some((_, full)) = branches.split_last() else { return Some(Self::default()) };
        full.iter().all(|it| it.addresses.len() as usize == Branch::ACCOUNTS).then_some(())?;
        let addresses = Addresses::joined(branches.iter().map(|branch| &branch.addresses));
        let tops = branches
            .into_iter()
            .flat_map(|Branch { top: (nodes, hashes), .. }| nodes.into_iter().zip(hashes));
        let level = Span::whole(addresses.len()).level;
        let (nodes, hashes) = raise(tops.unzip(), BRANCH_LEVEL, level);
        // A small tree is lower than a branch.
        let top = (level..BRANCH_LEVEL).step_by(2).fold(&nodes[0], |node, _| node.child(0)).clone();
        Some(Self { top, root: hashes[0], addresses, records })
    }
}

fn raise(level: Level, from: u32, to: u32) -> Level {
    (from..to).step_by(2).fold(level, |(nodes, quarters), _| {
        let mut nodes = nodes.into_iter();
        above(&quarters, &FORKS, Node::Fork, || from_fn(|_| nodes.next().unwrap_or_default()))
    })
}

/// A node for each four of these hashes.
fn above<T>(
    quarters: &[Hash],
    pool: &'static Pool<Quartered<T>>,
    wrap: fn(Shared<Quartered<T>>) -> Node,
    mut content: impl FnMut() -> T,
) -> Level {
    fn padded<const N: usize>(hashes: &[Hash]) -> [Hash; N] {
        from_fn(|place| hashes.get(place).copied().unwrap_or(Hash::ZERO))
    }
    let halves = merkle::above(quarters);
    let hashes = quarters.chunks(4).zip(halves.chunks(2));
    let hashes =
        hashes.map(|(quarters, halves)| Hashes { quarters: padded(quarters), halves: padded(halves) });
    let rooms = pool.take(hashes.len()).into_iter();
    let nodes =
        rooms.zip(hashes).map(|(room, hashes)| wrap(room.fill(Quartered { content: content(), hashes })));
    (nodes.collect(), merkle::above(&halves))
}
