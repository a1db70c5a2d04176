//! A client whose nodes are honest, and on different branches of a fork.

use std::time::Instant;

use tessel_client::Nodes;
use tessel_protocol::{Cursor, Height, Round, Wallet};
use tessel_replica::Input;

use crate::stage::WALLETS;
use crate::*;

/// A node with so many blocks, whose second pays this amount. What it is handed waits in its queue.
fn branch(amount: u64, blocks: u32) -> Stage {
    let stage = stage();
    stage.handle.store().keep_statements(&stage.chain, 1_000).unwrap();
    stage.core().finalize();
    stage.core().receive(stage.transfer(0, 0, |it| it.amount = amount));
    (1..blocks).for_each(|_| _ = stage.core().finalize());
    stage.core().queue = Some(Vec::new());
    stage
}

fn was_told(stage: &Stage) -> bool {
    stage.core().queue.iter().flatten().any(|it| matches!(it, Input::Offence { .. }))
}

#[test]
fn b786_a_feed_credits_no_block_whose_rival_another_node_has() {
    for blocks in [2, 9] {
        let (private, public) = (branch(900, 3), branch(1, blocks));
        private.run(async {
            let nodes = Nodes::new(&[&private.url, &public.url], private.client.verifier()).unwrap();
            let mut feed = nodes.feed(Cursor::genesis(&private.chain));
            crate::next_of(&mut feed).await.unwrap();
            assert!(matches!(crate::next_of(&mut feed).await, Err(Error::Forked(_))));
            assert!(was_told(&public));
        });
    }
}

#[test]
fn b786_a_feed_stops_once_a_slower_branch_has_a_rival_of_a_block_that_it_has_passed() {
    let (private, public) = (branch(900, 4), branch(1, 1));
    private.run(async {
        let nodes = Nodes::new(&[&private.url, &public.url], private.client.verifier()).unwrap();
        let mut feed = nodes.feed(Cursor::genesis(&private.chain));
        while crate::next_of(&mut feed).await.unwrap().finality.header.height < Height(4) {}
        public.core().finalize();
        private.core().finalize();
        assert!(matches!(crate::next_of(&mut feed).await, Err(Error::Forked(_))));
    });
}

#[test]
fn b786_a_watch_brings_no_transfer_of_a_branch_that_another_node_is_not_on() {
    let (private, public) = (branch(900, 3), branch(1, 9));
    private.run(async {
        let nodes = Nodes::new(&[&private.url, &public.url], private.client.verifier()).unwrap();
        let mut watch = nodes.watch(&[Wallet::dev(WALLETS - 1).address()], Some(Height(1)));
        watch.next().await.unwrap();
        assert!(matches!(watch.next().await, Err(Error::Forked(_))));
    });
}

#[test]
fn b787_no_transfer_is_called_paid_once_a_node_has_proved_why_it_halted() {
    let (halted, other) = (branch(900, 3), branch(5, 3));
    halted.core().convict(0..3, 1..4);
    other.run(async {
        let nodes = Nodes::new(&[&halted.url, &other.url], other.client.verifier()).unwrap();
        let paid = other.payment(0, 0);
        other.core().queue = None;
        assert_eq!(word(other.client.submit(&paid, LONG).await), "finalized");
        other.core().queue = Some(Vec::new());
        assert!(matches!(nodes.send(&paid, Instant::now() + LONG).await, Err(Error::Forked(_))));
        assert!(was_told(&other));
        assert!(matches!(other.client.pipeline().submit(paid).settled().await, Err(Error::Forked(_))));
    });
}

