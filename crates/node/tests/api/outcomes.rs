//! What a client hears of a transfer, whenever the block comes.

use futures_util::future::join_all;
use tessel_ledger::Refusal;
use tessel_protocol::{ChainId, Cursor, Slot};
use tessel_replica::Phase;

use crate::*;

#[test]
fn only_a_receipt_reads_as_success() {
    let stage = stage();
    let signed = stage.payment(0, 0);
    let (body, path) =
        (serde_json::to_vec(&signed).unwrap(), format!("/v1/transfers/{}", signed.transfer.id()));
    stage.run(async {
        assert_eq!(raw(&stage, &path, None).await.0, 404);
        assert_eq!(raw(&stage, "/v1/transfers?wait_ms=50", Some(body.clone())).await.0, 202);
        assert_eq!(raw(&stage, &path, None).await.0, 202);
        let batch = format!(r#"{{"transfers":[{}]}}"#, serde_json::to_string(&signed).unwrap());
        assert_eq!(raw(&stage, "/v1/transfers/batch?wait_ms=0", Some(batch.clone().into())).await.0, 207);

        stage.core().finalize();
        assert_eq!(raw(&stage, "/v1/transfers", Some(body)).await.0, 200);
        assert_eq!(raw(&stage, &path, None).await.0, 200);
        assert_eq!(raw(&stage, "/v1/transfers/batch", Some(batch.into())).await.0, 200);
    });
}

#[test]
fn each_bad_transfer_of_a_batch_gets_its_own_reason() {
    let stage = stage();
    let mut forged = stage.payment(0, 0);
    forged.signature.0[0] ^= 1;
    let batch = [
        forged,
        stage.payment(0, 0),
        stage.transfer(1, 0, |transfer| transfer.chain = ChainId([7; 32])),
        stage.transfer(2, 0, |transfer| transfer.amount = u64::MAX),
        stage.transfer(3, 0, |transfer| transfer.amount = u64::MAX / 2),
        stage.transfer(4, 0, |transfer| transfer.last_valid_slot = Slot(0)),
    ];
    let outcomes = stage.run(stage.client.submit_batch(&batch, NOW)).unwrap();
    let words: Vec<_> = outcomes.into_iter().map(|outcome| word(Ok(outcome))).collect();
    assert_eq!(
        words,
        ["bad_signature", "pending", "wrong_chain", "overflow", "insufficient_funds", "expired"]
    );
}

#[test]
fn a_block_that_overtakes_a_submission_still_yields_the_receipt() {
    let stage = stage();
    let signed = stage.payment(0, 0);
    stage.core().queue = Some(Vec::new());
    stage.run(async {
        let ticket = stage.client.pipeline().submit(signed);
        until(async || stage.core().queue.as_ref().is_some_and(|queue| !queue.is_empty())).await;
        {
            let mut core = stage.core();
            core.receive(signed);
            core.finalize();
            core.queue.take().unwrap().into_iter().for_each(|input| core.handle(input));
        }
        assert_eq!(word(ticket.settled().await), "finalized");
    });
}

#[test]
fn no_waiter_is_lost_while_blocks_race_with_repeats() {
    let stage = stage();
    let transfers: Vec<_> = (0..1_500).map(|i| stage.payment(i % 50, (i / 50).into())).collect();
    stage.run(async {
        let pipelines = [stage.client.pipeline(), stage.client.pipeline(), stage.client.pipeline()];
        let mut tickets = Vec::new();
        for (round, chunk) in transfers.chunks(50).enumerate() {
            let again = &transfers[50 * round.saturating_sub(1)..][..50];
            for (pipeline, transfers) in pipelines.iter().zip([chunk, chunk, again]) {
                tickets.extend(transfers.iter().map(|&signed| pipeline.submit(signed)));
            }
            tokio::time::sleep(Duration::from_millis(round as u64 % 7)).await;
            stage.core().finalize();
        }
        let blocks = until(async || {
            stage.core().finalize();
            false
        });
        let outcomes = join_all(tickets.into_iter().map(|ticket| ticket.settled()));
        let outcomes = tokio::select! { outcomes = outcomes => outcomes, () = blocks => unreachable!() };
        assert!(outcomes.into_iter().all(|outcome| word(outcome) == "finalized"));
        until_waiting(&stage, 0).await;
    });
}

#[test]
fn a_waiter_hears_that_its_transfer_expired_or_lost_its_nonce() {
    let stage = stage();
    let gapped = stage.transfer(0, 1, |transfer| transfer.last_valid_slot = Slot(2));
    let rivals = [stage.payment(1, 0), stage.transfer(1, 0, |transfer| transfer.amount = 6)];
    stage.run(async {
        let pipeline = stage.client.pipeline();
        let mut tickets = [gapped, rivals[0], rivals[1]].map(|signed| pipeline.submit(signed));
        assert_eq!(join_all(tickets.iter_mut().map(|ticket| ticket.accepted())).await, [true; 3]);
        let [expiring, first, second] = tickets;

        stage.core().finalize();
        let mut words = [word(first.settled().await), word(second.settled().await)];
        words.sort();
        assert_eq!(words, ["finalized", "nonce_used"]);
        assert_eq!(word(stage.client.submit(&gapped, NOW).await), "pending");

        stage.core().finalize();
        assert_eq!(word(expiring.settled().await), "expired");
        assert_eq!(stage.client.transfer(gapped.transfer.id(), NOW).await, Ok(Some(Outcome::Expired)));
    });
}

#[test]
fn one_can_wait_for_a_transfer_that_was_sent_elsewhere() {
    let stage = stage();
    let signed = stage.payment(0, 0);
    let (outcome, ()) = stage.run(async {
        tokio::join!(stage.client.transfer(signed.transfer.id(), LONG), async {
            until_waiting(&stage, 1).await;
            stage.core().receive(signed);
            stage.core().finalize();
        })
    });
    assert!(matches!(outcome, Ok(Some(Outcome::Finalized { .. }))));
}

/// B142.
#[test]
fn one_can_wait_for_a_transfer_that_was_given_back_and_then_sent_elsewhere() {
    let stage = stage();
    let signed = stage.payment(0, 0);
    let look_up =
        async |wait| word(stage.client.transfer(signed.transfer.id(), wait).await.map(Option::unwrap));
    stage.core().give_back(&signed, Refusal::Outbid { needed: 2 });
    stage.run(async {
        until(async || stage.client.transfer(signed.transfer.id(), NOW).await != Ok(None)).await;
        assert_eq!(look_up(NOW).await, "outbid");
        assert_eq!(look_up(Duration::from_millis(20)).await, "outbid");
        until_waiting(&stage, 0).await;
        let pay = async {
            until_waiting(&stage, 1).await;
            stage.core().receive(signed);
            stage.core().finalize();
            std::future::pending().await
        };
        assert_eq!(tokio::select! { word = look_up(LONG) => word, never = pay => never }, "finalized");
    });
}

/// B141. The API's only thread is held up while more blocks become final than its queue holds.
#[test]
fn an_api_that_falls_behind_the_core_still_knows_what_became_of_each_transfer() {
    let stage = Stage::new(4, Limits { threads: 1.try_into().unwrap(), ..Limits::default() });
    let (gapped, paid) = (stage.payment(0, 1), stage.payment(1, 1));
    let expiring = stage.transfer(2, 1, |transfer| transfer.last_valid_slot = Slot(2));
    stage.run(async {
        for signed in [gapped, paid, expiring] {
            assert_eq!(word(stage.client.submit(&signed, NOW).await), "pending");
        }
        let (release, released) = std::sync::mpsc::channel::<()>();
        let (hold, held) = std::sync::mpsc::channel();
        tokio::spawn(async move { (hold.send(()), released.recv()) });
        held.recv().unwrap();
        (0..100).for_each(|_| _ = stage.core().finalize());
        stage.core().receive(stage.payment(1, 0));
        stage.core().finalize();
        drop(release);

        // This is answered after all that came before it.
        assert_eq!(word(stage.client.submit(&stage.payment(3, 0), NOW).await), "pending");
        for (signed, expected) in [(gapped, "pending"), (paid, "finalized"), (expiring, "expired")] {
            let outcome = stage.client.transfer(signed.transfer.id(), NOW).await.transpose();
            assert_eq!(outcome.map(word).as_deref(), Some(expected));
        }
    });
}

#[test]
fn a_stream_sends_a_certificate_once_for_many_receipts() {
    let stage = stage();
    let mut lines: Vec<_> =
        (0..300).map(|nonce| serde_json::to_string(&stage.payment(0, nonce)).unwrap()).collect();
    lines.push("\nnot a transfer".into());
    let ((_, answer), ()) = stage.run(async {
        tokio::join!(raw(&stage, "/v1/transfers/stream", Some(lines.join("\n").into())), async {
            until(async || stage.core().pending() == 300).await;
            stage.core().finalize();
        })
    });
    let of_kind =
        |kind: &str| answer.lines().map(json).filter(|update| update["event"] == kind).collect::<Vec<_>>();
    let finalized = of_kind("finalized");
    assert_eq!(
        finalized.iter().map(|update| update["included"].as_array().unwrap().len()).sum::<usize>(),
        300
    );
    assert!(finalized.len() < 150, "{} certificates", finalized.len());
    let refused = of_kind("refused");
    assert_eq!((&refused[0]["line"], &refused[0]["problem"]["code"]), (&300.into(), &"malformed".into()));
}

#[test]
fn a_node_that_is_catching_up_gives_proofs_but_nothing_stale() {
    let stage = stage();
    let (paid, unpaid) = (stage.payment(0, 0), stage.payment(0, 1));
    stage.core().receive(paid);
    stage.core().finalize();
    stage.core().enter(Phase::CatchingUp);
    stage.run(async {
        let client = &stage.client;
        assert_eq!(word(client.submit(&unpaid, NOW).await), "catching_up");
        assert_eq!(word(client.pipeline().submit(unpaid).settled().await), "catching_up");
        assert_eq!(code(client.endpoint().account(paid.transfer.from).await), "catching_up");
        assert_eq!(code(client.account_proof(paid.transfer.from).await), "catching_up");
        assert_eq!(code(client.transfer(unpaid.transfer.id(), NOW).await), "catching_up");
        assert_eq!(code(client.failure(unpaid.transfer, None).await), "catching_up");
        assert_eq!(json(&raw(&stage, "/v1/feed?after=1", None).await.1)["code"], "catching_up");
        assert_eq!((raw(&stage, "/health", None).await.0, raw(&stage, "/ready", None).await.0), (200, 503));
        assert!(matches!(
            client.transfer(paid.transfer.id(), NOW).await,
            Ok(Some(Outcome::Finalized { .. }))
        ));
    });
}

#[test]
fn b711_a_node_that_is_left_with_no_seat_and_no_upstream_gives_its_transfers_back() {
    let stage = stage();
    let signed = stage.payment(0, 0);
    stage.run(async {
        let pipeline = stage.client.pipeline();
        let mut ticket = pipeline.submit(signed);
        assert!(ticket.accepted().await);
        stage.core().strand();
        until(async || stage.client.transfer(signed.transfer.id(), NOW).await.is_err()).await;
        assert_eq!(word(ticket.settled().await), "catching_up");
    });
}

#[test]
fn b173_a_transfer_that_was_accepted_stays_pending_though_a_repeat_is_refused_by_a_node_that_is_behind() {
    let stage = stage();
    let signed = stage.payment(0, 0);
    stage.run(async {
        let look_up = async || stage.client.transfer(signed.transfer.id(), NOW).await;
        assert_eq!(stage.client.submit(&signed, NOW).await, Ok(Outcome::Pending));
        stage.core().enter(Phase::CatchingUp);
        assert_eq!(word(stage.client.submit(&signed, NOW).await), "catching_up");
        assert_eq!(look_up().await, Ok(Some(Outcome::Pending)));
        stage.core().enter(Phase::Running);
        assert_eq!(look_up().await, Ok(Some(Outcome::Pending)));
        stage.core().finalize();
        until(async || matches!(look_up().await, Ok(Some(Outcome::Finalized { .. })))).await;
    });
}

#[test]
fn a_transfer_that_the_core_holds_while_it_catches_up_gets_its_receipt() {
    let stage = stage();
    let signed = stage.payment(0, 0);
    stage.core().enter(Phase::CatchingUp);
    stage.core().queue = Some(Vec::new());
    stage.run(async {
        let catch_up = async {
            until(async || stage.core().queue.as_ref().is_some_and(|queue| !queue.is_empty())).await;
            let mut core = stage.core();
            core.receive(signed);
            core.finalize();
            core.enter(Phase::Running);
            core.queue.take().unwrap().into_iter().for_each(|input| core.handle(input));
        };
        let (outcome, ()) = tokio::join!(stage.client.submit(&signed, Duration::from_secs(60)), catch_up);
        assert_eq!(word(outcome), "finalized");
    });
}

#[test]
fn a_node_that_is_behind_does_not_tell_a_follower_how_far_the_chain_is() {
    let stage = stage();
    let question = tessel_replica::Request::Status { nonce: 1 };
    let ask = || stage.run(raw(&stage, "/v1/sync", Some(tessel_protocol::encode(&question)))).0;
    for (phase, status) in [(Phase::Starting, 204), (Phase::CatchingUp, 204), (Phase::Running, 200)] {
        stage.core().enter(phase);
        assert_eq!(ask(), status);
    }
}

/// An orchestrator reboots the next machine as soon as this one is ready.
#[test]
fn b1345_a_validator_is_not_ready_until_it_votes_and_is_a_witness() {
    use tessel_signer::Assurance::{Risked, Sure, Unsure};
    let (stage, waiting) = (stage(), Phase::Waiting(tessel_replica::Wait::Rejoining));
    stage.core().finalize();
    let ready = |(phase, assurance)| {
        stage.core().enter(phase);
        stage.core().assure(assurance);
        stage.run(raw(&stage, "/ready", None)).0
    };
    let states =
        [(waiting, Sure), (Phase::Running, Unsure), (Phase::Running, Risked), (Phase::Running, Sure)];
    assert_eq!(states.map(ready), [503, 503, 503, 200]);
}

#[test]
fn the_status_and_the_metrics_name_the_worst_cause_of_slowness() {
    let stage = stage();
    let readings = serde_json::json!({"sync_ms": 150, "loss_percent": 6, "round_trip_ms": 900});
    stage.handle.publish_readings(serde_json::from_value(readings).unwrap());
    let [status, metrics] = ["/v1/status", "/metrics"].map(|path| stage.run(raw(&stage, path, None)).1);
    assert!(json(&status)["slow"]["advice"].as_str().unwrap().contains("150 ms to sync"));
    let named = metrics.lines().filter(|line| line.starts_with("tessel_slow{") && line.ends_with(" 1"));
    assert_eq!(Vec::from_iter(named), [r#"tessel_slow{cause="sync"} 1"#]);
    assert!(metrics.contains("tessel_sync_seconds 0.15\n") && !metrics.contains("tessel_vote_seconds"));
}

#[test]
fn a_node_that_stops_finalizing_is_not_ready() {
    let stage = stage();
    stage.core().finalize();
    assert_eq!(stage.run(raw(&stage, "/ready", None)).0, 200);
    stage.core().set_clock(stage.chain.start_of(Slot(7)));
    assert_eq!(json(&stage.run(raw(&stage, "/ready", None)).1)["code"], "not_finalizing");
}

/// B28. The stage's clock stands still, so every block looks new by it.
#[test]
fn a_node_that_stops_finalizing_is_not_ready_however_slow_its_clock() {
    let stage = stage();
    let wait = |ms| *stage.core().timer.lock().unwrap() += Duration::from_millis(ms);
    stage.core().finalize();
    wait(5 * stage.chain.slot_ms());
    assert_eq!(stage.run(raw(&stage, "/ready", None)).0, 200);
    wait(1);
    assert_eq!(json(&stage.run(raw(&stage, "/ready", None)).1)["code"], "not_finalizing");
}

/// B28. An upstream that doles out old blocks renews the timer with each.
#[test]
fn blocks_from_a_nodes_future_do_not_make_it_ready() {
    let stage = stage();
    (0..19).for_each(|_| _ = stage.core().finalize());
    replay_after(&stage, 5 * stage.chain.slot_ms() + 1);
    stage.core().set_clock(stage.chain.start_of(Slot(15)));
    assert_eq!(stage.run(raw(&stage, "/ready", None)).0, 200);
    stage.core().set_clock(stage.chain.start_of(Slot(14)));
    assert_eq!(json(&stage.run(raw(&stage, "/ready", None)).1)["code"], "not_finalizing");
}

/// After so long by the timer, a block comes that meets no challenge.
fn replay_after(stage: &Stage, ms: u64) {
    let mut core = stage.core();
    *core.timer.lock().unwrap() += Duration::from_millis(ms);
    core.is_replaying = true;
    core.finalize();
    core.is_replaying = false;
}

/// B28. The clock says that each block is new.
#[test]
fn old_blocks_in_step_with_a_slow_clock_do_not_make_a_node_ready() {
    let stage = stage();
    let ready = || stage.run(raw(&stage, "/ready", None)).0;
    stage.core().finalize();
    for (ms, status) in [(10 * stage.chain.slot_ms(), 200), (1, 503), (3_600_000, 503)] {
        replay_after(&stage, ms);
        assert_eq!(ready(), status);
    }
    stage.core().finalize();
    assert_eq!(ready(), 200);
}

#[test]
fn a_node_is_not_ready_before_the_genesis_nor_for_blocks_that_it_caught_up_on() {
    let stage = stage();
    let ready = || stage.run(raw(&stage, "/ready", None)).0;
    stage.core().set_clock(tessel_protocol::Time(0));
    assert_eq!(ready(), 503);
    stage.core().enter(Phase::CatchingUp);
    stage.core().finalize();
    stage.core().enter(Phase::Running);
    assert_eq!(ready(), 503);
    stage.core().finalize();
    assert_eq!(ready(), 200);
}

#[test]
fn a_halted_node_issues_no_receipt_and_says_why_everywhere() {
    let stage = stage();
    let (paid, pending) = (stage.payment(0, 0), stage.payment(0, 1));
    stage.core().receive(paid);
    stage.core().finalize();
    stage.run(async {
        let client = &stage.client;
        let (mut ticket, mut feed) =
            (client.pipeline().submit(pending), client.feed(Cursor::genesis(&stage.chain)));
        assert!(ticket.accepted().await);
        feed.next().await.unwrap();
        assert_eq!(client.evidence().await, Ok(None));

        stage.core().convict(0..3, 1..4);
        stage.core().finalize();
        assert_eq!(word(ticket.settled().await), "halted");
        assert_eq!(code(feed.next().await), "halted");
        assert_eq!(word(client.submit(&paid, NOW).await), "halted");
        assert_eq!(word(client.pipeline().submit(paid).settled().await), "halted");
        assert_eq!(code(client.failure(paid.transfer, None).await), "halted");
        let (id, from) = (paid.transfer.id(), paid.transfer.from);
        let reads = format!(
            "/v1/transfers/{id} /v1/accounts/{from} /v1/accounts/{from}/proof /v1/blocks/1 /v1/feed?after=0 \
             /v1/feed/stream?after=0 /health /ready"
        );
        for path in reads.split_whitespace() {
            let (status, body) = raw(&stage, path, None).await;
            assert_eq!((status, &json(&body)["code"]), (503, &"halted".into()), "{path}");
        }
        assert_eq!(client.endpoint().status().await.unwrap().phase, tessel_client::Phase::Halted);
        assert!(raw(&stage, "/metrics", None).await.1.contains("tessel_phase{phase=\"halted\"} 1"));
        assert!(client.evidence().await.unwrap().unwrap().proves_fork(&stage.chain));
    });
}

/// The replica's phase says so a sync earlier than its evidence does.
#[test]
fn a_block_that_is_reported_as_the_node_halts_yields_no_receipt() {
    let stage = stage();
    stage.run(async {
        let mut ticket = stage.client.pipeline().submit(stage.payment(0, 0));
        assert!(ticket.accepted().await);
        stage.core().finalize_as_it_halts();
        assert_eq!(word(ticket.settled().await), "halted");
    });
}

#[test]
fn a_client_pays_what_would_get_in_but_no_more_than_its_limit() {
    let stage = stage();
    let (client, payee) = (&stage.client, stage.payment(1, 0).transfer.from);
    stage.core().finalize();
    stage.run(async {
        assert_eq!(client.fee_within(payee, 50).await.unwrap(), stage.chain.fees().least);
        for (quoted, paid) in [(20, 20), (u64::MAX, 50)] {
            stage.core().quote(quoted);
            assert_eq!(client.fee_within(payee, 50).await.unwrap(), paid);
        }
    });
}

/// B132.
#[test]
fn evidence_is_served_from_the_first_answer_after_a_restart() {
    let before = stage();
    before.core().finalize();
    before.core().convict(0..3, 1..4);
    let stage = before.restarted_after_a_fork();
    stage.run(async {
        assert_eq!(stage.client.endpoint().status().await.unwrap().culprits, 2);
        assert!(stage.client.evidence().await.unwrap().unwrap().proves_fork(&stage.chain));
    });
}

/// B132.
#[test]
fn a_halted_node_does_not_deny_the_evidence_that_it_is_writing() {
    let stage = stage();
    stage.core().finalize_as_it_halts();
    stage.run(async {
        let (status, body) = raw(&stage, "/v1/evidence", None).await;
        assert_eq!((status, &json(&body)["code"]), (503, &"busy".into()));
        stage.core().convict(0..3, 1..4);
        assert!(stage.client.evidence().await.unwrap().unwrap().proves_fork(&stage.chain));
    });
}

/// The answer to a look-up during whose wait `meanwhile` happens. A wait that ends too soon is tried again, longer.
fn look_up_during(meanwhile: impl AsyncFn(&Stage)) -> (u16, Value) {
    let attempt = |wait_ms: u64| {
        let (stage, start) = (stage(), std::time::Instant::now());
        let path = format!("/v1/transfers/{}?wait_ms={wait_ms}", stage.payment(0, 0).transfer.id());
        let wait = Duration::from_millis(wait_ms);
        let change = async {
            until_waiting(&stage, 1).await;
            tokio::time::sleep(wait / 4).await;
            meanwhile(&stage).await;
            start.elapsed() < wait
        };
        let ((status, body), is_in_time) =
            stage.run(async { tokio::join!(raw(&stage, &path, None), tokio::time::timeout(wait, change)) });
        (is_in_time == Ok(true)).then(|| (status, json(&body)))
    };
    [1_000, 5_000, 25_000].into_iter().find_map(attempt).unwrap()
}

/// B131.
#[test]
fn a_look_up_tells_of_a_transfer_that_came_while_it_waited() {
    let (status, body) = look_up_during(async |stage| {
        assert_eq!(word(stage.client.submit(&stage.payment(0, 0), NOW).await), "pending");
    });
    assert_eq!((status, &body["status"]), (202, &"pending".into()));
}

/// B131.
#[test]
fn a_look_up_denies_nothing_if_the_node_fell_behind_while_it_waited() {
    let (status, body) = look_up_during(async |stage| stage.core().enter(Phase::CatchingUp));
    assert_eq!((status, &body["code"]), (503, &"catching_up".into()));
}
