//! Balances and nonces, in a Merkle tree whose versions share every subtree that they agree on.
//!
//! The hashes are those of the protocol's binary tree. But a block's time goes to waiting for memory, once for each
//! pointer that it follows or counts. So a node here holds two levels of that tree, and a leaf four.

mod branch;
mod rehash;
mod release;

use tessel_protocol::{Account, AccountNumber, Address, Hash, Settings, merkle};

pub(crate) use self::branch::Branch;
use self::rehash::{Edit, rehash};
pub use self::release::free_states_aside;
use crate::prefetch::prefetch;
use crate::slabs::{Pool, Shared};
use crate::{Addresses, Records, Threads};

/// No hash is kept within a group of 2^2 accounts. Groups of eight would save 9 bytes an account, and take a fifth longer to hash.
const GROUP_LEVEL: u32 = 2;
const LEAF_LEVEL: u32 = GROUP_LEVEL + 2;

/// An account's new value. Lists of changes are sorted by number.
pub(crate) type Change = (AccountNumber, Account);

/// A tree with the shape of [`merkle::Tree`]. A subtree of level `l` has room for 2^`l` accounts.
#[derive(Clone)]
pub(crate) struct Tree {
    top: Node,
    root: Hash,
    pub addresses: Addresses,
    pub records: Records,
}

#[derive(Clone, Default)]
enum Node {
    /// Beyond the last account.
    #[default]
    Empty,
    Leaf(Shared<Leaf>),
    Fork(Shared<Fork>),
}

type Leaf = Quartered<[Funds; 1 << LEAF_LEVEL]>;
type Fork = Quartered<[Node; 4]>;

static LEAVES: Pool<Leaf> = Pool::new();
static FORKS: Pool<Fork> = Pool::new();

/// It fills whole cache lines.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Quartered<T> {
    content: T,
    hashes: Hashes,
}

#[derive(Clone, Copy, Default)]
struct Funds {
    balance: u64,
    nonce: u64,
}

/// Those of a quarter or a half with no account mean nothing.
#[derive(Clone, Copy)]
struct Hashes {
    quarters: [Hash; 4],
    halves: [Hash; 2],
}

/// Where a subtree is in a tree of `len` accounts.
#[derive(Clone, Copy)]
struct Span {
    level: u32,
    first: u64,
    len: u32,
}

/// Each of the settings comes with the place of its account among these.
pub(crate) fn tree_over(
    accounts: &[Account],
    settings: impl Iterator<Item = (u32, Settings)>,
) -> merkle::Tree {
    merkle::Tree::new(leaves(&Vec::from_iter(accounts.iter().map(Account::leaf_content)), settings))
}

fn leaves(contents: &[[u8; 48]], settings: impl Iterator<Item = (u32, Settings)>) -> Vec<Hash> {
    let (mut leaves, mut places, mut bytes) = (merkle::leaves(contents), Vec::new(), Vec::new());
    for (place, settings) in settings.take_while(|&(place, _)| (place as usize) < contents.len()) {
        let start = bytes.len();
        settings.write_leaf(&contents[place as usize], &mut bytes);
        places.push((place as usize, start..bytes.len()));
    }
    let longer = merkle::long_leaves(&Vec::from_iter(places.iter().map(|(_, span)| &bytes[span.clone()])));
    places.into_iter().zip(longer).for_each(|((place, _), leaf)| leaves[place] = leaf);
    leaves
}

/// The hash of each group of these accounts' leaves, given the number of each group's first. Only the last may be short.
fn hash_groups(
    contents: &[[u8; 48]],
    firsts: impl Iterator<Item = AccountNumber>,
    records: &Records,
) -> Vec<Hash> {
    const GROUP: u32 = 1 << GROUP_LEVEL;
    let firsts = Vec::from_iter(firsts.take(contents.len().div_ceil(GROUP as usize)));
    if !firsts.iter().any(|&first| records.has_any(first, GROUP)) {
        return merkle::subtrees(GROUP_LEVEL, contents);
    }
    // That takes leaves of one length. Here the records are asked for first, and come while the short leaves are hashed.
    let of_group =
        |(start, &first)| records.of_group(first, GROUP).map(move |(place, record)| (start + place, record));
    let found = Vec::from_iter((0..).step_by(GROUP as usize).zip(&firsts).flat_map(of_group));
    found.iter().for_each(|&(_, record)| prefetch(record));
    let settings =
        found.into_iter().filter(|(_, it)| it.changes > 0).map(|(place, it)| (place, it.settings()));
    (0..GROUP_LEVEL).fold(leaves(contents, settings), |level, _| merkle::above(&level))
}

