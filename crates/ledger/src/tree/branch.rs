//! Making a tree from nothing, from the bottom up, in branches that do not depend on each other.

use std::array::from_fn;
use std::sync::Arc;

use tessel_protocol::{Account, AccountNumber, Address, Hash, merkle};

use super::{Funds, GROUP_LEVEL, Hashes, LEAF_LEVEL, Node, Quartered, Span, Tree, hash_groups};
use crate::{Addresses, Records};

const BRANCH_LEVEL: u32 = LEAF_LEVEL + 8;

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
        let leaves = above(&hash_groups(&contents, firsts.step_by(1 << GROUP_LEVEL), records), |hashes| {
            Node::Leaf(Arc::new(Quartered { content: from_fn(|_| funds.next().unwrap_or_default()), hashes }))
        });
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
        above(&quarters, |hashes| {
            Node::Fork(Arc::new(Quartered { content: from_fn(|_| nodes.next().unwrap_or_default()), hashes }))
        })
    })
}

/// A node for each four of these hashes.
fn above(quarters: &[Hash], mut node: impl FnMut(Hashes) -> Node) -> Level {
    fn padded<const N: usize>(hashes: &[Hash]) -> [Hash; N] {
        from_fn(|place| hashes.get(place).copied().unwrap_or(Hash::ZERO))
    }
    let halves = merkle::above(quarters);
    let nodes = quarters.chunks(4).zip(halves.chunks(2));
    let nodes =
        nodes.map(|(quarters, halves)| node(Hashes { quarters: padded(quarters), halves: padded(halves) }));
    (nodes.collect(), merkle::above(&halves))
}
