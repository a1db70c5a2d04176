//! What a client hears of an order, whoever else has paid it.

use futures_util::future::join_all;
use tessel_protocol::{Choice, Genesis, Parameters, Receipt, Rules, Serial, SignedTransfer, Slot};
use tessel_protocol::{Transfer, Wallet, fixture};

use crate::*;

/// Wallet 0 takes orders, and wallet 1 is its spending key.
fn taking_orders() -> Stage {
    let genesis = fixture::genesis_with(4, Parameters { rules: Rules::V9, ..fixture::PARAMETERS });
    let stage = Stage::of(Genesis { name: "staged".into(), ..genesis }, Limits::default());
    let choice =
        Choice { takes_orders: true, requires_tags: false, spending_key: Some(Wallet::dev(1).address()) };
    let change = choice.transfer(stage.chain.id(), Wallet::dev(0).address(), 0, 900, Slot(1_000)).unwrap();
    pay(&stage, Wallet::dev(0).sign(change));
    stage
}

fn pay(stage: &Stage, signed: SignedTransfer) {
    stage.core().receive(signed);
    stage.core().finalize();
}

fn order(stage: &Stage, number: u64, edit: impl FnOnce(&mut Transfer)) -> SignedTransfer {
    stage.transfer(0, Serial::Order(number).nonce().unwrap(), edit)
}

async fn post(stage: &Stage, path: &str, body: &impl serde::Serialize) -> (u16, Value) {
    let (status, text) = raw(stage, path, Some(serde_json::to_vec(body).unwrap())).await;
    (status, json(&text))
}

async fn look_up(stage: &Stage, number: &str) -> (u16, Value) {
    let (status, text) =
        raw(stage, &format!("/v1/accounts/{}/orders/{number}", Wallet::dev(0).address()), None).await;
    (status, json(&text))
}

fn paid_in(stage: &Stage, answer: &Value) -> Transfer {
    let receipt: Receipt = serde_json::from_value(answer["receipt"].clone()).unwrap();
    receipt.verify(&stage.chain).unwrap();
    assert_eq!(answer["id"], receipt.transfer.id().to_string());
    receipt.transfer
}

#[test]
fn a_repeat_gets_the_first_receipt_and_other_terms_are_told_what_was_paid() {
    let stage = taking_orders();
    let first = order(&stage, 7, |_| {});
    pay(&stage, first);
    stage.core().finalize();
    let again = Wallet::dev(1).sign_for(Transfer { fee: 3, last_valid_slot: Slot(0), ..first.transfer });
    let others = [order(&stage, 7, |it| it.amount = 6), order(&stage, 7, |it| it.tag = Some(0))];
    stage.run(async {
        let (status, answer) = post(&stage, "/v1/transfers", &again).await;
        assert_eq!((status, paid_in(&stage, &answer)), (200, first.transfer));
        let asked = serde_json::json!({ "transfer": again.transfer });
        assert_eq!(post(&stage, "/v1/failures", &asked).await.1["code"], "paid");
        for other in others {
            let (status, answer) = post(&stage, "/v1/transfers", &other).await;
            assert_eq!((status, &answer["code"]), (409, &"nonce_used".into()));
            assert_eq!(answer["paid"], serde_json::json!(first.transfer));
            stage.client.failure(other.transfer, None).await.unwrap();
        }
    });
}