impl Span {
    fn whole(len: u32) -> Self {
        let above_leaves = u64::from(len).next_power_of_two().ilog2().saturating_sub(LEAF_LEVEL);
        Self { level: LEAF_LEVEL + above_leaves.next_multiple_of(2), first: 0, len }
    }

    fn quarter(self, which: usize) -> Self {
        Self { level: self.level - 2, first: self.first + ((which as u64) << (self.level - 2)), ..self }
    }

    fn quarter_of(self, number: AccountNumber) -> usize {
        (number >> (self.level - 2)) as usize % 4
    }

    fn is_empty(self) -> bool {
        self.first >= self.len.into()
    }
}

impl Funds {
    fn of(self, address: Address) -> Account {
        Account { address, balance: self.balance, nonce: self.nonce }
    }
}

impl Hashes {
    const NONE: Self = Self { quarters: [Hash::ZERO; 4], halves: [Hash::ZERO; 2] };
}

impl Node {
    fn hashes(&self) -> Option<&Hashes> {
        match self {
            Self::Empty => None,
            Self::Leaf(leaf) => Some(&leaf.hashes),
            Self::Fork(fork) => Some(&fork.hashes),
        }
    }

    #[inline]
    fn prefetch(&self) {
        match self {
            Self::Empty => {}
            Self::Leaf(leaf) => prefetch(&**leaf),
            Self::Fork(fork) => prefetch(&**fork),
        }
    }

    #[inline]
    fn prefetch_count(&self) {
        match self {
            Self::Empty => {}
            Self::Leaf(leaf) => leaf.prefetch_count(),
            Self::Fork(fork) => fork.prefetch_count(),
        }
    }

    #[inline]
    fn prefetch_children(&self) {
        if let Self::Fork(fork) = self {
            prefetch(&fork.content);
        }
    }

    fn child(&self, which: usize) -> &Self {
        if let Self::Fork(fork) = self { &fork.content[which] } else { &Self::Empty }
    }

    fn funds(&self, number: AccountNumber) -> Option<&Funds> {
        let Self::Leaf(leaf) = self else { return None };
        Some(&leaf.content[number as usize % leaf.content.len()])
    }

    /// Appends the hashes of the subtrees of a level that is below this node's.
    fn gather(&self, span: Span, level: u32, roots: &mut Vec<Hash>) {
        let Some(hashes) = self.hashes() else { return };
        for which in (0..4).filter(|&which| !span.quarter(which).is_empty()) {
            match span.level - level {
                1 => roots.extend((which % 2 == 0).then_some(hashes.halves[which / 2])),
                2 => roots.push(hashes.quarters[which]),
                _ => self.child(which).gather(span.quarter(which), level, roots),
            }
        }
    }
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            top: Node::Empty,
            root: Hash::ZERO,
            addresses: Addresses::default(),
            records: Records::default(),
        }
    }
}

impl Tree {
    pub fn len(&self) -> u32 {
        self.addresses.len()
    }

    pub fn root(&self) -> Hash {
        self.root
    }

    /// The roots of the subtrees of a level, which is not below a group's.
    pub fn roots(&self, level: u32) -> Vec<Hash> {
        let (span, mut roots) = (Span::whole(self.len()), Vec::new());
        if span.level > level {
            self.top.gather(span, level, &mut roots);
        } else if !span.is_empty() {
            roots.push(self.root);
        }
        roots
    }

    /// This tree with balances and nonces replaced, and accounts appended. New numbers must follow on with no gap.
    pub fn with(&self, changes: &[Change], records: Records, threads: Threads) -> Self {
        if changes.is_empty() {
            return self.clone();
        }
        let addresses = self
            .addresses
            .with(&Vec::from_iter(self.opened_by(changes).iter().map(|(_, account)| account.address)));
        let (span, mut top) = (Span::whole(addresses.len()), self.top.clone());
        for room in FORKS.take((span.level - Span::whole(self.len()).level) as usize / 2) {
            let hashes = Hashes { quarters: [self.root; 4], halves: [self.root; 2] };
            top =
                Node::Fork(room.fill(Fork { content: [top, Node::Empty, Node::Empty, Node::Empty], hashes }));
        }
        let (top, root) =
            rehash(&[Edit::new(&top, span, changes)], (&addresses, &records), threads).swap_remove(0);
        Self { top, root, addresses, records }
    }

