//! An account's transfers: whole from a node that has them, refused by one that does not, and missed if one is left out.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Instant;

use axum::http::{StatusCode, Uri};
use tessel_client::{Client, EntryPage, Nodes, Period, Problem, READY_WITHIN_SLOTS, Statement, Utc};
use tessel_protocol::{Address, Height, Transfer, Wallet};

use crate::liars::serve;
use crate::*;

/// It has no account until block 3.
const SHOP: u32 = 500;
const BLOCKS: u32 = 30;

fn address(wallet: u32) -> Address {
    Wallet::dev(wallet).address()
}

/// From block 3 on the shop is paid twice among many strangers, and from block 4 on it pays a stranger and itself.
fn trade(stage: &Stage, heights: std::ops::RangeInclusive<u32>) {
    for height in heights {
        for payer in 0..80 {
            let to = address(if height >= 3 && [5, 70].contains(&payer) { SHOP } else { 99 });
            let amount = 100 + u64::from(height + payer);
            stage.core().receive(
                stage.transfer(payer, u64::from(height) - 1, |it| {
                    (it.to, it.amount, it.fee) = (to, amount, 50)
                }),
            );
        }
        for (nonce, to) in (2 * u64::from(height.saturating_sub(4))..).zip([98, SHOP]).filter(|_| height >= 4)
        {
            stage
                .core()
                .receive(stage.transfer(SHOP, nonce, |it| (it.to, it.tag) = (address(to), Some(nonce))));
        }
        stage.core().finalize();
        stage.handle.store().tend_statements(Height(height), stage.handle.tip().state.clone()).unwrap();
    }
}

fn traded() -> Stage {
    let stage = stage();
    stage.handle.store().keep_statements(&stage.chain, 1_000).unwrap();
    trade(&stage, 1..=BLOCKS);
    stage
}

/// By the whole blocks.
async fn expected(stage: &Stage, wallet: u32, from: u32, to: u32) -> Vec<Transfer> {
    let mut all = Vec::new();
    for height in from..=to {
        all.extend(stage.client.block(Height(height)).await.unwrap().unwrap().transfers);
    }
    all.into_iter().filter(|it| [it.from, it.to].contains(&address(wallet))).collect()
}

fn listed(statement: &Statement) -> Vec<Transfer> {
    statement.postings.iter().map(|it| it.receipt.transfer).collect()
}

fn heights(from: u32, to: u32) -> Period {
    Period { from: Some(Height(from)), to: Some(Height(to)), ..Period::default() }
}

#[test]
fn a_statement_has_exactly_the_transfers_of_its_heights_or_its_dates() {
    let stage = traded();
    stage.run(async {
        for (wallet, from, to) in [
            (SHOP, 1, BLOCKS),
            (SHOP, 1, 2),
            (SHOP, 3, 3),
            (SHOP, 9, 21),
            (5, 1, 8),
            (99, 1, BLOCKS),
            (777, 1, 9),
        ] {
            let statement = stage.client.statement(address(wallet), heights(from, to)).await.unwrap();
            assert_eq!(listed(&statement), expected(&stage, wallet, from, to).await);
            assert_eq!([statement.opening.height.0, statement.closing.height.0], [from - 1, to]);
        }
        let all = stage.client.statement(address(SHOP), Period::default()).await.unwrap();
        assert_eq!(all.postings.len(), 110);
        all.postings[0].receipt.verify(&stage.chain).unwrap();
        let time = |height| {
            all.postings.iter().find(|it| it.receipt.finality.header.height.0 == height).unwrap().time
        };
        for (later, from, to) in [(0, 9, 19), (1, 10, 20)] {
            let (since, before) = (Utc(time(9) + later), Utc(time(20) + later));
            let period = Period { since: Some(since), before: Some(before), ..Period::default() };
            let wanted = expected(&stage, SHOP, from, to).await;
            assert_eq!(listed(&stage.client.statement(address(SHOP), period).await.unwrap()), wanted);
            let path = format!("/v1/accounts/{}/transfers.csv?since={since}&before={before}", address(SHOP));
            assert_eq!(
                ids_in(&raw(&stage, &path, None).await.1),
                Vec::from_iter(wanted.iter().map(|it| it.id().to_string()))
            );
        }
        let long = raw(&stage, &format!("/v1/accounts/{}/transfers.csv", address(99)), None).await.1;
        assert_eq!(ids_in(&long).len(), expected(&stage, 99, 1, BLOCKS).await.len());
        assert_eq!(code(stage.client.statement(address(SHOP), heights(1, BLOCKS + 1)).await), "not_found");
    });
}

