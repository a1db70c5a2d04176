//! Old receipts, the feed and the proofs, with a whole history and with a gap in it.

use tessel_protocol::{Beat, Cursor, FailureReason, Height, Round, SignedTransfer, Slot, Wallet};
use tessel_replica::{Message, OldBlock, Phase, Piece, Request, Source};

use crate::*;

/// Finalizes each transfer in a block of its own.
fn pay_each(stage: &Stage, transfers: impl IntoIterator<Item = SignedTransfer>) {
    for signed in transfers {
        stage.core().receive(signed);
        stage.core().finalize();
    }
}

#[test]
fn a_final_transfer_gets_its_receipt_again_even_after_it_would_have_expired() {
    let stage = stage();
    let old = stage.transfer(0, 0, |transfer| transfer.last_valid_slot = Slot(1));
    pay_each(&stage, [old, stage.payment(0, 1), stage.payment(0, 2), stage.payment(0, 3)]);
    assert_eq!(word(stage.run(stage.client.submit(&old, NOW))), "finalized");
    assert_eq!(code(stage.run(stage.client.failure(old.transfer, None))), "paid");
}

#[test]
fn a_gap_in_the_history_is_never_taken_for_a_failure() {
    let stage = stage();
    let old = stage.transfer(0, 0, |transfer| transfer.last_valid_slot = Slot(1));
    let rival = stage.transfer(0, 0, |transfer| transfer.amount = 6);
    let never_paid = stage.transfer(1, 0, |transfer| transfer.last_valid_slot = Slot(1));
    pay_each(&stage, [old, stage.payment(0, 1), stage.payment(0, 2), stage.payment(0, 3)]);
    stage.run(async {
        let client = &stage.client;
        assert_eq!(word(client.submit(&rival, NOW).await), "nonce_used");
        stage.core().prune();
        assert_eq!(word(client.submit(&old, NOW).await), "history_unavailable");
        assert_eq!(word(client.submit(&rival, NOW).await), "history_unavailable");
        assert_eq!(code(client.failure(old.transfer, None).await), "history_unavailable");
        assert_eq!(code(client.block(Height(2)).await), "history_unavailable");
        // An unused nonce proves absence from every block, held or not.
        assert_eq!(word(client.submit(&never_paid, NOW).await), "expired");
    });
}

#[test]
fn an_archive_is_busy_for_a_transfer_that_it_cannot_find_until_it_has_given_its_gap_up() {
    let (stage, transfers) = pruned();
    let (client, old) = (&stage.client, transfers[0]);
    for (first_expected, resent, sought) in [(1, "busy", "busy"), (4, "history_unavailable", "unknown")] {
        stage.core().expect_history_from(Height(first_expected));
        stage.run(async {
            assert_eq!(word(client.submit(&old, NOW).await), resent);
            assert_eq!(code(client.failure(old.transfer, None).await), resent);
            let found = client.transfer(old.transfer.id(), NOW).await;
            assert_eq!(if let Ok(None) = found { "unknown".into() } else { code(found) }, sought);
            assert_eq!(word(client.submit(&transfers[3], NOW).await), "finalized");
        });
    }
}

#[test]
fn so_is_one_that_finds_the_transfers_block_rotten_as_it_reads_it() {
    let stage = stage();
    let transfers = Vec::from_iter((0..4).map(|nonce| stage.payment(0, nonce)));
    pay_each(&stage, transfers.clone());
    stage.core().expect_history_from(Height(1));
    stage.core().rot_bodies();
    assert_eq!(word(stage.run(stage.client.submit(&transfers[0], NOW))), "busy");
}

#[test]
fn b475_a_transfer_whose_block_cannot_be_read_is_not_called_unknown() {
    for (first_expected, expected) in [(None, "busy"), (Some(1), "busy"), (Some(4), "history_unavailable")] {
        let stage = stage();
        let transfers = Vec::from_iter((0..4).map(|nonce| stage.payment(0, nonce)));
        pay_each(&stage, transfers.clone());
        first_expected.into_iter().for_each(|first| stage.core().expect_history_from(Height(first)));
        stage.core().rot_bodies();
        let look_up = |signed: SignedTransfer| stage.run(stage.client.transfer(signed.transfer.id(), NOW));
        // The first read meets the damage, and by the second the store has given the block up.
        assert_eq!([(); 2].map(|()| code(look_up(transfers[0]))), [expected; 2]);
        // B740: by the third it has written that down.
        stage.core().finalize();
        assert_eq!(code(look_up(transfers[0])), expected);
        assert_eq!(word(stage.run(stage.client.submit(&transfers[0], NOW))), expected);
        assert_eq!(look_up(stage.payment(1, 0)), Ok(None), "the index still covers the block");
    }
}

