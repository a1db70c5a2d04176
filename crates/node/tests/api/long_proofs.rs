//! A receipt can carry any number of descendants, so it counts against the buffers like a block.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tessel_client::{Client, Verifier};
use tessel_protocol::fixture::Credulous;
use tessel_protocol::{Address, Chain, Cursor, Scheme, Share, Signature, SignedTransfer, Signers};
use tessel_protocol::{TransferId, WalletSignature};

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

/// Eight hours of real signatures take minutes to make, so this weighs a few descendants.
#[test]
fn known_b36_a_proof_through_eight_hours_without_finality_is_longer_than_clients_take() {
    const EIGHT_HOURS_OF_BLOCKS: usize = 28_800;
    const MAX_ANSWER_BYTES: usize = 32 << 20;
    let stage = Stage::new(1_200, Limits::default());
    paid_long_before(&stage, 3);
    let [longer, shorter] = [2, 5].map(|height| {
        let (status, answer) = stage.run(raw(&stage, &format!("/v1/blocks/{height}"), None));
        assert_eq!(status, 200, "{answer}");
        answer.len()
    });
    let each = longer.saturating_sub(shorter) / 3;
    println!("each descendant adds {each} bytes to a block's answer");
    assert!(
        each * EIGHT_HOURS_OF_BLOCKS > MAX_ANSWER_BYTES,
        "B36's long proofs are mended: make this an ordinary test, and take them out of the README's known issues"
    );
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

#[test]
fn known_b36_a_feed_checks_certificates_by_the_square_of_a_stretch_without_finality() {
    const BLOCKS: usize = 60;
    let (stage, checks) = (stage(), Arc::new(AtomicUsize::new(0)));
    paid_long_before(&stage, BLOCKS);
    let chain =
        Chain::with_scheme(stage.chain.genesis().clone(), Box::new(Counting(checks.clone()))).unwrap();
    let client = Client::new(&stage.url, Verifier::new(chain.into())).unwrap();
    stage.run(async {
        let mut feed = client.feed(Cursor::genesis(&stage.chain));
        for _ in 0..BLOCKS {
            feed.next().await.unwrap();
        }
    });
    let checks = checks.load(Relaxed);
    println!("{checks} certificates were checked for {BLOCKS} blocks");
    assert!(
        checks >= BLOCKS * BLOCKS / 2,
        "B36's slow feed is mended: make this an ordinary test, and take it out of the README's known issues"
    );
}