fn ids_in(csv: &str) -> Vec<&str> {
    csv.lines().skip(1).map(|row| row.split(',').nth(2).unwrap()).collect()
}

#[test]
fn pages_of_any_size_join_up_from_either_end() {
    let stage = traded();
    stage.run(async {
        let mut wanted = expected(&stage, SHOP, 2, 12).await;
        for order in ["oldest", "newest"] {
            for limit in [1, 3, 4, 1_000] {
                let (mut found, mut cursor) = (Vec::new(), Some(String::new()));
                while let Some(at) = cursor {
                    let path = format!(
                        "/v1/accounts/{}/transfers?from=2&to=12&order={order}&limit={limit}{at}",
                        address(SHOP)
                    );
                    let page: EntryPage = stage.client.endpoint().get(&path).await.unwrap();
                    let entries =
                        Vec::from_iter(page.blocks.iter().flat_map(|it| &it.entries).map(|it| it.transfer));
                    assert!(entries.len() <= limit);
                    found.extend(entries);
                    cursor = page.next.map(|next| format!("&cursor={next}"));
                }
                assert_eq!(found, wanted, "{order}, {limit}");
            }
            wanted.reverse();
        }
    });
}

#[test]
fn b1114_a_node_does_not_go_on_from_a_cursor_that_it_has_not_reached() {
    let stage = traded();
    stage.run(async {
        for order in ["oldest", "newest"] {
            let page = async |height: u32, end: &str| {
                let query = format!("order={order}&cursor={height}-0{end}");
                stage
                    .client
                    .endpoint()
                    .get::<EntryPage>(&format!("/v1/accounts/{}/transfers?{query}", address(SHOP)))
                    .await
            };
            assert_eq!(code(page(BLOCKS + 1, "").await), "not_found");
            page(BLOCKS, "").await.unwrap();
            page(BLOCKS + 1, &format!("&to={BLOCKS}")).await.unwrap();
        }
    });
}

#[test]
fn a_node_that_lacks_blocks_or_statements_says_so() {
    let stage = traded();
    stage.core().prune();
    stage.core().receive(stage.transfer(90, 0, |it| (it.to, it.fee) = (address(600), 50)));
    trade(&stage, 31..=32);
    stage.run(async {
        let first = stage.handle.store().history_start().unwrap().0;
        assert_eq!(
            code(stage.client.statement(address(SHOP), heights(first - 1, 32)).await),
            "history_unavailable"
        );
        for route in ["transfers", "transfers?order=newest&limit=1", "transfers.csv"] {
            let (status, text) = raw(&stage, &format!("/v1/accounts/{}/{route}", address(SHOP)), None).await;
            assert!(status == 410 && text.contains(&format!("before height {first};")), "{text}");
        }
        let held = stage.client.statement(address(SHOP), heights(first, 32)).await.unwrap();
        assert_eq!(listed(&held), expected(&stage, SHOP, first, 32).await);
        // No block that it lacks can name an account that was opened later.
        assert_eq!(stage.client.statement(address(600), Period::default()).await.unwrap().postings.len(), 1);
    });

    let validator = crate::stage();
    validator.core().finalize();
    validator.run(async {
        assert_eq!(code(validator.client.statement(address(5), Period::default()).await), "no_statements");
        assert!(validator.client.balances(&[address(5)], None).await.unwrap().find(address(5)).is_some());
    });
}