#[test]
fn b880_a_branch_that_ends_below_the_start_stops_a_feed_and_a_watch() {
    let (private, public) = (branch(900, 6), branch(1, 2));
    private.core().receive(private.transfer(0, 1, |it| it.amount = 5));
    private.core().finalize();
    private.run(async {
        let nodes = Nodes::new(&[&private.url, &public.url], private.client.verifier()).unwrap();
        let mut alone = private.client.feed(Cursor::genesis(&private.chain));
        while alone.next().await.unwrap().finality.header.height < Height(5) {}
        assert!(matches!(nodes.feed(alone.cursor()).next().await, Err(Error::Forked(_))));
        let mut watch = nodes.watch(&[Wallet::dev(WALLETS - 1).address()], Some(Height(5)));
        watch.next().await.unwrap();
        assert!(matches!(watch.next().await, Err(Error::Forked(_))));
    });
}

#[test]
fn b884_a_branch_that_is_hundreds_of_blocks_ahead_stops_a_feed() {
    let (private, public) = (branch(900, 1), branch(1, 280));
    let beat = private.handle.status().final_beat + private.chain.beats_per_slot();
    private.core().finalize_in(Round(12), beat, [0; 3]);
    private.run(async {
        let mut alone = private.client.feed(Cursor::genesis(&private.chain));
        alone.next().await.unwrap();
        let nodes = Nodes::new(&[&private.url, &public.url], private.client.verifier()).unwrap();
        assert!(matches!(nodes.feed(alone.cursor()).next().await, Err(Error::Forked(_))));
    });
}

#[test]
fn b883_a_watch_takes_no_new_account_from_another_nodes_branch() {
    let (public, private, shop) = (branch(1, 2), branch(900, 1), Wallet::dev(WALLETS + 1).address());
    private
        .core()
        .receive(private.transfer(1, 0, |it| (it.to, it.fee) = (shop, private.chain.fees().with_opening())));
    private.core().finalize();
    public.run(async {
        assert!(private.client.balances(&[shop], None).await.unwrap().find(shop).is_some());
        let nodes = Nodes::new(&[&public.url, &private.url], public.client.verifier()).unwrap();
        let mut watch = nodes.watch(&[shop, Wallet::dev(2).address()], Some(Height(2)));
        watch.next().await.unwrap();
        // Denied accounts are asked for again after five slots.
        tokio::time::sleep(5 * public.chain.slot_duration().max(Duration::from_secs(2))).await;
        public.core().receive(public.payment(2, 0));
        public.core().finalize();
        assert!(matches!(watch.next().await, Err(Error::Forked(_))));
    });
}

#[test]
fn deposits_end_at_a_fork_with_a_cursor_that_stops_a_later_feed_of_one_branch() {
    let (private, public, shop) = (branch(900, 3), branch(1, 3), Wallet::dev(WALLETS - 1).address());
    private.run(async {
        let deadline = Instant::now() + LONG;
        let nodes = Nodes::new(&[&private.url, &public.url], private.client.verifier()).unwrap();
        let mut deposits = nodes.deposits(shop, Cursor::genesis(&private.chain), &[]);
        let before = deposits.next(deadline).await.unwrap();
        let last = deposits.next(deadline).await.unwrap();
        assert_eq!((last.deposits, last.cursor.height), (vec![], before.cursor.height));
        assert!(matches!(deposits.next(deadline).await, Err(Error::Forked(_))));

        let afresh = |cursor| {
            let verifier = tessel_client::Verifier::new(private.client.chain().clone()).noting_forks_in(None);
            Nodes::new(&[&private.url], &verifier).unwrap().deposits(shop, cursor, &[])
        };
        assert_eq!(afresh(before.cursor).next(deadline).await.unwrap().deposits[0].amount, 900);
        // It may first add to what its cursor says of the fork.
        let mut later = afresh(last.cursor);
        let mut stopped = later.next(deadline).await;
        if let Ok(credits) = &stopped {
            assert_eq!((&credits.deposits[..], credits.cursor.height), (&[][..], Height(1)));
            stopped = later.next(deadline).await;
        }
        assert!(matches!(stopped, Err(Error::Forked(_) | Error::Diverged)), "{stopped:?}");
    });
}