#[test]
fn b740_no_transfer_is_called_unknown_while_a_lost_block_is_not_in_the_index() {
    let stage = stage();
    stage.core().abandon_and_skip();
    stage.core().finalize();
    // As after a start, which has to read the newest blocks to index them.
    let (index, lost) = (stage.handle.store().index().unwrap(), Height(1)..Height(2));
    index.set_lost([lost].into());
    index.resume([Height(1)..Height(3)].into(), Box::new(|_| Ok(None)));
    let coming = stage.payment(0, 0);
    assert_eq!(code(stage.run(stage.client.transfer(coming.transfer.id(), NOW))), "busy");
    let path = format!("/v1/transfers/{}?wait_ms=25000", coming.transfer.id());
    let pay = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        pay_each(&stage, [coming]);
    };
    assert_eq!(stage.run(async { tokio::join!(raw(&stage, &path, None), pay) }).0.0, 200, "a wait goes on");
}

#[test]
fn b741_the_count_of_lacking_blocks_is_zero_only_at_a_node_that_is_whole() {
    let stage = stage();
    pay_each(&stage, (0..4).map(|nonce| stage.payment(0, nonce)));
    let lacks = |count| {
        stage.run(raw(&stage, "/metrics", None)).1.contains(&format!("\ntessel_lacking_blocks {count}\n"))
    };
    stage.core().enter(Phase::Starting);
    assert!(lacks(1));
    stage.core().enter(Phase::Running);
    assert!(lacks(0));
    stage.core().rot_bodies();
    [1, 2].into_iter().for_each(|height| assert!(stage.run(stage.client.block(Height(height))).is_err()));
    assert!(lacks(2));
}

#[test]
fn b742_a_node_that_catches_up_during_a_look_up_does_not_deny_the_transfer() {
    let stage = std::sync::Arc::new(stage());
    let (paid, held) = (stage.payment(0, 0), std::sync::Arc::downgrade(&stage));
    stage.core().finalize();
    stage.core().enter(Phase::CatchingUp);
    // The search has to read one block that is not indexed, and that takes until the node has caught up.
    let read = move |_| {
        let stage = held.upgrade().unwrap();
        pay_each(&stage, [paid]);
        stage.core().enter(Phase::Running);
        stage.handle.store().transfers(Height(1), &stage.handle.tip().state)
    };
    let heights = [Height(1)..Height(2), Height(9)..Height(10)];
    stage.handle.store().index().unwrap().resume(heights.into(), Box::new(read));
    let look_up = |()| stage.run(raw(&stage, &format!("/v1/transfers/{}", paid.transfer.id()), None)).0;
    assert_eq!([(); 2].map(look_up), [503, 200]);
}

/// Four blocks of a transfer each. The node has pruned three, of which its peers have the first two.
fn pruned() -> (Stage, Vec<SignedTransfer>) {
    let stage = stage();
    let transfers = Vec::from_iter((0..4).map(|nonce| stage.payment(0, nonce)));
    pay_each(&stage, transfers.clone());
    [1, 2].into_iter().for_each(|height| stage.core().share(Height(height)));
    stage.core().prune();
    (stage, transfers)
}

