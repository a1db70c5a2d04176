//! Making the changed copies of nodes, a level at a time.
//!
//! The nodes of one level do not depend on each other. So their waits for memory overlap, and they are hashed together.

use std::array::from_fn;
use std::hint::black_box;
use std::sync::Arc;

use tessel_protocol::{Account, Hash, merkle};

use super::{Change, Funds, GROUP_LEVEL, Hashes, LEAF_LEVEL, Node, Quartered, Span};
use crate::Threads;
use crate::addresses::Addresses;

/// Fewer changes than this are not worth a thread.
const CHANGES_PER_THREAD: usize = 200;
/// No more than these go down and up the tree together, so that their nodes stay in the processor's cache.
const CHANGES_AT_ONCE: usize = 256;

/// A node, and the changes that fall in it, of which there is at least one.
pub(super) struct Edit<'a> {
    pub old: &'a Node,
    pub span: Span,
    pub changes: &'a [Change],
}

/// A new node whose quarters are hashed, and whose halves are not yet.
struct Unfinished<T> {
    node: Arc<Quartered<T>>,
    span: Span,
    is_half_stale: [bool; 2],
}

impl<'a> Edit<'a> {
    /// Those that change, each with its place.
    fn quarters(&self) -> impl Iterator<Item = (usize, Edit<'a>)> + use<'a> {
        let Self { old, span, changes } = *self;
        changes.chunk_by(move |a, b| span.quarter_of(a.0) == span.quarter_of(b.0)).map(move |changes| {
            let which = span.quarter_of(changes[0].0);
            (which, Edit { old: old.child(which), span: span.quarter(which), changes })
        })
    }

    /// `node` has the old hashes, and `hashes` goes on with those of the quarters that change.
    fn unfinished<T: Clone>(
        &self,
        mut node: Arc<Quartered<T>>,
        hashes: &mut impl Iterator<Item = Hash>,
    ) -> Unfinished<T> {
        let quarters = &mut Arc::make_mut(&mut node).hashes.quarters;
        let mut is_half_stale = [false; 2];
        for ((which, _), hash) in self.quarters().zip(hashes) {
            (quarters[which], is_half_stale[which / 2]) = (hash, true);
        }
        Unfinished { node, span: self.span, is_half_stale }
    }
}

/// A new node and its hash for each edit. There must be some, and all of one level.
pub(super) fn rehash(edits: &[Edit], addresses: &Addresses, threads: Threads) -> Vec<(Node, Hash)> {
    let size = |edits: &[Edit]| edits.iter().map(|edit| edit.changes.len()).sum::<usize>();
    if edits.len() > 1 && size(edits) > CHANGES_AT_ONCE {
        let job = |edits| (size(edits), move |threads| rehash(edits, addresses, threads));
        let (left, right) = edits.split_at(edits.len() / 2);
        let (mut all, rest) = threads.split(CHANGES_PER_THREAD, job(left), job(right));
        all.extend(rest);
        all
    } else if edits[0].span.level == LEAF_LEVEL {
        finish(leaves(edits, addresses), Node::Leaf)
    } else {
        finish(forks(edits, addresses, threads), Node::Fork)
    }
}

fn forks(edits: &[Edit], addresses: &Addresses, threads: Threads) -> Vec<Unfinished<[Node; 4]>> {
    // Plain reads wait for memory all at once, where the atomic additions of `clone` would each wait in turn.
    for child in edits.iter().flat_map(|edit| [0, 1, 2, 3].map(|which| edit.old.child(which))) {
        black_box(match child {
            Node::Empty => 0,
            Node::Leaf(leaf) => Arc::strong_count(leaf),
            Node::Fork(fork) => Arc::strong_count(fork),
        });
    }
    let mut below = Vec::with_capacity(2 * edits.len());
    for edit in edits {
        black_box(edit.old.hashes().copied());
        below.extend(edit.quarters().map(|(_, quarter)| quarter));
    }
    let (nodes, hashes): (Vec<_>, Vec<_>) = rehash(&below, addresses, threads).into_iter().unzip();
    let (mut nodes, mut hashes) = (nodes.into_iter(), hashes.into_iter());
    let fork = |edit: &Edit| {
        let mut new = [const { None }; 4];
        edit.quarters().for_each(|(which, _)| new[which] = nodes.next());
        let children = from_fn(|which| new[which].take().unwrap_or_else(|| edit.old.child(which).clone()));
        let node = Quartered { content: children, hashes: edit.old.hashes().copied().unwrap_or_default() };
        edit.unfinished(Arc::new(node), &mut hashes)
    };
    edits.iter().map(fork).collect()
}

fn leaves(edits: &[Edit], addresses: &Addresses) -> Vec<Unfinished<[Funds; 1 << LEAF_LEVEL]>> {
    // Likewise a byte of each cache line that will be needed.
    for edit in edits {
        if let Node::Leaf(leaf) = edit.old {
            let Hashes { quarters, halves } = &leaf.hashes;
            black_box(leaf.content.iter().step_by(4).fold(0, |all, funds| all ^ funds.balance));
            black_box(quarters.iter().chain(halves).fold(0, |all, hash| all ^ hash.0[31]));
        }
        for (_, group) in edit.quarters() {
            let group = addresses.starting_at(group.span.first as u32).iter().take(1 << GROUP_LEVEL);
            black_box(group.fold(0, |all, address| all ^ address.0[0]));
        }
    }
    let old = |edit: &Edit| if let Node::Leaf(leaf) = edit.old { Arc::clone(leaf) } else { Arc::default() };
    let mut all: Vec<_> = edits.iter().map(old).collect();
    let mut contents = Vec::with_capacity(edits.len() << (GROUP_LEVEL + 1));
    for (edit, leaf) in edits.iter().zip(&mut all) {
        let funds = &mut Arc::make_mut(leaf).content;
        for &(number, Account { balance, nonce, .. }) in edit.changes {
            funds[number as usize % (1 << LEAF_LEVEL)] = Funds { balance, nonce };
        }
        for (which, group) in edit.quarters() {
            let funds = &funds[which << GROUP_LEVEL..][..1 << GROUP_LEVEL];
            let accounts = funds.iter().zip(addresses.starting_at(group.span.first as u32));
            contents.extend(accounts.map(|(funds, &address)| funds.of(address).leaf_content()));
        }
    }
    // Only the tree's last group can be short, and that comes last here too. So no pair spans two groups.
    let groups = (0..GROUP_LEVEL).fold(merkle::leaves(&contents), |level, _| merkle::above(&level));
    let mut groups = groups.into_iter();
    edits.iter().zip(all).map(|(edit, leaf)| edit.unfinished(leaf, &mut groups)).collect()
}

/// Hashes each node's stale halves, and then the whole.
fn finish<T: Clone>(mut all: Vec<Unfinished<T>>, wrap: fn(Arc<Quartered<T>>) -> Node) -> Vec<(Node, Hash)> {
    let stale = |(place, it): (usize, &Unfinished<T>)| {
        [0, 1].map(|half| it.is_half_stale[half].then_some((place, half)))
    };
    let stale: Vec<_> = all.iter().enumerate().flat_map(stale).flatten().collect();
    let halves = merkle::parents(stale.iter().map(|&(place, half)| {
        let (Hashes { quarters, .. }, right) = (&all[place].node.hashes, 2 * half + 1);
        (quarters[right - 1], (!all[place].span.quarter(right).is_empty()).then_some(quarters[right]))
    }));
    for ((place, half), hash) in stale.into_iter().zip(halves) {
        Arc::make_mut(&mut all[place].node).hashes.halves[half] = hash;
    }
    let wholes = merkle::parents(all.iter().map(|Unfinished { node, span, .. }| {
        (node.hashes.halves[0], (!span.quarter(2).is_empty()).then_some(node.hashes.halves[1]))
    }));
    all.into_iter().map(|it| wrap(it.node)).zip(wholes).collect()
}