#[test]
fn those_who_wait_for_other_signings_of_an_order_hear_which_was_paid() {
    let stage = taking_orders();
    let best = order(&stage, 7, |it| it.fee = 9);
    let losers = [order(&stage, 7, |_| {}), order(&stage, 7, |it| it.amount = 6)];
    stage.run(async {
        let pipeline = stage.client.pipeline();
        let mut tickets = [best, losers[0], losers[1]].map(|signed| pipeline.submit(signed));
        assert_eq!(join_all(tickets.iter_mut().map(|ticket| ticket.accepted())).await, [true; 3]);
        let path = format!("/v1/transfers/{}?wait_ms=60000", losers[0].transfer.id());
        let finalize = async {
            until_waiting(&stage, 4).await;
            stage.core().finalize();
        };
        let ((status, by_id), ()) = tokio::join!(raw(&stage, &path, None), finalize);
        assert_eq!((status, &json(&by_id)["paid"]), (409, &serde_json::json!(best.transfer)));

        let heard = join_all(tickets.map(|ticket| ticket.settled())).await;
        let paid = heard.into_iter().map(|outcome| match outcome.unwrap() {
            Outcome::Finalized { receipt } => ("finalized", receipt.transfer),
            Outcome::Refused(problem) => ("refused", *problem.paid.unwrap()),
            other => panic!("{other:?}"),
        });
        assert_eq!(
            Vec::from_iter(paid),
            ["finalized", "finalized", "refused"].map(|word| (word, best.transfer))
        );
    });
}

#[test]
fn an_order_is_found_by_its_number_and_is_never_called_unpaid_once_its_block_is_pruned() {
    let stage = taking_orders();
    let [first, last] = [7, Serial::LAST_ORDER].map(|number| order(&stage, number, |_| {}));
    pay(&stage, first);
    stage.run(async {
        assert_eq!(paid_in(&stage, &look_up(&stage, "7").await.1), first.transfer);
        for (number, status) in [("8", 404), ("9223372036854775808", 400), ("-1", 400), ("07", 400)] {
            assert_eq!(look_up(&stage, number).await.0, status, "{number}");
        }
        let wage = format!("/v1/accounts/{}/orders/0", tessel_protocol::Address::MINT);
        assert_eq!(raw(&stage, &wage, None).await.0, 410, "only its block tells of a wage");
        pay(&stage, last);
        stage.core().prune();
        stage.core().finalize();
        assert_eq!(paid_in(&stage, &look_up(&stage, "9223372036854775807").await.1), last.transfer);
        assert_eq!(look_up(&stage, "7").await.1["code"], "history_unavailable");
        assert_eq!(
            word(stage.client.submit(&order(&stage, 7, |it| it.fee = 2), NOW).await),
            "history_unavailable"
        );
    });
}

#[test]
fn an_expired_signing_proves_nothing_of_its_order_but_an_expired_change_has_failed() {
    let stage = taking_orders();
    let late = order(&stage, 7, |it| it.last_valid_slot = Slot(0));
    let change = Choice::default().transfer(stage.chain.id(), late.transfer.from, 1, 1, Slot(0)).unwrap();
    stage.run(async {
        assert_eq!(word(stage.client.submit(&late, NOW).await), "expired");
        assert_eq!(code(stage.client.failure(late.transfer, None).await), "undecided");
        assert_eq!(word(stage.client.submit(&Wallet::dev(0).sign(change), NOW).await), "expired");
        stage.client.failure(change, None).await.unwrap();
    });
}

#[test]
fn b2238_a_look_up_waits_past_a_refusal_that_another_signer_may_overcome() {
    let stage = taking_orders();
    let by_owner = stage.payment(0, 1);
    let by_key = Wallet::dev(1).sign_for(by_owner.transfer);
    assert_eq!(word(stage.run(stage.client.submit(&by_key, NOW))), "pending");
    let change = Choice::default().transfer(stage.chain.id(), Wallet::dev(0).address(), 1, 900, Slot(1_000));
    pay(&stage, Wallet::dev(0).sign(change.unwrap()));
    let path = format!("/v1/transfers/{}", by_owner.transfer.id());
    stage.run(async {
        until(async || json(&raw(&stage, &path, None).await.1)["code"] == "not_spending_key").await;
        let pay_both = async {
            until_waiting(&stage, 1).await;
            [stage.payment(0, 0), by_owner].into_iter().for_each(|it| pay(&stage, it));
            std::future::pending().await
        };
        let path = format!("{path}?wait_ms=60000");
        let (status, _) =
            tokio::select! { answer = raw(&stage, &path, None) => answer, never = pay_both => never };
        assert_eq!(status, 200);
    });
}