#[test]
fn a_pruned_block_comes_from_a_peer_for_a_block_a_feed_or_a_receipt_by_height() {
    let (stage, transfers) = pruned();
    let look_up = async |number: usize, query: &str| {
        let (status, text) =
            raw(&stage, &format!("/v1/transfers/{}{query}", transfers[number].transfer.id()), None).await;
        (status, json(&text))
    };
    stage.run(async {
        assert_eq!(look_up(1, "").await.0, 404);
        let (status, mut answer) = look_up(1, "?height=2").await;
        let receipt: tessel_protocol::Receipt = serde_json::from_value(answer["receipt"].take()).unwrap();
        assert!(
            status == 200
                && receipt.transfer == transfers[1].transfer
                && receipt.verify(&stage.chain).is_ok()
        );
        for (number, query, expected) in
            [(1, "?height=1", 404), (2, "?height=3", 410), (3, "?height=4", 200), (3, "?height=5", 404)]
        {
            assert_eq!(look_up(number, query).await.0, expected, "{query}");
        }
        assert_eq!(stage.client.block(Height(1)).await.unwrap().unwrap().transfers, [transfers[0].transfer]);
        let page: tessel_client::BlockPage = stage.client.endpoint().get("/v1/feed?after=0").await.unwrap();
        assert_eq!(page.blocks.len(), 2, "it ends where no peer has the next");
        assert_eq!(code(stage.client.block(Height(3)).await), "history_unavailable");
    });
}

