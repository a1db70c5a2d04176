//! Freeing the nodes that only one version of a tree had. After a full block that takes milliseconds.

use std::sync::{OnceLock, mpsc};
use std::thread;

use super::{FORKS, LEAVES, Node, Tree};
use crate::addresses::SEGMENTS;

/// So many nodes stay in the processor's cache.
const RELEASED_AT_ONCE: usize = 256;
/// With more waiting, whoever drops a state frees it.
const WAITING_STATES: usize = 16;

/// With fewer leaves freed at once, no slab is likely to be empty that the next blocks will not need.
const MANY_LEAVES: usize = 1 << 16;

/// Takes the children of a version's top node.
static ASIDE: OnceLock<mpsc::SyncSender<[Node; 4]>> = OnceLock::new();

/// From now on one thread frees the states that this process drops, so that no vote waits for that.
pub fn free_states_aside() {
    ASIDE.get_or_init(|| {
        let (sender, dropped) = mpsc::sync_channel(WAITING_STATES);
        // If it cannot start, nothing can be sent to it.
        _ = thread::Builder::new().name("freeing".into()).spawn(move || dropped.into_iter().for_each(free));
        sender
    });
}

impl Drop for Tree {
    fn drop(&mut self) {
        let Node::Fork(top) = &mut self.top else { return };
        let Some(children) = top.get_mut().map(|top| std::mem::take(&mut top.content)) else { return };
        let Some(aside) = ASIDE.get() else { return free(children) };
        if let Err(mpsc::TrySendError::Full(children) | mpsc::TrySendError::Disconnected(children)) =
            aside.try_send(children)
        {
            free(children);
        }
    }
}

/// A level at a time, so that the waits for memory overlap.
fn free(children: [Node; 4]) {
    let (mut level, mut forks, mut leaves) = (vec![children], Vec::new(), 0);
    while !level.is_empty() {
        let mut below = Vec::with_capacity(2 * level.len());
        for nodes in level.as_flattened_mut().chunks_mut(RELEASED_AT_ONCE) {
            nodes.iter().for_each(Node::prefetch_count);
            for mut node in nodes.iter_mut().map(std::mem::take) {
                match &mut node {
                    Node::Leaf(leaf) => leaves += usize::from(leaf.get_mut().is_some()),
                    Node::Fork(fork) => forks.extend(fork.get_mut().is_some().then_some(node)),
                    Node::Empty => {}
                }
            }
            forks.iter().for_each(Node::prefetch_children);
            for node in forks.drain(..) {
                if let Node::Fork(mut fork) = node {
                    below.extend(fork.get_mut().map(|fork| std::mem::take(&mut fork.content)));
                }
            }
        }
        level = below;
    }
    if leaves >= MANY_LEAVES {
        LEAVES.trim();
        FORKS.trim();
        SEGMENTS.trim();
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use tessel_protocol::{Account, Address};

    use super::*;
    use crate::Records;
    use crate::tree::Branch;

    #[test]
    fn what_is_handed_aside_is_freed_and_what_is_shared_stays() {
        free_states_aside();
        let accounts = [Account { address: Address([1; 32]), balance: 1, nonce: 0 }; 64];
        let old = Tree::of(vec![Branch::of(0, &accounts, &Records::default())], Records::default()).unwrap();
        let new =
            old.with(&[(0, Account { balance: 2, ..accounts[0] })], Records::default(), crate::Threads::ONE);
        let [mut changed, mut shared] = [0, 1].map(|which| match old.top.child(which) {
            Node::Leaf(leaf) => leaf.clone(),
            _ => panic!("64 accounts fill four leaves"),
        });
        let deadline = Instant::now() + Duration::from_secs(60);
        drop(old);
        while changed.get_mut().is_none() {
            assert!(Instant::now() < deadline);
            thread::yield_now();
        }
        assert!(shared.get_mut().is_none());
        assert_eq!(new.get(16), Some(accounts[16]));
        drop(new);
        while shared.get_mut().is_none() {
            assert!(Instant::now() < deadline);
            thread::yield_now();
        }
    }
}
