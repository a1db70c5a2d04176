//! Commands that only ask, at nodes that are stale, frozen or of another chain.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use tessel_node::devnet::free_addresses;

use crate::gateway::Scene;
use crate::shell::{Shell, until};

#[test]
fn b614_paying_the_wallet_that_an_id_spells_does_not_hide_its_receipt() {
    let Scene { shell, node, .. } = &Scene::with_wallets(2);
    let paid = shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5"));
    let id = paid["id"].as_str().unwrap();
    shell.write_secret("spelled.key", id);
    shell.ok(&format!("send --node {node} --from dev:1 --to spelled.key --amount 1"));
    // This user has no journal.
    assert_eq!(Shell::new().json(&format!("receipt {id} --node {node}"))["status"], "finalized");
}

#[test]
fn b626_the_timeout_covers_asking_for_the_genesis() {
    let (frozen, began) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
    let line = format!("balance dev:0 --node http://{} --timeout 1", frozen.local_addr().unwrap());
    Shell::new().fails(&line, "has not answered in 1 s");
    assert!(began.elapsed() < Duration::from_secs(25));
}

#[test]
fn b782_a_stale_node_neither_hides_a_payment_that_another_has_nor_passes_for_current() {
    let Scene { shell, node, gateway, .. } = &Scene::with_wallets(2);
    let (http, shop) = (free_addresses(1).unwrap()[0], shell.ok("wallet new shop.key"));
    shell.ok(&format!("init --home follower --network net --http {http} --follow {}", gateway.url));
    let (mut follower, stale) = (shell.start("node --home follower"), format!("http://{http}"));
    follower.wait_until(|| shell.status(&stale).0 == 0);
    gateway.state().node.clear();
    follower.wait_until(|| shell.status(&stale).0 != 0);

    let paid = shell.json(&format!("send --node {node} --from dev:0 --to {shop} --amount 5"));
    let both = format!("--node {stale},{node}");
    assert_eq!(shell.json(&format!("balance {shop} {both}"))["balance"], "5");
    assert_eq!(shell.json(&format!("history {shop} {both}"))["id"], paid["id"]);
    shell.ok(&format!("receipt {} {both}", paid["id"].as_str().unwrap()));

    let alone = format!("history dev:0 --node {stale}");
    until(|| {
        std::thread::sleep(Duration::from_secs(2));
        !shell.output(alone.split(' '), []).status.success()
    });
    shell.fails(&alone, "the list could be short");
    shell.ok(&format!("{alone} --to 1"));
}

#[test]
fn b887_a_hung_node_does_not_make_a_stale_one_the_only_answer() {
    let Scene { shell, node, gateway, .. } = &Scene::on_devnet("--wallets 2 --slot-ms 400 --epoch-slots 16");
    let http = free_addresses(1).unwrap()[0];
    shell.ok(&format!("init --home follower --network net --http {http} --follow {}", gateway.url));
    let (mut follower, stale) = (shell.start("node --home follower"), format!("http://{http}"));
    follower.wait_until(|| shell.status(&stale).0 == 0 && shell.status(&stale).1["epoch"].as_u64() > Some(0));
    gateway.state().node.clear();
    follower.wait_until(|| shell.status(&stale).0 != 0);

    let paid = shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5"));
    let hung = TcpListener::bind("127.0.0.1:0").unwrap();
    let all = format!("--node {stale},{node},http://{} --timeout 120", hung.local_addr().unwrap());
    assert_eq!(shell.json(&format!("balance dev:1 {all}"))["balance"], "1000000005");
    shell.ok(&format!("receipt {} {all}", paid["id"].as_str().unwrap()));
}

#[test]
fn b785_a_node_that_was_not_asked_is_not_held_to_anothers_chain() {
    let Scene { shell, node, .. } = &Scene::with_wallets(2);
    shell.ok(&format!("balance dev:0 --node {node},http://{}", free_addresses(1).unwrap()[0]));
    assert_eq!(std::fs::read_dir(shell.path("home/.local/state/tessel/nodes")).unwrap().count(), 1);
}
