//! One payment that comes in two ways: by an id, as an order, with a nonce, or with none of them.

use std::time::{Duration, Instant};

use serde_json::json;
use tessel_client::{Nodes, Verifier};
use tessel_node::founding::read_chain;
use tessel_protocol::{Serial, Wallet};

use crate::devnet;
use crate::gateway::{Gateway, Scene, Transfers};
use crate::orders::successor;
use crate::questions::stale_follower;
use crate::shell::Shell;

const SEND: &str = "send --to dev:1 --amount 5";

#[test]
fn b2230_an_order_is_not_paid_again_as_an_id_though_a_node_lags_or_denies_it() {
    let scene @ Scene { shell, node, gateway, .. } = &Scene::taking_orders();
    let (_follower, stale) = stale_follower(scene);
    shell.ok(&scene.line(&format!("{SEND} --order 17")));
    shell.write("rows.csv", "id,to,amount\n17,dev:1,5\n");
    let liar = Gateway::to(node);
    liar.state().denies_orders = true;
    for command in [&format!("{SEND} --id 17"), "pay rows.csv"] {
        let at = |nodes: &str| scene.line(command).replace(node, nodes);
        shell.fails(&at(&format!("{stale},{node}")), "may be order 17");
        shell.fails(&at(&format!("{},{node}", liar.url)), "may be order 17");
        shell.fails(&at(&format!("{stale} --timeout 5")), "no node can say whether it was paid as an order");
    }
    gateway.state().node = node.clone();
    shell.ok(&scene.line(&format!("{SEND} --id 18")));
    assert_eq!(scene.paid(), [(0, 1), (5, 2)].into());
}

#[test]
fn b2231_an_id_whose_first_try_was_not_paid_is_not_paid_beside_an_order() {
    let scene @ Scene { shell, gateway, .. } = &Scene::taking_orders();
    shell.write("rows.csv", "id,to,amount\n18,dev:1,6\n");
    scene.interrupt_batches(Transfers::Lost, "pay rows.csv");
    gateway.state().transfers = Transfers::Passed;
    gateway.state().refusals = vec!["insufficient_funds"];
    let by_id = scene.line(&format!("{SEND} --id 17"));
    shell.fails(&by_id.replace(&scene.node, &gateway.url), "insufficient_funds");

    for order in ["--amount 5 --order 17", "--amount 6 --order 18"] {
        shell.ok(&scene.at(&format!("send --from dev:0 --to dev:1 {order}")));
    }
    shell.fails(&by_id, "may be order 17");
    shell.fails(&scene.line("pay rows.csv"), "line 2: this may be order 18");
    assert_eq!(scene.paid(), [(0, 1), (5, 1), (6, 1)].into());
}

#[test]
fn b2232_a_send_whose_end_nobody_saw_is_not_paid_again_as_an_order() {
    let scene @ Scene { shell, gateway, .. } = &Scene::taking_orders();
    let order = |options: &str| scene.line(&format!("{SEND} --order {options}"));
    shell.ok(&order("16"));
    let plain = scene.line(SEND).replace(&scene.node, &gateway.url);
    scene.kill_once_sent(Transfers::Unanswered, &plain, "/v1/transfers", || scene.paid()[&5] == 2);

    shell.fails(&order("17"), "never learnt its end");
    shell.write("rows.csv", "order,to,amount\n16,dev:1,5\n17,dev:1,5\n");
    shell.fails(&scene.line("pay rows.csv"), "line 3 is equal to a `tessel send`");
    assert_eq!(shell.json(&order("16"))["earlier"], true);
    assert_eq!(scene.paid()[&5], 2);
    shell.fails(&order("17"), "--reconciled 1");
    shell.ok(&order("17 --reconciled 1"));
}

