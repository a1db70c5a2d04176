//! Making the changed copies of nodes, a level at a time.
//!
//! The nodes of one level do not depend on each other. So their waits for memory overlap, and they are hashed together.

use std::array::from_fn;
use std::hint::black_box;
use std::sync::Arc;

use tessel_protocol::{Account, Hash, merkle};

use super::release::{SPARE_FORKS, SPARE_LEAVES, Spares};
use super::{Change, Funds, GROUP_LEVEL, Hashes, LEAF_LEVEL, Node, Quartered, Span, hash_groups};
use crate::{Addresses, Records, Threads};

/// Fewer changes than this are not worth a thread.
const CHANGES_PER_THREAD: usize = 200;
/// No more than these go down and up the tree together, so that their nodes stay in the processor's cache.
const CHANGES_AT_ONCE: usize = 256;

/// What leaves cover beside the funds.
type Tables<'a> = (&'a Addresses, &'a Records);

/// A node, and the changes that fall in it, of which there is at least one.
pub(super) struct Edit<'a> {
    pub old: &'a Node,
    pub span: Span,
    pub changes: &'a [Change],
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
}

/// A new node and its hash for each edit. There must be some, and all of one level.
pub(super) fn rehash(edits: &[Edit], tables: Tables, threads: Threads) -> Vec<(Node, Hash)> {
    let size = |edits: &[Edit]| edits.iter().map(|edit| edit.changes.len()).sum::<usize>();
    if edits.len() > 1 && size(edits) > CHANGES_AT_ONCE {
        let job = |edits| (size(edits), move |threads| rehash(edits, tables, threads));
        let (left, right) = edits.split_at(edits.len() / 2);
        let (mut all, rest) = threads.split(CHANGES_PER_THREAD, job(left), job(right));
        all.extend(rest);
        all
    } else if edits[0].span.level == LEAF_LEVEL {
        leaves(edits, tables)
    } else {
        forks(edits, tables, threads)
    }
}

/// The quarters that change, and for each the place of its edit and its own place in that.
fn quarters_of<'a>(edits: &[Edit<'a>]) -> (Vec<Edit<'a>>, Vec<(usize, usize)>) {
    let (mut quarters, mut places) =
        (Vec::with_capacity(4 * edits.len()), Vec::with_capacity(4 * edits.len()));
    for (place, edit) in edits.iter().enumerate() {
        for (which, quarter) in edit.quarters() {
            quarters.push(quarter);
            places.push((place, which));
        }
    }
    (quarters, places)
}

fn forks(edits: &[Edit], tables: Tables, threads: Threads) -> Vec<(Node, Hash)> {
    edits.iter().for_each(|edit| (0..4).for_each(|which| edit.old.child(which).prefetch_count()));
    let (quarters, places) = quarters_of(edits);
    let (mut hashes, mut children) = (old_hashes(edits), Vec::with_capacity(edits.len()));
    // Each atomic addition also waits for all writes before it, so they come before any write to new memory.
    let mut changed = places.iter().peekable();
    for (place, edit) in edits.iter().enumerate() {
        children.push(from_fn(|which| match changed.next_if_eq(&&(place, which)) {
            Some(_) => Node::Empty,
            None => edit.old.child(which).clone(),
        }));
    }
    for (&(place, which), new) in places.iter().zip(rehash(&quarters, tables, threads)) {
        (children[place][which], hashes[place].quarters[which]) = new;
    }
    finish(edits, &places, hashes, children.into_iter(), &SPARE_FORKS, Node::Fork)
}