/// The URL of a node that passes on the stage's answers, with each line of them edited.
async fn liar(stage: &Stage, edit: impl Fn(&str, &mut Value) + Send + Sync + 'static) -> String {
    let (url, edit) = (stage.url.clone(), Arc::new(edit));
    let relay = async move |uri: Uri| {
        let end = if uri.path().contains("feed") { "&wait_ms=0" } else { "" };
        let answer = tessel_client::http_client()
            .build()
            .unwrap()
            .get(format!("{url}{uri}{end}"))
            .send()
            .await
            .unwrap();
        let mut lines = Vec::from_iter(answer.text().await.unwrap().lines().map(json));
        lines.iter_mut().for_each(|line| edit(&uri.to_string(), line));
        let is_absent = lines.first().is_some_and(|it| it["code"] == "not_found");
        let status = if is_absent { StatusCode::NOT_FOUND } else { StatusCode::OK };
        (status, String::from_iter(lines.iter().map(|line| format!("{line}\n"))))
    };
    serve(axum::Router::new().fallback(relay)).await
}

/// Edits the entries of one block, in a page or in a feed.
fn edit_entries(answer: &mut Value, height: u32, edit: impl Fn(&mut Vec<Value>)) {
    let blocks = match answer.as_object_mut().unwrap().iter_mut().find(|(name, _)| name.starts_with("block"))
    {
        Some((_, Value::Array(blocks))) => &mut blocks[..],
        Some((_, block)) => std::slice::from_mut(block),
        None => return,
    };
    let blocks = blocks.iter_mut().filter(|block| block["finality"]["header"]["height"] == height);
    blocks.for_each(|block| edit(block["entries"].as_array_mut().unwrap()));
}

fn without(payer: u32) -> impl Fn(&mut Vec<Value>) {
    move |entries| {
        _ = entries.remove(
            entries.iter().rposition(|it| it["transfer"]["from"] == address(payer).to_string()).unwrap(),
        )
    }
}

#[test]
fn no_money_can_be_left_out_or_made_up() {
    let stage = traded();
    stage.run(async {
        type Lie = fn(&str, &mut Value);
        let lies: [(&str, Lie); 10] = [
            ("Ok", |_, _| {}),
            ("Omitted", |_, page| edit_entries(page, 12, without(5))),
            ("Omitted", |_, page| edit_entries(page, 12, without(SHOP))),
            ("Omitted", |_, page| edit_entries(page, 20, without(SHOP))),
            ("out of order", |_, page| edit_entries(page, 12, |all| all.push(all[all.len() - 1].clone()))),
            ("NotIncluded", |_, page| edit_entries(page, 12, |all| all[0]["transfer"]["tag"] = "777".into())),
            ("BadSignature", |_, page| {
                _ = page.pointer_mut("/blocks/0/finality/certificate/signers").map(|it| *it = "0f".into())
            }),
            ("NotIncluded", |_, balances| {
                _ = balances.pointer_mut("/accounts/0/account/balance").map(|it| *it = "1".into())
            }),
            // That the account was opened only after the period.
            ("Omitted", |uri, answer| {
                let list = if uri.contains("height=") { "accounts" } else { "blocks" };
                answer.get_mut(list).into_iter().for_each(|list| *list = Value::Array(Vec::new()));
            }),
            ("do not lead", |_, page| _ = page.get_mut("next").map(|next| *next = "10-0".into())),
        ];
        for (word, lie) in lies {
            let client = Client::new(&liar(&stage, lie).await, stage.client.verifier().clone()).unwrap();
            let said = format!("{:?}", client.statement(address(SHOP), heights(10, 20)).await.map(drop));
            assert!(said.contains(word), "{word}: {said}");
        }
        let shifted = liar(&stage, |_, it| _ = it.get_mut("before").map(Value::take)).await;
        let client = Client::new(&shifted, stage.client.verifier().clone()).unwrap();
        let midway = stage.client.balances(&[address(5)], Some(Height(15))).await.unwrap().time;
        assert!(matches!(client.height_before(Utc(midway)).await, Err(Error::Nonsense(_))));
    });
}

#[test]
fn a_watch_leaves_a_node_that_hides_a_deposit_and_goes_on_with_no_gap_or_repeat() {
    let stage = traded();
    stage.run(async {
        let urls = [liar(&stage, |_, line| edit_entries(line, 27, without(70))).await, stage.url.clone()];
        let mut watch = Nodes::new(&urls, stage.client.verifier())
            .unwrap()
            .watch(&[address(SHOP), address(600)], Some(Height(25)));
        assert_eq!(watch.next().await.unwrap().closing.height, Height(25));
        assert_eq!(watch.next().await, Err(Error::Omitted(address(SHOP))));
        assert_eq!(listed(&watch.next().await.unwrap()), expected(&stage, SHOP, 26, BLOCKS).await);
        let opening = stage.transfer(90, 0, |it| (it.to, it.fee) = (address(600), 50));
        stage.core().receive(opening);
        stage.core().finalize();
        let next = watch.next().await.unwrap();
        assert_eq!((listed(&next), next.closing.of(address(600)).balance), (vec![opening.transfer], 5));
    });
}

