//! The accounts, in a Merkle tree whose versions share every subtree that they agree on.

use std::sync::Arc;

use tessel_protocol::{Account, AccountNumber, Hash, merkle};

use crate::Threads;

/// A page holds 2^2 accounts and keeps no hashes but its own. Larger pages would save a little
/// memory, and cost more hashing for each account that changes.
const PAGE_LEVEL: u32 = 2;
/// Fewer changes than this are not worth a thread.
const CHANGES_PER_THREAD: usize = 200;

/// An account's new value. Lists of changes are sorted by number.
pub(crate) type Change = (AccountNumber, Account);

struct Node {
    hash: Hash,
    content: Content,
}

enum Content {
    Page(Box<[Account]>),
    /// The right half is absent until the left is full.
    Halves(Arc<Node>, Option<Arc<Node>>),
}

/// The root of a tree with the shape of [`merkle::Tree`]. A node of level `l` has room for 2^`l` accounts.
#[derive(Clone, Default)]
pub(crate) struct Tree {
    root: Option<Arc<Node>>,
    len: u32,
}

pub(crate) fn tree_over(accounts: &[Account]) -> merkle::Tree {
    merkle::Tree::new(accounts.iter().map(Account::leaf).collect())
}

fn level_for(len: u32) -> u32 {
    u64::from(len).next_power_of_two().ilog2().max(PAGE_LEVEL)
}

/// Which half of a node of this level holds the account.
fn goes_right(number: AccountNumber, level: u32) -> bool {
    number >> (level - 1) & 1 == 1
}

fn place_in_page(number: AccountNumber) -> u32 {
    number % (1 << PAGE_LEVEL)
}

impl Node {
    fn page(accounts: Vec<Account>) -> Arc<Self> {
        Arc::new(Self { hash: tree_over(&accounts).root(), content: Content::Page(accounts.into()) })
    }

    fn halves(left: Arc<Self>, right: Option<Arc<Self>>) -> Arc<Self> {
        let hash = right.as_ref().map_or(left.hash, |right| merkle::parent(&left.hash, &right.hash));
        Arc::new(Self { hash, content: Content::Halves(left, right) })
    }

    fn with(old: Option<&Arc<Self>>, level: u32, changes: &[Change], threads: Threads) -> Option<Arc<Self>> {
        if changes.is_empty() {
            return old.cloned();
        }
        let (mut accounts, left, right) = match old.map(|node| &node.content) {
            Some(Content::Page(accounts)) => (accounts.to_vec(), None, None),
            Some(Content::Halves(left, right)) => (Vec::new(), Some(left), right.as_ref()),
            None => (Vec::new(), None, None),
        };
        if level > PAGE_LEVEL {
            let middle = changes.partition_point(|&(number, _)| !goes_right(number, level));
            let (lower, upper) = changes.split_at(middle);
            let left = |threads| Self::with(left, level - 1, lower, threads);
            let right = |threads| Self::with(right, level - 1, upper, threads);
            let (left, right) = match lower.len().min(upper.len()) {
                ..CHANGES_PER_THREAD => (left(threads), right(threads)),
                _ => threads.split((lower.len(), left), (upper.len(), right)),
            };
            return Some(Self::halves(left?, right));
        }
        for &(number, account) in changes {
            match accounts.get_mut(place_in_page(number) as usize) {
                Some(place) => *place = account,
                None => accounts.push(account),
            }
        }
        Some(Self::page(accounts))
    }

    fn gather(&self, depth: u32, hashes: &mut Vec<Hash>) {
        match &self.content {
            Content::Halves(left, right) if depth > 0 => {
                [left].into_iter().chain(right).for_each(|half| half.gather(depth - 1, hashes));
            }
            _ => hashes.push(self.hash),
        }
    }
}

impl Tree {
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn root(&self) -> Hash {
        self.root.as_ref().map_or(Hash::ZERO, |root| root.hash)
    }

    /// The roots of the subtrees of a level, which is not below a page's.
    pub fn roots(&self, level: u32) -> Vec<Hash> {
        let mut roots = Vec::new();
        self.root.iter().for_each(|root| root.gather(level_for(self.len).saturating_sub(level), &mut roots));
        roots
    }

    /// This tree with accounts replaced or appended. New numbers must follow on with no gap.
    pub fn with(&self, changes: &[Change], threads: Threads) -> Self {
        let len = changes.last().map_or(self.len, |&(last, _)| self.len.max(last + 1));
        let mut root = self.root.clone();
        for _ in level_for(self.len)..level_for(len) {
            root = root.map(|left| Node::halves(left, None));
        }
        Self { root: Node::with(root.as_ref(), level_for(len), changes, threads), len }
    }

    /// Walks down to an account's page, showing `passed` each sibling and its level.
    fn descend(&self, number: AccountNumber, mut passed: impl FnMut(&Node, u32)) -> Option<&[Account]> {
        let mut node = self.root.as_ref().filter(|_| number < self.len)?;
        let mut level = level_for(self.len);
        loop {
            let (next, sibling) = match &node.content {
                Content::Page(accounts) => return Some(accounts),
                Content::Halves(left, right) if goes_right(number, level) => (right.as_ref()?, Some(left)),
                Content::Halves(left, right) => (left, right.as_ref()),
            };
            (node, level) = (next, level - 1);
            if let Some(sibling) = sibling {
                passed(sibling, level);
            }
        }
    }

    pub fn get(&self, number: AccountNumber) -> Option<&Account> {
        self.descend(number, |_, _| ())?.get(place_in_page(number) as usize)
    }

    /// The siblings on the way up from an account, leaving out those below level `lowest`.
    pub fn path(&self, number: AccountNumber, lowest: u32) -> Vec<Hash> {
        let mut path = Vec::new();
        let page =
            self.descend(number, |sibling, level| path.extend((level >= lowest).then_some(sibling.hash)));
        if let Some(page) = page.filter(|_| lowest < PAGE_LEVEL) {
            path.extend(tree_over(page).path(place_in_page(number)).into_iter().skip(lowest as usize).rev());
        }
        path.reverse();
        path
    }
}