fn leaves(edits: &[Edit], (addresses, records): Tables) -> Vec<(Node, Hash)> {
    const NO_FUNDS: [Funds; 1 << LEAF_LEVEL] = [Funds { balance: 0, nonce: 0 }; _];
    fn old<'a>(edit: &Edit<'a>) -> &'a [Funds; 1 << LEAF_LEVEL] {
        if let Node::Leaf(leaf) = edit.old { &leaf.content } else { &NO_FUNDS }
    }
    fn changed<const N: usize>(mut funds: [Funds; N], changes: &[Change]) -> [Funds; N] {
        for &(number, Account { balance, nonce, .. }) in changes {
            funds[number as usize % N] = Funds { balance, nonce };
        }
        funds
    }
    let (groups, places) = quarters_of(edits);
    let owners = Vec::from_iter(groups.iter().map(|group| addresses.starting_at(group.span.first as u32)));
    // A byte of each cache line that will be needed, so that the waits overlap.
    for owners in &owners {
        black_box(owners.iter().take(1 << GROUP_LEVEL).step_by(2).fold(0, |all, address| all ^ address.0[0]));
    }
    for edit in edits {
        black_box(old(edit).iter().step_by(4).fold(0, |all, funds| all ^ funds.balance));
    }
    let (mut hashes, mut contents) = (old_hashes(edits), Vec::with_capacity(groups.len() << GROUP_LEVEL));
    for ((group, &(place, which)), owners) in groups.iter().zip(&places).zip(owners) {
        let funds = changed::<{ 1 << GROUP_LEVEL }>(old(&edits[place]).as_chunks().0[which], group.changes);
        contents.extend(funds.iter().zip(owners).map(|(funds, &address)| funds.of(address).leaf_content()));
    }
    // Only the tree's last group can be short, and that comes last here too.
    let firsts = groups.iter().map(|group| group.span.first as u32);
    for (&(place, which), hash) in places.iter().zip(hash_groups(&contents, firsts, records)) {
        hashes[place].quarters[which] = hash;
    }
    finish(
        edits,
        &places,
        hashes,
        edits.iter().map(|edit| changed(*old(edit), edit.changes)),
        &SPARE_LEAVES,
        Node::Leaf,
    )
}

fn old_hashes(edits: &[Edit]) -> Vec<Hashes> {
    edits.iter().map(|edit| edit.old.hashes().copied().unwrap_or_default()).collect()
}

/// Given each node's new quarters, hashes its halves that have changed and then the whole, and makes the node.
fn finish<T: Clone>(
    edits: &[Edit],
    changed: &[(usize, usize)],
    mut hashes: Vec<Hashes>,
    contents: impl Iterator<Item = T>,
    spares: &Spares<Quartered<T>>,
    wrap: fn(Arc<Quartered<T>>) -> Node,
) -> Vec<(Node, Hash)> {
    let mut stale = Vec::from_iter(changed.iter().map(|&(place, which)| (place, which / 2)));
    stale.dedup();
    let halves = merkle::parents(stale.iter().map(|&(place, half)| {
        let (quarters, right) = (&hashes[place].quarters, 2 * half + 1);
        (quarters[right - 1], (!edits[place].span.quarter(right).is_empty()).then_some(quarters[right]))
    }));
    for ((place, half), hash) in stale.into_iter().zip(halves) {
        hashes[place].halves[half] = hash;
    }
    let wholes = merkle::parents(edits.iter().zip(&hashes).map(|(edit, Hashes { halves, .. })| {
        (halves[0], (!edit.span.quarter(2).is_empty()).then_some(halves[1]))
    }));
    let mut nodes = spares.take(edits.len());
    nodes.iter().for_each(|spare| _ = black_box(Arc::strong_count(spare)));
    // Each look at whether a node is unshared is atomic, so these too come before any write to new memory.
    let places = Vec::from_iter(nodes.iter_mut().map(Arc::make_mut));
    let mut new = contents.zip(hashes);
    for (place, (content, hashes)) in places.into_iter().zip(&mut new) {
        (place.content, place.hashes) = (content, hashes);
    }
    nodes.extend(new.map(|(content, hashes)| Arc::new(Quartered { content, hashes })));
    nodes.into_iter().map(wrap).zip(wholes).collect()
}