#[test]
fn b612_a_date_does_not_cut_a_period_down_to_the_blocks_that_a_node_has() {
    let stage = traded();
    stage.run(async {
        let period = Period { before: Some(Utc::now()), ..heights(1, BLOCKS + 5) };
        assert_eq!(code(stage.client.statement(address(SHOP), period).await), "not_found");

        // A load balancer gives the first request to a node that is at height 10.
        let old =
            json(&raw(&stage, &format!("/v1/balances?addresses={}&height=10", address(SHOP)), None).await.1);
        let is_first = |uri: &str| uri.contains("/balances") && !uri.contains("height=");
        let balancer =
            liar(&stage, move |uri, answer| _ = is_first(uri).then(|| *answer = old.clone())).await;
        let since = stage.client.balances(&[address(SHOP)], Some(Height(20))).await.unwrap().time;
        let period = Period { since: Some(Utc(since)), ..heights(1, 25) };
        let client = Client::new(&balancer, stage.client.verifier().clone()).unwrap();
        let statement = client.statement(address(SHOP), period).await.unwrap();
        assert_eq!(listed(&statement), expected(&stage, SHOP, 20, 25).await);
    });
}

#[test]
fn b781_a_watch_brings_no_transfer_once_another_node_can_prove_a_fork() {
    let (stage, halted) = (traded(), stage());
    halted.core().finalize();
    halted.core().convict(0..3, 1..4);
    stage.run(async {
        let urls = [liar(&stage, |_, _| {}).await, halted.url.clone()];
        let mut watch =
            Nodes::new(&urls, stage.client.verifier()).unwrap().watch(&[address(SHOP)], Some(Height(25)));
        // The first statement is empty.
        _ = watch.next().await;
        for _ in 0..3 {
            assert!(matches!(watch.next().await, Err(Error::Forked(_))));
        }
    });
}

#[test]
fn b710_a_watch_gets_the_transfers_of_an_account_that_a_node_has_denied() {
    let stage = traded();
    let deny = |_: &str, answer: &mut Value| {
        for accounts in ["/accounts", "/balances/accounts"] {
            answer.pointer_mut(accounts).and_then(Value::as_array_mut).into_iter().for_each(Vec::clear);
        }
        if answer["event"] == "block" {
            *answer = serde_json::json!({ "event": "heartbeat" });
        }
    };
    stage.run(async {
        let urls = [liar(&stage, deny).await, stage.url.clone()];
        let mut watch =
            Nodes::new(&urls, stage.client.verifier()).unwrap().watch(&[address(SHOP)], Some(Height(25)));
        let mut found = Vec::new();
        for height in BLOCKS + 1..BLOCKS + 9 {
            trade(&stage, height..=height);
            let Ok(statement) = watch.next().await else { continue };
            found.extend(listed(&statement));
            // B885: a program may resume after any statement.
            assert_eq!(found, expected(&stage, SHOP, 26, statement.closing.height.0).await);
        }
        assert_eq!(found, expected(&stage, SHOP, 26, BLOCKS + 8).await);
    });
}

#[test]
fn b710_a_watch_from_now_on_does_not_start_at_an_old_block() {
    let stage = traded();
    stage.run(async {
        let last = stage.client.balances(&[address(SHOP)], None).await.unwrap().time;
        assert!(last + 60_000 < Utc::now().0, "the stage's blocks are old");
        let mut watch =
            Nodes::new(&[&stage.url], stage.client.verifier()).unwrap().watch(&[address(SHOP)], None);
        assert!(matches!(watch.next().await, Err(Error::Undecided(_))));
    });
}

