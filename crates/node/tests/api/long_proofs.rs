//! A receipt can carry any number of descendants, so it counts against the buffers like a block.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tessel_client::{Client, MAX_BATCH_TRANSFERS, Verifier};
use tessel_protocol::fixture::Credulous;
use tessel_protocol::{Address, Chain, Cursor, Scheme, Share, Signature, SignedTransfer, Signers};
use tessel_protocol::{Receipt, TransferId, WalletSignature};

use crate::*;

/// Two transfers in neighbouring blocks, which are final only through a block that is much later.
fn paid_long_before(stage: &Stage, blocks: usize) -> [SignedTransfer; 2] {
    let (paid, mut core) = ([stage.payment(0, 0), stage.payment(1, 0)], stage.core());
    for signed in paid {
        core.receive(signed);
        core.add_uncertified();
    }
    (0..blocks).for_each(|_| core.add_uncertified());
    core.finalize();
    paid
}

fn stream(stage: &Stage, transfers: impl Iterator<Item = SignedTransfer>) -> Vec<Value> {
    let lines: String = transfers.map(|signed| serde_json::to_string(&signed).unwrap() + "\n").collect();
    stage.run(raw(stage, "/v1/transfers/stream", Some(lines.into()))).1.lines().map(json).collect()
}

#[test]
fn a_stream_that_alternates_between_blocks_gets_each_receipt_under_its_own_block() {
    let stage = stage();
    let paid = paid_long_before(&stage, 20);
    let mut lines = Vec::new();
    for update in stream(&stage, paid.into_iter().cycle().take(100)) {
        for inclusion in update["included"].as_array().into_iter().flatten() {
            let line = inclusion["line"].as_u64().unwrap();
            assert_eq!(update["finality"]["header"]["height"], line % 2 + 1);
            lines.push(line);
        }
    }
    lines.sort_unstable();
    assert_eq!(lines, Vec::from_iter(0..100));
}

#[test]
fn known_b267_a_batch_repeats_a_long_proof_in_every_receipt() {
    let stage = stage();
    let [signed, _] = paid_long_before(&stage, 40);
    let [one, ten] = [1, 10].map(|count| {
        let batch = serde_json::json!({ "transfers": vec![signed; count] }).to_string();
        stage.run(raw(&stage, "/v1/transfers/batch", Some(batch.into()))).1.len()
    });
    assert!(one > 20_000 && ten > 9 * one, "B267 seems to be mended: {one} and {ten} bytes");
}

#[test]
fn no_route_writes_a_proof_that_the_buffers_have_no_room_for() {
    let stage = Stage::new(4, Limits { buffer_megabytes: 1, ..Limits::default() });
    let [signed, _] = paid_long_before(&stage, 1_100);
    let rival = stage.transfer(0, 0, |transfer| transfer.amount += 1).transfer;
    let post = |value: Value| Some(value.to_string().into_bytes());
    let requests = [
        ("/v1/transfers", post(serde_json::json!(signed))),
        ("/v1/transfers/batch", post(serde_json::json!({ "transfers": [signed] }))),
        ("/v1/failures", post(serde_json::json!({ "transfer": rival, "rival": signed.transfer.id() }))),
        (&format!("/v1/transfers/{}", signed.transfer.id()), None),
    ];
    for (path, body) in requests {
        let (status, answer) = stage.run(raw(&stage, path, body));
        assert!(answer.contains("its buffers are full"), "{path}: {status}, {} bytes", answer.len());
    }
    let updates = stream(&stage, [signed].into_iter());
    assert_eq!(updates.last().unwrap()["problem"]["code"], "busy");
}

#[test]
fn a_pipeline_holds_one_copy_of_a_proof_for_all_of_a_blocks_receipts() {
    let stage = stage();
    stage.run(async {
        let pipeline = stage.client.pipeline();
        let mut tickets = [0, 1].map(|from| pipeline.submit(stage.payment(from, 0)));
        for ticket in &mut tickets {
            assert!(ticket.accepted().await);
        }
        stage.core().finalize();
        let mut proofs = Vec::new();
        for ticket in tickets {
            let Ok(Outcome::Finalized { receipt }) = ticket.settled().await else { panic!("no receipt") };
            proofs.push(receipt.finality);
        }
        assert!(Arc::ptr_eq(&proofs[0], &proofs[1]));
    });
}

