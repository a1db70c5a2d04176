//! Making the changed copies of nodes, a level at a time.
//!
//! The nodes of one level do not depend on each other. So they are hashed together, a few dozen at a time, while the next
//! ones come from memory. Each is written once, where it will stay.

use std::array::from_fn;
use std::sync::Arc;

use tessel_protocol::{Account, Hash, merkle};

use super::prefetch_node;
use super::release::{SPARE_FORKS, SPARE_LEAVES, Spares};
use super::{Change, Funds, GROUP_LEVEL, Hashes, LEAF_LEVEL, Node, Quartered, Span, hash_groups};
use crate::prefetch::prefetch;
use crate::{Addresses, Records, Threads};

/// Fewer changes than this are not worth a thread.
const CHANGES_PER_THREAD: usize = 200;
/// No more than these go down and up the tree together, so that their forks stay in the processor's cache.
const CHANGES_AT_ONCE: usize = 2_048;
/// So many nodes are made together.
const NODES_AT_ONCE: usize = 32;
const GROUP: usize = 1 << GROUP_LEVEL;

/// What leaves cover beside the funds.
type Tables<'a> = (&'a Addresses, &'a Records);

/// A node, and the changes that fall in it, of which there is at least one.
pub(super) struct Edit<'a> {
    old: &'a Node,
    span: Span,
    changes: &'a [Change],
    /// A bit for each quarter that changes.
    stale: u8,
}

impl<'a> Edit<'a> {
    pub fn new(old: &'a Node, span: Span, changes: &'a [Change]) -> Self {
        let stale = changes.iter().fold(0, |bits, &(number, _)| bits | 1 << span.quarter_of(number));
        Self { old, span, changes, stale }
    }

    fn stale_quarters(&self) -> impl Iterator<Item = usize> + use<> {
        places(self.stale)
    }

    fn stale_halves(&self) -> impl Iterator<Item = usize> + use<> {
        places(u8::from(self.stale & 3 != 0) | u8::from(self.stale > 3) << 1)
    }

    fn old_hashes(&self) -> &'a Hashes {
        self.old.hashes().unwrap_or(&Hashes::NONE)
    }
}

/// The places of the bits that are set.
fn places(mut bits: u8) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (bits > 0).then(|| bits.trailing_zeros() as usize % 4)?;
        bits &= bits - 1;
        Some(place)
    })
}