    /// Those of the changes that are of new accounts.
    pub fn opened_by<'a>(&self, changes: &'a [Change]) -> &'a [Change] {
        &changes[changes.partition_point(|&(number, _)| number < self.len())..]
    }

    /// The nodes from the top down to an account's leaf.
    fn way_to(&self, number: AccountNumber) -> impl Iterator<Item = (&Node, Span)> {
        let top = (number < self.len()).then(|| (&self.top, Span::whole(self.len())));
        std::iter::successors(top, move |&(node, span)| {
            let which = span.quarter_of(number);
            (span.level > LEAF_LEVEL).then(|| (node.child(which), span.quarter(which)))
        })
    }

    #[inline]
    pub fn get(&self, number: AccountNumber) -> Option<Account> {
        let (address, mut node, mut span) = (self.addresses.get(number)?, &self.top, Span::whole(self.len()));
        while let Node::Fork(fork) = node {
            (node, span) = (&fork.content[span.quarter_of(number)], span.quarter(0));
        }
        Some(node.funds(number)?.of(address))
    }

    /// In order, from the first of a leaf.
    pub fn accounts_from(&self, first: AccountNumber) -> impl Iterator<Item = Account> {
        let leaf = |first| {
            let (Node::Leaf(leaf), _) = self.way_to(first).last()? else { return None };
            let accounts = leaf.content.iter().zip(self.addresses.starting_at(first));
            Some(accounts.map(|(funds, &address)| funds.of(address)))
        };
        (first..AccountNumber::MAX).step_by(1 << LEAF_LEVEL).map_while(leaf).flatten()
    }

    /// The leaf of each account, whose funds and address are on their way into the processor's cache. It takes a step
    /// towards each in turn, so that the waits overlap.
    fn leaves_of(&self, numbers: &[AccountNumber]) -> Vec<&Node> {
        let (mut nodes, mut span) = (vec![&self.top; numbers.len()], Span::whole(self.len()));
        while span.level > LEAF_LEVEL {
            for (node, &number) in nodes.iter_mut().zip(numbers) {
                // Where a child is can be told without reading it.
                *node = node.child(span.quarter_of(number));
                prefetch(*node);
            }
            span = span.quarter(0);
        }
        for (leaf, &number) in nodes.iter().zip(numbers) {
            leaf.funds(number).into_iter().for_each(prefetch);
            self.addresses.starting_at(number).first().into_iter().for_each(prefetch);
        }
        nodes
    }

    /// Brings accounts into the processor's cache.
    pub fn prefetch(&self, numbers: impl Iterator<Item = AccountNumber>) {
        self.leaves_of(&Vec::from_iter(numbers));
    }

    /// Appends these accounts, which must all exist.
    pub fn get_all(&self, numbers: &[AccountNumber], accounts: &mut Vec<Account>) {
        accounts.extend(self.leaves_of(numbers).into_iter().zip(numbers).map(|(leaf, &number)| {
            leaf.funds(number).expect("it is in the tree").of(self.addresses.starting_at(number)[0])
        }));
    }

    /// The siblings on the way up from an account, leaving out those below level `lowest`.
    pub fn path(&self, number: AccountNumber, lowest: u32) -> Vec<Hash> {
        let mut path = Vec::new();
        for (hashes, span) in self.way_to(number).filter_map(|(node, span)| Some((node.hashes()?, span))) {
            let (half, quarter) = ((span.quarter_of(number) / 2) ^ 1, span.quarter_of(number) ^ 1);
            for (depth, first, hash) in
                [(1, 2 * half, hashes.halves[half]), (2, quarter, hashes.quarters[quarter])]
            {
                path.extend(
                    (span.level - depth >= lowest && !span.quarter(first).is_empty()).then_some(hash),
                );
            }
        }
        if lowest < GROUP_LEVEL && number < self.len() {
            let first = number >> GROUP_LEVEL << GROUP_LEVEL;
            let group: Vec<_> = (0..1 << GROUP_LEVEL).map_while(|place| self.get(first + place)).collect();
            path.extend(
                tree_over(&group, self.records.settings_from(first, 1 << GROUP_LEVEL))
                    .path(number - first)
                    .into_iter()
                    .skip(lowest as usize)
                    .rev(),
            );
        }
        path.reverse();
        path
    }
}

#[cfg(test)]
mod tests;
