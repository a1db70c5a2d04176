//! Freeing the nodes that only one version of a tree had. After a full block that takes milliseconds.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, mpsc};
use std::thread;

use super::{Fork, Leaf, Node, Tree};

/// So many nodes stay in the processor's cache.
const RELEASED_AT_ONCE: usize = 256;
/// With more waiting, whoever drops a state frees it.
const WAITING_STATES: usize = 16;

/// Of leaves, and again of forks.
const MOST_SPARE_BYTES: usize = 16 << 20;

/// Takes the children of a version's top node.
static ASIDE: OnceLock<mpsc::SyncSender<[Node; 4]>> = OnceLock::new();

pub(super) static SPARE_LEAVES: Spares<Leaf> = Spares(Mutex::new(Vec::new()));
pub(super) static SPARE_FORKS: Spares<Fork> = Spares(Mutex::new(Vec::new()));

/// Nodes that no tree has, and that have no children. They lie all over the memory, so the allocator would wait for its
/// own records of each, once to free it and once to hand it out again.
pub(super) struct Spares<T>(Mutex<Vec<Arc<T>>>);

impl<T> Spares<T> {
    /// So many, or all that there are.
    pub fn take(&self, count: usize) -> Vec<Arc<T>> {
        let mut spares = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let kept = spares.len().saturating_sub(count);
        spares.split_off(kept)
    }

    /// Frees those that there is no room for.
    fn keep(&self, nodes: &mut Vec<Arc<T>>) {
        let mut spares = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let room = MOST_SPARE_BYTES / size_of::<T>() - spares.len();
        spares.extend(nodes.drain(..room.min(nodes.len())));
        drop(spares);
        nodes.clear();
    }
}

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
        let Node::Fork(top) = std::mem::take(&mut self.top) else { return };
        let Some(Fork { content: children, .. }) = Arc::into_inner(top) else { return };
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
    let (mut level, mut leaves, mut forks) = (vec![children], Vec::new(), Vec::new());
    while !level.is_empty() {
        let mut below = Vec::with_capacity(2 * level.len());
        for nodes in level.as_flattened_mut().chunks_mut(RELEASED_AT_ONCE) {
            nodes.iter().for_each(Node::prefetch_count);
            for node in nodes.iter_mut().map(std::mem::take) {
                match node {
                    Node::Leaf(leaf) if Arc::strong_count(&leaf) == 1 => leaves.push(leaf),
                    Node::Fork(mut fork) if Arc::strong_count(&fork) == 1 => {
                        below.push(std::mem::take(&mut Arc::make_mut(&mut fork).content));
                        forks.push(fork);
                    }
                    _ => {}
                }
            }
            SPARE_LEAVES.keep(&mut leaves);
            SPARE_FORKS.keep(&mut forks);
        }
        level = below;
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
        let accounts = [Account { address: Address([1; 32]), balance: 1, nonce: 0 }; 128];
        let old = Tree::of(vec![Branch::of(0, &accounts, &Records::default())], Records::default()).unwrap();
        let new =
            old.with(&[(0, Account { balance: 2, ..accounts[0] })], Records::default(), crate::Threads::ONE);
        let [changed, shared] = [0, 1].map(|which| match old.top.child(which) {
            Node::Leaf(leaf) => Arc::clone(leaf),
            _ => panic!("128 accounts fill four leaves"),
        });
        let deadline = Instant::now() + Duration::from_secs(60);
        drop(old);
        while [&changed, &shared].map(Arc::strong_count) != [1, 2] {
            assert!(Instant::now() < deadline);
            thread::yield_now();
        }
        assert_eq!(new.get(32), Some(accounts[32]));
    }
}