/// A new node and its hash for each edit. There must be some, and all of one level.
pub(super) fn rehash(edits: &[Edit], tables: Tables, threads: Threads) -> Vec<(Node, Hash)> {
    let size = |edits: &[Edit]| edits.iter().map(|edit| edit.changes.len()).sum::<usize>();
    let most = if threads == Threads::ONE { CHANGES_AT_ONCE } else { 2 * CHANGES_PER_THREAD };
    if edits.len() > 1 && size(edits) > most {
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

fn forks(edits: &[Edit], tables: Tables, threads: Threads) -> Vec<(Node, Hash)> {
    let mut quarters = Vec::with_capacity(4 * edits.len());
    for &Edit { old, span, changes, .. } in edits {
        for changes in changes.chunk_by(|a, b| span.quarter_of(a.0) == span.quarter_of(b.0)) {
            let which = span.quarter_of(changes[0].0);
            old.child(which).prefetch_children();
            quarters.push(Edit::new(old.child(which), span.quarter(which), changes));
        }
    }
    let mut below = rehash(&quarters, tables, threads).into_iter();
    let kept = |edit: &Edit| places(edit.stale ^ 15);
    let foresee = |edit: &Edit| kept(edit).for_each(|which| edit.old.child(which).prefetch_count());
    renew(edits, &SPARE_FORKS, Node::Fork, foresee, |edits, forks| {
        for (edit, fork) in edits.iter().zip(forks) {
            kept(edit).for_each(|which| fork.content[which] = edit.old.child(which).clone());
            fork.hashes = *edit.old_hashes();
            for (which, new) in edit.stale_quarters().zip(&mut below) {
                (fork.content[which], fork.hashes.quarters[which]) = new;
            }
        }
    })
}

fn leaves(edits: &[Edit], (addresses, records): Tables) -> Vec<(Node, Hash)> {
    let first = |edit: &Edit, which| edit.span.quarter(which).first as u32;
    let owners = |edit: &Edit, which| {
        let owners = addresses.starting_at(first(edit, which));
        &owners[..owners.len().min(GROUP)]
    };
    let foresee = |edit: &Edit| edit.stale_quarters().for_each(|which| prefetch(owners(edit, which)));
    let (mut contents, mut firsts) = (Vec::new(), Vec::new());
    renew(edits, &SPARE_LEAVES, Node::Leaf, foresee, |edits, leaves| {
        contents.clear();
        firsts.clear();
        for (edit, leaf) in edits.iter().zip(&mut *leaves) {
            match edit.old {
                Node::Leaf(old) => **leaf = **old,
                _ => **leaf = Quartered { content: from_fn(|_| Funds::default()), hashes: Hashes::NONE },
            }
            for &(number, Account { balance, nonce, .. }) in edit.changes {
                leaf.content[number as usize % (4 * GROUP)] = Funds { balance, nonce };
            }
            // Only the tree's last group can be short, and that comes last here too.
            for which in edit.stale_quarters() {
                let accounts = leaf.content.as_chunks::<GROUP>().0[which].iter().zip(owners(edit, which));
                contents.extend(accounts.map(|(funds, &address)| funds.of(address).leaf_content()));
                firsts.push(first(edit, which));
            }
        }
        let mut hashes = hash_groups(&contents, firsts.iter().copied(), records).into_iter();
        for (edit, leaf) in edits.iter().zip(leaves) {
            edit.stale_quarters().zip(&mut hashes).for_each(|(which, it)| leaf.hashes.quarters[which] = it);
        }
    })
}

/// Makes the nodes of one level. `fill` writes all of some but the hashes of their halves, and `foresee` asks for the
/// memory that this will need beside the old node and the new.
fn renew<T: Clone + Default>(
    edits: &[Edit],
    spares: &Spares<Quartered<T>>,
    wrap: fn(Arc<Quartered<T>>) -> Node,
    foresee: impl Fn(&Edit),
    mut fill: impl FnMut(&[Edit], &mut [&mut Quartered<T>]),
) -> Vec<(Node, Hash)> {
    let (mut nodes, mut wholes, mut pairs) = (spares.take(edits.len()), Vec::new(), Vec::new());
    nodes.resize_with(edits.len(), Arc::default);
    let ask_for = |start: usize, nodes: &[Arc<Quartered<T>>]| {
        for (edit, node) in edits.iter().zip(nodes).skip(start).take(NODES_AT_ONCE) {
            edit.old.prefetch();
            prefetch_node(node);
            foresee(edit);
        }
    };
    ask_for(0, &nodes);
    for (start, edits) in (0..).step_by(NODES_AT_ONCE).zip(edits.chunks(NODES_AT_ONCE)) {
        ask_for(start + NODES_AT_ONCE, &nodes);
        let mut new = Vec::from_iter(nodes[start..][..edits.len()].iter_mut().map(Arc::make_mut));
        fill(edits, &mut new);
        // A hash that has no partner moves up as it is.
        pairs.clear();
        for (edit, node) in edits.iter().zip(&new) {
            pairs.extend(edit.stale_halves().map(|half| node.hashes.quarters.as_chunks::<2>().0[half]));
        }
        let mut halves = merkle::above(pairs.as_flattened()).into_iter();
        pairs.clear();
        for (edit, Quartered { hashes, .. }) in edits.iter().zip(&mut new) {
            for (half, hash) in edit.stale_halves().zip(&mut halves) {
                let is_alone = edit.span.quarter(2 * half + 1).is_empty();
                hashes.halves[half] = if is_alone { hashes.quarters[2 * half] } else { hash };
            }
            pairs.push(hashes.halves);
        }
        let parents = edits.iter().zip(&pairs).zip(merkle::above(pairs.as_flattened()));
        wholes.extend(
            parents.map(|((edit, pair), it)| if edit.span.quarter(2).is_empty() { pair[0] } else { it }),
        );
    }
    nodes.into_iter().map(wrap).zip(wholes).collect()
}