/// The node has saved no state at a height that followers know of, as when it has come back by a later one.
#[test]
fn a_follower_that_has_no_state_to_take_gets_the_bodies_that_its_upstream_lacks() {
    let (stage, _) = pruned();
    let upstream = tessel_client::Upstream::new(&stage.url).unwrap();
    let answer = |height| {
        let header = stage.handle.store().final_header(Height(height)).unwrap().unwrap();
        let request = Request::Pieces { source: Source::Bodies, indices: vec![header.round.0] };
        let answer = stage.run(upstream.sync(tessel_protocol::encode(&request), 1 << 20)).unwrap().unwrap();
        let Message::Pieces(pieces) = borsh::from_slice(&answer).unwrap() else {
            panic!("it sends no piece")
        };
        match &pieces[..] {
            [Piece::Block(block)] => {
                block.header == header && block.body.as_ref().unwrap().len() == header.body.size()
            }
            [Piece::Pruned(_)] => false,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!([1, 2, 3, 4].map(answer), [true, true, false, true]);
}

#[test]
fn a_client_whose_block_is_slow_to_come_is_told_to_ask_again_and_starts_no_second_errand() {
    let (stage, _) = pruned();
    stage.core().queue = Some(Vec::new());
    assert_eq!([(); 2].map(|()| code(stage.run(stage.client.block(Height(1))))), ["busy"; 2]);
    let errands = stage.core().queue.replace(Vec::new()).unwrap();
    assert_eq!(errands.len(), 1);
    stage.core().queue = None;
    errands.into_iter().for_each(|errand| stage.core().handle(errand));
    stage.core().queue = Some(Vec::new());
    assert_eq!(code(stage.run(stage.client.block(Height(1)))), "ok");
}

#[test]
fn b254_a_stream_whose_block_is_slow_to_come_ends_and_says_why() {
    let (stage, _) = pruned();
    stage.core().queue = Some(Vec::new());
    let read = async {
        tokio::time::timeout(Duration::from_secs(60), raw(&stage, "/v1/feed/stream?after=0", None)).await
    };
    let (_, lines) = stage.run(read).expect("it ends");
    let last: serde_json::Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    assert_eq!((&last["event"], &last["problem"]["code"]), (&"closed".into(), &"busy".into()), "{lines}");
}

/// B8. A transfer has two entries in the index: one by its id, and one by its sender and nonce.
#[test]
fn a_paid_transfer_that_the_index_has_lost_is_not_said_to_have_failed() {
    for (lost, answer, proof) in [
        (0..1, "finalized", "paid"),
        (1..2, "finalized", "paid"),
        (0..2, "history_unavailable", "history_unavailable"),
    ] {
        let stage = stage();
        let paid = stage.payment(0, 0);
        pay_each(&stage, [paid]);
        fill(&stage, 8..4 * 20);
        stage.core().lose_entries(|entry| lost.contains(&entry));
        assert_eq!(word(stage.run(stage.client.submit(&paid, NOW))), answer);
        assert_eq!(code(stage.run(stage.client.failure(paid.transfer, None))), proof);
    }
}

/// B15.
#[test]
fn a_node_that_has_read_damage_says_so_and_is_neither_healthy_nor_ready() {
    for is_submitted in [false, true] {
        let stage = stage();
        let paid = stage.payment(0, 0);
        pay_each(&stage, [paid, stage.payment(0, 1)]);
        stage.core().spoil_bodies();
        let probe = |path| code(stage.run(stage.client.endpoint().get::<tessel_client::NodeStatus>(path)));
        assert_eq!(["/health", "/ready"].map(probe), ["ok"; 2]);
        let answer = match is_submitted {
            true => word(stage.run(stage.client.submit(&paid, NOW))),
            false => code(stage.run(stage.client.block(Height(1)))),
        };
        assert_eq!(answer, "internal");
        assert_eq!(["/health", "/ready", "/v1/status"].map(probe), ["internal", "internal", "ok"]);
    }
}

#[test]
fn b1073_a_node_is_healthy_and_ready_again_once_the_damage_that_it_read_is_mended() {
    let stage = stage();
    pay_each(&stage, [stage.payment(0, 0), stage.payment(0, 1)]);
    let store = stage.handle.store();
    let block = OldBlock::read(store, &stage.chain, Height(1), &stage.handle.tip().state).unwrap().unwrap();
    stage.core().spoil_bodies();
    let probe = |path| code(stage.run(stage.client.endpoint().get::<tessel_client::NodeStatus>(path)));
    assert_eq!(code(stage.run(stage.client.block(Height(1)))), "internal");
    assert_eq!(["/health", "/ready"].map(probe), ["internal"; 2]);
    let mut batch = tessel_store::Batch::default();
    batch.recover(block.header, block.body, block.transfers);
    store.write(batch).unwrap();
    assert_eq!(["/health", "/ready"].map(probe), ["ok"; 2]);
}

#[test]
fn b1073_a_node_is_healthy_and_ready_again_soon_after_a_read_that_only_failed() {
    let stage = stage();
    pay_each(&stage, [stage.payment(0, 0), stage.payment(0, 1)]);
    let (store, mut batch) = (stage.handle.store(), tessel_store::Batch::default());
    let old = OldBlock::read(store, &stage.chain, Height(2), &stage.handle.tip().state).unwrap().unwrap();
    let unfinalized = tessel_protocol::Header { round: old.header.round + 1, ..(*old.header).clone() };
    let source = Source::Shards { block: unfinalized.checkpoint(), body: unfinalized.body };
    batch.block(unfinalized.into(), old.body, old.transfers);
    store.write(batch).unwrap();
    stage.core().disk.set_hook(|_, _| Err(std::io::Error::from_raw_os_error(5)));
    let request = Request::Pieces { source, indices: vec![0] };
    let upstream = tessel_client::Upstream::new(&stage.url).unwrap();
    assert!(stage.run(upstream.sync(tessel_protocol::encode(&request), 1 << 20)).is_err());
    let timer = stage.core().timer.clone();
    for (seconds, expected) in [(14, "internal"), (2, "ok")] {
        *timer.lock().unwrap() += std::time::Duration::from_secs(seconds);
        let health = stage.run(stage.client.endpoint().get::<tessel_client::NodeStatus>("/health"));
        assert_eq!(code(health), expected);
    }
}

#[test]
fn b186_a_node_is_unhealthy_while_a_write_is_overdue() {
    let stage = stage();
    let health = || code(stage.run(stage.client.endpoint().get::<tessel_client::NodeStatus>("/health")));
    let timer = stage.core().timer.clone();
    *stage.writing_since.lock() = Some(*timer.lock().unwrap());
    for (seconds, expected) in [(59, "ok"), (2, "write_overdue")] {
        *timer.lock().unwrap() += std::time::Duration::from_secs(seconds);
        assert_eq!(health(), expected);
    }
    *stage.writing_since.lock() = None;
    assert_eq!(health(), "ok");
}

#[test]
fn failures_are_proved_only_once_they_are_certain() {
    let stage = stage();
    let expiring = stage.transfer(1, 0, |transfer| transfer.last_valid_slot = Slot(2)).transfer;
    let (winner, loser) =
        (stage.payment(0, 0), stage.transfer(0, 0, |transfer| transfer.amount = 6).transfer);
    stage.run(async {
        let client = &stage.client;
        assert_eq!(code(client.failure(loser, None).await), "undecided");
        pay_each(&stage, [winner]);
        assert_eq!(code(client.failure(expiring, None).await), "undecided");
        assert!(matches!(client.failure(loser, None).await.unwrap().reason, FailureReason::Replaced { .. }));

        pay_each(&stage, (1..20).map(|nonce| stage.payment(0, nonce)));
        assert!(matches!(
            client.failure(expiring, None).await.unwrap().reason,
            FailureReason::Expired { .. }
        ));
        for named in [None, Some(stage.payment(0, 1).transfer.id()), Some(winner.transfer.id())] {
            let reason = client.failure(loser, named).await.unwrap().reason;
            assert!(matches!(reason, FailureReason::Replaced { rival } if rival.transfer == winner.transfer));
        }
    });
}

/// Finalizes a block in each of these beats, whose rounds have the same numbers.
fn fill(stage: &Stage, beats: impl IntoIterator<Item = u32>) {
    for beat in beats {
        stage.core().finalize_in(Round(beat), Beat(beat), stage::TIMES);
    }
}

#[test]
fn a_transfer_has_expired_only_once_the_last_beat_of_its_slot_is_final() {
    let stage = stage();
    let stuck = stage.transfer(0, 1, |transfer| transfer.last_valid_slot = Slot(1));
    fill(&stage, 4..7);
    assert_eq!(word(stage.run(stage.client.submit(&stuck, NOW))), "pending");
    assert_eq!(code(stage.run(stage.client.failure(stuck.transfer, None))), "undecided");
    fill(&stage, [7]);
    assert_eq!(word(stage.run(stage.client.submit(&stuck, NOW))), "expired");
    assert_eq!(code(stage.run(stage.client.failure(stuck.transfer, None))), "ok");
}

#[test]
fn b95_a_rival_that_is_not_named_is_found_however_old_it_is() {
    let stage = stage();
    let loser = stage.transfer(0, 0, |transfer| transfer.amount = 6);
    stage.core().receive(stage.payment(0, 0));
    fill(&stage, 4..4 * 17);
    assert_eq!(code(stage.run(stage.client.failure(loser.transfer, None))), "ok");
    fill(&stage, [4 * 17]);
    assert_eq!(word(stage.run(stage.client.submit(&loser, NOW))), "nonce_used");
    assert_eq!(code(stage.run(stage.client.failure(loser.transfer, None))), "ok");
}

#[test]
fn naming_a_rival_changes_nothing_and_one_that_the_index_lacks_is_not_guessed() {
    let answers = [0, 1, 2, 3].map(|lost| {
        let stage = stage();
        let (winner, loser) = (stage.payment(0, 0), stage.transfer(0, 0, |it| it.amount = 6).transfer);
        let bystander = stage.payment(0, 1);
        pay_each(&stage, [winner, bystander]);
        fill(&stage, 12..4 * 20);
        stage.core().lose_entries(|entry| entry == lost);
        let names = [None, Some(bystander.transfer.id()), Some(winner.transfer.id())];
        names.map(|named| code(stage.run(stage.client.failure(loser, named))))
    });
    let count = |code| answers.iter().filter(|&codes| codes == &[code; 3]).count();
    assert_eq!((count("history_unavailable"), count("ok")), (1, 3), "{answers:?}");
}

#[test]
fn balances_come_with_proofs() {
    let stage = stage();
    let (sender, stranger) = (Wallet::dev(0).address(), Wallet::dev(stage::WALLETS).address());
    pay_each(&stage, [stage.payment(0, 0)]);
    stage.run(async {
        let account = stage.client.account_proof(sender).await.unwrap().unwrap().account;
        assert_eq!((account.balance, account.nonce), (tessel_node::devnet::FIRST_BALANCE - 6, 1));
        assert_eq!(stage.client.endpoint().account(sender).await.unwrap().account, account);
        assert_eq!(stage.client.account_proof(stranger).await, Ok(None));
        assert_eq!(stage.client.endpoint().account(stranger).await.unwrap().account.balance, 0);
    });
}

#[test]
fn the_feed_resumes_with_no_gap_or_repeat() {
    let stage = stage();
    let transfers: Vec<_> = (0..6).map(|nonce| stage.payment(0, nonce)).collect();
    pay_each(&stage, transfers[..4].to_vec());
    stage.run(async {
        let (mut feed, mut seen) = (stage.client.feed(Cursor::genesis(&stage.chain)), Vec::new());
        for _ in 0..2 {
            seen.extend(crate::next_of(&mut feed).await.unwrap().transfers);
        }
        let mut feed = stage.client.feed(feed.cursor());
        for step in 0..4 {
            if step == 2 {
                pay_each(&stage, transfers[4..].to_vec());
            }
            seen.extend(crate::next_of(&mut feed).await.unwrap().transfers);
        }
        assert_eq!(seen, transfers.iter().map(|signed| signed.transfer).collect::<Vec<_>>());
    });
}

#[test]
fn pages_of_the_feed_follow_their_cursor_and_wait_at_the_tip() {
    let stage = stage();
    pay_each(&stage, (0..5).map(|nonce| stage.payment(0, nonce)));
    let heights = async |query: &str| {
        let page: tessel_client::BlockPage =
            stage.client.endpoint().get(&format!("/v1/feed?{query}")).await.unwrap();
        page.blocks.iter().map(|block| block.finality.header.height.0).collect::<Vec<_>>()
    };
    stage.run(async {
        assert_eq!(heights("after=0&limit=2").await, [1, 2]);
        assert_eq!(heights("after=2").await, [3, 4, 5]);
        assert_eq!(heights("after=5").await, [0; 0]);
        assert_eq!(heights("after=4294967295").await, [0; 0]);
        let block = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            stage.core().finalize();
        };
        assert_eq!(tokio::join!(heights("after=5&wait_ms=25000"), block).0, [6]);
    });
}

#[test]
fn an_abandoned_block_behind_a_snapshot_does_not_hide_a_later_receipt() {
    let stage = stage();
    let paid = stage.payment(0, 0);
    stage.core().receive(paid);
    stage.core().abandon_and_skip();
    stage.core().finalize();
    assert_eq!(word(stage.run(stage.client.submit(&paid, NOW))), "finalized");
    assert_eq!(stage.run(raw(&stage, &format!("/v1/transfers/{}", paid.transfer.id()), None)).0, 200);
}

#[test]
fn a_status_is_never_older_than_a_tip_that_was_seen_before_it() {
    let stage = Stage::new(1, Limits::default());
    std::thread::scope(|scope| {
        let core = scope.spawn(|| {
            for _ in 0..100 {
                stage.core().abandon_and_skip();
                stage.core().finalize();
            }
        });
        while !core.is_finished() {
            let (tip, status) = (stage.handle.tip(), stage.handle.status());
            assert!(
                status.height >= tip.height && stage.chain.slot_closed_by(status.final_beat) >= tip.closed,
                "{status:?}"
            );
        }
    });
    stage.core().abandon_and_skip();
    assert_eq!(stage.run(stage.client.endpoint().status()).unwrap().height, Height(201));
}

#[test]
fn a_followers_poll_waits_for_news_and_brings_no_large_body() {
    let stage = stage();
    for payments in [0..1, 1..100] {
        payments.for_each(|nonce| stage.core().receive(stage.payment(0, nonce)));
        stage.core().finalize();
    }
    let upstream = tessel_client::Upstream::new(&stage.url).unwrap();
    let bodies = |request: Request| {
        let answer = stage.run(upstream.sync(tessel_protocol::encode(&request), 1 << 20)).unwrap().unwrap();
        let Message::Pieces(pieces) = borsh::from_slice(&answer).unwrap() else {
            panic!("it sends no piece")
        };
        let has_body =
            |piece| if let Piece::Block(block) = piece { Some(block.body.is_some()) } else { None };
        Vec::from_iter(pieces.into_iter().filter_map(has_body))
    };
    let (first, last) = (tessel_protocol::Round(0), stage.handle.status().finalized.round);
    assert_eq!(bodies(Request::Poll { after: first, bodies_after: Some(first) }), [true, false]);
    assert_eq!(bodies(Request::Pieces { source: Source::Bodies, indices: vec![last.0] }), [true]);

    let asked = std::time::Instant::now();
    assert!(bodies(Request::Poll { after: last, bodies_after: Some(last) }).is_empty());
    assert!(asked.elapsed() >= stage.chain.slot_duration() / 4);
}
