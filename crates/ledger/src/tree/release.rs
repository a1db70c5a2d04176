//! Freeing the nodes that only one version of a tree had. After a full block that takes milliseconds.

use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use super::{Node, Tree};

/// So many nodes stay in the processor's cache.
const RELEASED_AT_ONCE: usize = 256;
/// With more waiting, whoever drops a state frees it.
const WAITING_STATES: usize = 16;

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
        let Some(children) = std::mem::take(&mut self.top).release() else { return };
        let Some(aside) = ASIDE.get() else { return free(children) };
        if let Err(mpsc::TrySendError::Full(children) | mpsc::TrySendError::Disconnected(children)) =
            aside.try_send(children)
        {
            free(children);
        }
    }
}

impl Node {
    /// Lets go of it, and returns its children if no other version has it.
    fn release(self) -> Option<[Self; 4]> {
        if let Self::Fork(fork) = self { Some(Arc::into_inner(fork)?.content) } else { None }
    }
}

/// A level at a time, so that the waits for memory overlap.
fn free(children: [Node; 4]) {
    let mut level = vec![children];
    while !level.is_empty() {
        let mut below = Vec::with_capacity(2 * level.len());
        for nodes in level.as_flattened_mut().chunks_mut(RELEASED_AT_ONCE) {
            nodes.iter().for_each(Node::prefetch_count);
            below.extend(nodes.iter_mut().filter_map(|node| std::mem::take(node).release()));
        }
        level = below;
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use tessel_protocol::{Account, Address};

    use super::*;
    use crate::tree::Branch;

    #[test]
    fn what_is_handed_aside_is_freed_and_what_is_shared_stays() {
        free_states_aside();
        let accounts = [Account { address: Address([1; 32]), balance: 1, nonce: 0 }; 128];
        let old = Tree::of(vec![Branch::of(&accounts)]).unwrap();
        let new = old.with(&[(0, Account { balance: 2, ..accounts[0] })], crate::Threads::ONE);
        let [changed, shared] = [0, 1].map(|which| match old.top.child(which) {
            Node::Leaf(leaf) => Arc::downgrade(leaf),
            _ => panic!("128 accounts fill four leaves"),
        });
        let deadline = Instant::now() + Duration::from_secs(60);
        drop(old);
        while (changed.strong_count(), shared.strong_count()) != (0, 1) {
            assert!(Instant::now() < deadline);
            thread::yield_now();
        }
        assert_eq!(new.get(32), Some(accounts[32]));
    }
}