#[test]
fn b2233_after_a_fork_an_id_that_a_spending_key_paid_is_not_paid_by_the_accounts_own() {
    let shell = Shell::new();
    let (devnet, old) = devnet::start(&shell, "--validators 1 --wallets 3 --slot-ms 400");
    let [own, till] = ["own.key", "till.key"].map(|it| shell.ok(&format!("wallet new {it}")));
    let before = |line: &str| shell.ok(&format!("{line} --node {}", old[0]));
    before(&format!("send --from dev:0 --to {own} --amount 1000"));
    before(&format!("account set --from own.key --spending-key {till}"));
    before(&format!("HOME=gone {SEND} --from till.key --account {own} --id invoice-7"));
    // The store applies a block a little after it is final.
    before("send --from dev:2 --to dev:2 --amount 1");
    let (_node, url) = successor(&shell, devnet);

    let after = |line: &str| format!("HOME=new {line} --node {url} --genesis anew/genesis.json");
    let send = |options: &str| after(&format!("{SEND} --from own.key --id {options}"));
    shell.write("rows.csv", "invoice-7,dev:1,5\n");
    for line in [send("invoice-7"), after("pay rows.csv --from own.key")] {
        shell.fails(&line, "--apart-from earlier");
    }
    let journal = shell.path("till.key.signed").read_dir().unwrap().next().unwrap().unwrap();
    std::fs::rename(journal.path(), shell.path("own.key.signed").join(journal.file_name())).unwrap();
    shell.ok(&send("invoice-8 --apart-from earlier"));
    shell.fails(&send("invoice-7"), "the wallet has used this id there");
    shell.ok(&send("invoice-9"));
    shell.ok(&after(&format!("{SEND} --from dev:0 --id first")));
}

#[test]
fn b2234_send_takes_only_plain_nonces_and_a_journal_that_has_others_works() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    for (serial, words) in
        [(Serial::Order(17), "give --order 17"), (Serial::Settings(1), "change of settings")]
    {
        let refusal = shell.exits(2, &scene.line(&format!("{SEND} --nonce {}", serial.nonce().unwrap())));
        assert!(refusal.contains(words), "{refusal}");
    }

    // What release 0.4.0 left: a record of order 17's nonce, and an open try that never went out as order 18.
    shell.ok(&scene.line(SEND));
    let journal = shell.path("journal").read_dir().unwrap().next().unwrap().unwrap().path();
    let record = journal.join("spent").read_dir().unwrap().next().unwrap().unwrap().path();
    let nonce = Serial::Order(17).nonce().unwrap();
    std::fs::copy(&record, record.with_file_name(format!("{nonce}-{}-0", nonce + 1))).unwrap();
    let built = shell.json(
        &scene.at("transfer build --from dev:0 --to dev:1 --amount 6 --order 18 --valid-for 0 --out u.json"),
    );
    shell.ok("transfer sign u.json --key dev:0 --genesis net/genesis.json --yes --out signed.json");
    let open = journal.join(format!("open/{}-{}", nonce + 1, built["id"].as_str().unwrap()));
    std::fs::write(open, json!({ "signed": shell.read_json("signed.json"), "owner": "plain" }).to_string())
        .unwrap();

    assert_eq!(shell.json(&scene.line("send --to dev:1 --amount 7"))["transfer"]["nonce"], "1");
    let (nodes, runtime) = scene.nodes(&[&scene.node]);
    let last = built["transfer"]["last_valid_slot"].as_u64().unwrap();
    crate::shell::until(|| {
        let slot = runtime.block_on(nodes.home().proved_slot(Wallet::dev(0).address())).unwrap();
        u64::from(slot.unwrap().0) > last
    });
    assert_eq!(shell.json(&scene.line("send --to dev:1 --amount 6"))["transfer"]["nonce"], "2");
    assert!(scene.orders().is_empty());
}

impl Scene {
    fn nodes(&self, urls: &[&str]) -> (Nodes, tokio::runtime::Runtime) {
        let chain = read_chain(&self.shell.path("net/genesis.json")).unwrap();
        let nodes = Nodes::new(urls, &Verifier::new(chain.into()).noting_forks_in(None)).unwrap();
        (nodes, tokio::runtime::Runtime::new().unwrap())
    }
}

/// Python's `balance` is this call.
#[test]
fn b2235_the_latest_proof_counts_though_a_stale_node_answers_sooner() {
    let scene @ Scene { shell, node, .. } = &Scene::with_wallets(2);
    let (_follower, stale) = stale_follower(scene);
    let far = Gateway::to(node);
    far.state().held = (vec!["/v1/accounts".into()], Duration::from_millis(700));
    let (nodes, runtime) = scene.nodes(&[&far.url, &stale]);
    for (payee, balance) in [(1, 1_000_000_005), (7, 5)] {
        shell.ok(&scene.line(&format!("send --to dev:{payee} --amount 5")));
        let asked =
            nodes.latest_proof(Wallet::dev(payee).address(), Instant::now() + Duration::from_secs(120));
        assert_eq!(runtime.block_on(asked).unwrap().map(|it| it.account.balance), Some(balance));
    }
}
