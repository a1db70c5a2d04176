//! Making the changed copies of nodes, a level at a time.
//!
//! The nodes of one level do not depend on each other. So they are hashed together, a few dozen at a time, while the next
//! ones come from memory. Each is written once, where it will stay.

use std::array::from_fn;

use tessel_protocol::{Account, Hash, merkle};

use super::{
    Change, FORKS, Fork, Funds, GROUP_LEVEL, Hashes, LEAF_LEVEL, LEAVES, Leaf, Node, Quartered, Span,
    hash_groups,
};
use crate::prefetch::prefetch;
use crate::slabs::{Pool, Room, Shared};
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
    let copy = |edit: &Edit, room: Room<Fork>| {
        let mut fork = Fork { content: Default::default(), hashes: *edit.old_hashes() };
        kept(edit).for_each(|which| fork.content[which] = edit.old.child(which).clone());
        for (which, new) in edit.stale_quarters().zip(&mut below) {
            (fork.content[which], fork.hashes.quarters[which]) = new;
        }
        room.fill(fork)
    };
    renew(edits, (&FORKS, Node::Fork), foresee, copy, |_, _| {})
}

fn leaves(edits: &[Edit], (addresses, records): Tables) -> Vec<(Node, Hash)> {
    let first = |edit: &Edit, which| edit.span.quarter(which).first as u32;
    let owners = |edit: &Edit, which| {
        let owners = addresses.starting_at(first(edit, which));
        &owners[..owners.len().min(GROUP)]
    };
    let foresee = |edit: &Edit| edit.stale_quarters().for_each(|which| prefetch(owners(edit, which)));
    let (mut contents, mut firsts) = (Vec::new(), Vec::new());
    let copy = |edit: &Edit, room: Room<Leaf>| match edit.old {
        Node::Leaf(old) => room.fill(**old),
        _ => room.fill(Leaf { content: from_fn(|_| Funds::default()), hashes: Hashes::NONE }),
    };
    renew(edits, (&LEAVES, Node::Leaf), foresee, copy, |edits, leaves| {
        contents.clear();
        firsts.clear();
        for (edit, leaf) in edits.iter().zip(&mut *leaves) {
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

/// Makes the nodes of one level. `copy` makes one, and `finish` leaves some with all but the hashes of their halves.
/// `foresee` asks for the memory that those will need beside the old node and the new.
fn renew<T>(
    edits: &[Edit],
    (pool, wrap): (&'static Pool<Quartered<T>>, impl Fn(Shared<Quartered<T>>) -> Node),
    foresee: impl Fn(&Edit),
    mut copy: impl FnMut(&Edit, Room<Quartered<T>>) -> Shared<Quartered<T>>,
    mut finish: impl FnMut(&[Edit], &mut [&mut Quartered<T>]),
) -> Vec<(Node, Hash)> {
    let (mut rooms, mut made) = (pool.take(edits.len()).into_iter(), Vec::with_capacity(edits.len()));
    let (mut nodes, mut pairs) = (Vec::new(), Vec::new());
    let ask_for = |edits: &[Edit], rooms: &[Room<_>]| {
        for (edit, room) in edits.iter().zip(rooms).take(NODES_AT_ONCE) {
            edit.old.prefetch();
            room.prefetch();
        }
        // This may read the old nodes.
        edits.iter().take(NODES_AT_ONCE).for_each(&foresee);
    };
    ask_for(edits, rooms.as_slice());
    let mut rest = edits;
    while let Some(edits) = rest.split_off(..rest.len().clamp(1, NODES_AT_ONCE)) {
        nodes.extend(edits.iter().zip(&mut rooms).map(|(edit, room)| copy(edit, room)));
        let mut new = Vec::from_iter(nodes.iter_mut().map(|it| it.get_mut().expect("it is new")));
        finish(edits, &mut new);
        ask_for(rest, rooms.as_slice());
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
        let wholes =
            parents.map(|((edit, pair), it)| if edit.span.quarter(2).is_empty() { pair[0] } else { it });
        made.extend(nodes.drain(..).map(&wrap).zip(wholes));
    }
    made
}