/// Edits an answer to say that no address was ever paid.
fn deny_all(_: &str, answer: &mut Value) {
    for list in ["accounts", "blocks"] {
        answer.get_mut(list).into_iter().for_each(|list| *list = Value::Array(Vec::new()));
    }
}

#[test]
fn b1322_a_statement_is_whole_though_each_later_request_first_reaches_a_node_that_lags() {
    let (stage, asked) = (traded(), parking_lot::Mutex::new(std::collections::HashSet::new()));
    stage.run(async {
        let lag = move |uri: &str, answer: &mut Value| match asked.lock().insert(uri.to_owned()) {
            true if uri.contains("/heights") => answer["after"] = Value::Null,
            true if uri.contains("height=") || uri.contains("to=") => {
                *answer = serde_json::json!(Problem::new("not_found", "no final block at that height", true))
            }
            _ => {}
        };
        let since = stage.client.balances(&[address(SHOP)], Some(Height(20))).await.unwrap().time;
        let client = Client::new(&liar(&stage, lag).await, stage.client.verifier().clone()).unwrap();
        let statement =
            client.statement(address(SHOP), Period { since: Some(Utc(since)), ..Period::default() });
        assert_eq!(listed(&statement.await.unwrap()), expected(&stage, SHOP, 20, BLOCKS).await);
    });
}

#[test]
fn b812_one_of_several_nodes_cannot_deny_that_an_address_was_ever_paid() {
    let stage = traded();
    stage.run(async {
        let urls = [liar(&stage, deny_all).await, stage.url.clone()];
        let nodes = Nodes::new(&urls, stage.client.verifier()).unwrap();
        let (liar, omitted) = (nodes.home(), Err(Error::Omitted(address(SHOP))));
        assert_eq!(liar.statement(address(SHOP), heights(1, BLOCKS)).await.map(drop), omitted);
        for (wallet, to) in [(SHOP, 2), (SHOP + 1, BLOCKS)] {
            assert_eq!(listed(&liar.statement(address(wallet), heights(1, to)).await.unwrap()), []);
        }
    });
}

#[test]
fn b888_a_watch_of_an_unpaid_address_does_not_ask_a_hung_node_before_each_statement() {
    let (stage, asked) = (traded(), Arc::new(AtomicU32::new(0)));
    stage.run(async {
        let counted = Arc::clone(&asked);
        let hang = async move |uri: Uri| {
            counted.fetch_add((uri.path() == "/v1/balances").into(), Relaxed);
            std::future::pending::<()>().await
        };
        let urls = [stage.url.clone(), serve(axum::Router::new().fallback(hang)).await];
        let (nodes, began) = (Nodes::new(&urls, stage.client.verifier()).unwrap(), Instant::now());
        let mut watch = nodes.watch(&[address(SHOP), address(SHOP + 1)], Some(Height(BLOCKS)));
        for height in BLOCKS + 1..BLOCKS + 13 {
            trade(&stage, height..=height);
            while !watch.next().await.is_ok_and(|it| it.closing.height == Height(height)) {}
        }
        // It is also asked every few slots, however slow this machine is.
        let rounds = began.elapsed().div_duration_f32(READY_WITHIN_SLOTS * stage.chain.slot_duration());
        assert!(asked.load(Relaxed) <= 2 + rounds as u32, "{asked:?}");
    });
}

#[test]
fn b1113_a_watch_leaves_a_hung_or_stale_node_for_a_good_one_before_any_wait_runs_out() {
    let stage = traded();
    stage.run(async {
        let hung = serve(axum::Router::new().fallback(std::future::pending::<()>)).await;
        let url = stage.url.clone();
        let no_stream = async move |uri: Uri| {
            if uri.path().contains("feed") {
                std::future::pending::<()>().await;
            }
            let answer = tessel_client::http_client()
                .build()
                .unwrap()
                .get(format!("{url}{uri}"))
                .send()
                .await
                .unwrap();
            (answer.status(), answer.text().await.unwrap())
        };
        for bad in [hung, serve(axum::Router::new().fallback(no_stream)).await] {
            let nodes = Nodes::new(&[&bad, &stage.url], stage.client.verifier()).unwrap();
            let mut watch = nodes.watch(&[address(SHOP)], Some(Height(0)));
            watch.next().await.unwrap();
            assert_eq!(listed(&watch.next().await.unwrap()), expected(&stage, SHOP, 1, BLOCKS).await);
        }
    });
}