/// `STRETCH=28800` makes this eight hours, which takes minutes.
#[test]
fn b36_no_answer_grows_with_a_stretch_without_finality_and_a_client_fetches_and_checks_it_once() {
    let blocks = std::env::var("STRETCH").map_or(2_060, |it| it.parse().unwrap());
    let checks = Arc::new(AtomicUsize::new(0));
    let limits = Limits { points_per_second: 1_000_000_000.try_into().unwrap(), ..Limits::default() };
    let stage = Stage::new(4, limits);
    let paid = paid_long_before(&stage, blocks);
    let rival = stage.transfer(0, 0, |transfer| transfer.amount += 1).transfer;
    let chain =
        Chain::with_scheme(stage.chain.genesis().clone(), Box::new(Counting(checks.clone()))).unwrap();
    let client = Client::new(&stage.url, Verifier::new(chain.into())).unwrap();
    stage.run(async {
        let id = paid[0].transfer.id();
        for path in ["/v1/blocks/1", &format!("/v1/transfers/{id}"), &format!("/v1/headers/{blocks}?after=0")]
        {
            let (status, answer) = raw(&stage, path, None).await;
            assert!(status == 200 && answer.len() < 320_000, "{path}: {status}, {} bytes", answer.len());
        }
        let mut outcomes = client.submit_batch(&paid, LONG).await.unwrap();
        outcomes.push(client.transfer(id, NOW).await.unwrap().unwrap());
        outcomes.push(client.pipeline().submit(paid[1]).settled().await.unwrap());
        for outcome in outcomes {
            let Outcome::Finalized { receipt } = outcome else { panic!("no receipt: {outcome:?}") };
            let saved: Receipt = serde_json::from_str(&serde_json::to_string(&receipt).unwrap()).unwrap();
            assert_eq!(saved.verify(&stage.chain), Ok(()));
        }
        client.failure(rival, Some(id)).await.unwrap().verify(&stage.chain).unwrap();

        let mut feed = client.feed(Cursor::genesis(&stage.chain));
        let first = feed.next().await.unwrap();
        for _ in 0..blocks + 2 {
            let later = feed.next().await.unwrap().finality;
            let is_shared = std::ptr::eq(later.last(), first.finality.last());
            assert!(is_shared || later.descendants.len() <= 8, "block {} has a copy", later.header.height);
        }
        let metrics = raw(&stage, "/metrics", None).await.1;
        let pages = metrics.lines().find(|line| line.contains("/v1/headers")).unwrap();
        assert!(pages.ends_with(&format!(" {}", 1 + (blocks + 2).div_ceil(256))), "{pages}");
    });
    let checks = checks.load(Relaxed);
    assert!(checks < 4 * blocks, "{checks} certificates were checked for {blocks} blocks");
}

#[test]
fn a_client_takes_a_full_batch_of_the_longest_proofs_that_it_is_sent_whole() {
    let stage = stage();
    // The first block's header has no certificate, and so is smaller.
    let [_, signed] = paid_long_before(&stage, 7);
    let outcomes = stage.run(stage.client.submit_batch(&vec![signed; MAX_BATCH_TRANSFERS], LONG)).unwrap();
    let Outcome::Finalized { receipt } = &outcomes[0] else { panic!("no receipt") };
    assert_eq!(receipt.finality.descendants.len(), 8);
}

#[test]
fn a_client_fetches_no_more_descendants_than_it_was_told_to_hold() {
    let stage = stage();
    let [signed, _] = paid_long_before(&stage, 20);
    let receipt = |most| {
        let client = Client::new(&stage.url, Verifier::new(Arc::clone(&stage.chain)).holding(most)).unwrap();
        stage.run(client.transfer(signed.transfer.id(), NOW)).map(drop)
    };
    assert_eq!([receipt(21), receipt(22)], [Err(Error::TooManyDescendants(22)), Ok(())]);
}

/// Believes every certificate, and counts them.
struct Counting(Arc<AtomicUsize>);

impl Scheme for Counting {
    fn aggregate(&self, shares: &[&Share]) -> Option<Signature> {
        Credulous.aggregate(shares)
    }

    fn verify(&self, _: &Signers, _: &[u8], _: &Signature) -> bool {
        self.0.fetch_add(1, Relaxed);
        true
    }

    fn verify_transfers(&self, batch: &[(Address, TransferId, WalletSignature)]) -> bool {
        Credulous.verify_transfers(batch)
    }
}