#[test]
fn b973_statements_that_come_while_a_far_node_is_asked_share_the_next_question() {
    let (stage, asked) = (traded(), Arc::new(AtomicU32::new(0)));
    stage.run(async {
        let counted = Arc::clone(&asked);
        let far = async move |uri: Uri| {
            counted.fetch_add((uri.path() == "/v1/evidence").into(), Relaxed);
            tokio::time::sleep(Duration::from_millis(100)).await;
            (StatusCode::NOT_FOUND, serde_json::json!(Problem::new("not_found", "", false)).to_string())
        };
        let urls = [stage.url.clone(), serve(axum::Router::new().fallback(far)).await];
        let nodes = Nodes::new(&urls, stage.client.verifier()).unwrap();
        let mut watch = nodes.watch(&[address(SHOP), address(SHOP + 1)], Some(Height(BLOCKS - 1)));
        while watch.next().await.unwrap().closing.height < Height(BLOCKS) {}
        for height in BLOCKS + 1..=BLOCKS + 20 {
            trade(&stage, height..=height);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let (before, began) = (asked.load(Relaxed), Instant::now());
        while watch.next().await.unwrap().closing.height < Height(BLOCKS + 20) {}
        // An answer stands for a second, and the node is also asked once in a slot.
        assert!(u64::from(asked.load(Relaxed) - before) <= 4 + 2 * began.elapsed().as_secs(), "{asked:?}");
    });
}

#[test]
#[should_panic(expected = "the lie was believed")]
fn known_b812_a_clients_only_node_can_deny_that_an_address_was_ever_paid() {
    let stage = traded();
    stage.run(async {
        let client = Client::new(&liar(&stage, deny_all).await, stage.client.verifier().clone()).unwrap();
        assert!(client.statement(address(SHOP), heights(1, BLOCKS)).await.is_err(), "the lie was believed");
    });
}

/// The updates of a feed of accounts, but for heartbeats.
async fn feed_of(stage: &Stage, wallets: &[u32], after: u32) -> impl AsyncFnMut() -> Value + use<> {
    let addresses = Vec::from_iter(wallets.iter().map(|&it| address(it).to_string())).join(",");
    let url = format!("{}/v1/feed/accounts?addresses={addresses}&after={after}", stage.url);
    let (mut answer, mut text) =
        (tessel_client::http_client().build().unwrap().get(url).send().await.unwrap(), Vec::new());
    async move || loop {
        let Some(end) = text.iter().position(|&byte| byte == b'\n') else {
            text.extend(answer.chunk().await.unwrap().unwrap());
            continue;
        };
        let update: Value = serde_json::from_slice(text.drain(..=end).as_slice()).unwrap();
        if update["event"] != "heartbeat" {
            return update;
        }
    }
}

/// One block pays it more often than a page has entries, and another begins before the watcher has read the first.
#[test]
fn a_watcher_gets_each_transfer_once_and_in_order_however_many_a_block_has() {
    let stage = stage();
    stage.handle.store().keep_statements(&stage.chain, 1_000).unwrap();
    stage.run(async {
        let (mut feed, mut places) = (feed_of(&stage, &[99, 3, 99], 0).await, Vec::new());
        for nonces in [0..25, 25..26, 26..40] {
            for (payer, nonce) in nonces.flat_map(|nonce| (0..90).map(move |payer| (payer, nonce))) {
                stage.core().receive(stage.payment(payer, nonce));
            }
            stage.core().finalize();
        }
        while let update = feed().await
            && update["balances"]["finality"]["header"]["height"] != 3
        {
            let (height, entries) =
                (&update["block"]["finality"]["header"]["height"], update["block"]["entries"].as_array());
            places.extend(
                entries.into_iter().flatten().map(|it| [height, &it["index"]].map(|it| it.as_u64().unwrap())),
            );
        }
        let all = [(1, 25), (2, 1), (3, 14)]
            .into_iter()
            .flat_map(|(height, each)| (0..90 * each).map(move |at| [height, at]));
        assert_eq!(places, Vec::from_iter(all));
    });
}
