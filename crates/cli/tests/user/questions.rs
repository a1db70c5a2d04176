//! Commands that only ask, at nodes that are stale, frozen or of another chain.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use tessel_node::devnet::free_addresses;
use tessel_protocol::Wallet;

use crate::founding::prove_a_fork;
use crate::gateway::{Gateway, Scene};
use crate::shell::{Background, Shell, until};

/// A follower that reads through the scene's gateway, and its URL, once it is ready.
fn follower(Scene { shell, gateway, .. }: &Scene) -> (Background, String) {
    let http = free_addresses(1).unwrap()[0];
    shell.ok(&format!("init --home follower --network net --http {http} --follow {}", gateway.url));
    let (mut follower, url) = (shell.start("node --home follower"), format!("http://{http}"));
    follower.wait_until(|| shell.status(&url).0 == 0);
    (follower, url)
}

/// The same, once it has been cut off for long enough to say so.
pub fn stale_follower(scene: &Scene) -> (Background, String) {
    let (mut follower, url) = follower(scene);
    scene.gateway.state().node.clear();
    follower.wait_until(|| scene.shell.status(&url).0 != 0);
    (follower, url)
}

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
fn b1502_a_question_waits_a_little_for_a_node_that_is_catching_up() {
    let Scene { shell, node, gateway, .. } = &Scene::with_wallets(2);
    let paid = shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5"));
    let ask = |question: &str, lagging_answers| {
        gateway.state().lagging_answers = lagging_answers;
        format!("{question} --node {}", gateway.url)
    };
    assert_eq!(shell.json(&ask("balance dev:1", 1))["balance"], "1000000005");
    let receipt = format!("receipt {}", paid["id"].as_str().unwrap());
    assert_eq!(shell.json(&ask(&receipt, 1))["status"], "finalized");
    assert_eq!(gateway.state().lagging_answers, 0);
    shell.fails(&ask("balance dev:1", usize::MAX), "it is catching up");
}

#[test]
fn b626_the_timeout_covers_asking_for_the_genesis() {
    let (frozen, began) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
    let line = format!("balance dev:0 --node http://{} --timeout 1", frozen.local_addr().unwrap());
    Shell::new().fails(&line, "has not answered in 1 s");
    assert!(began.elapsed() < Duration::from_secs(25));
}

#[test]
fn b2102_a_stale_node_does_not_say_that_a_paid_order_is_unpaid() {
    let scene @ Scene { shell, node, .. } = &Scene::with_wallets(2);
    shell.ok(&format!("account set --from dev:1 --orders --node {node}"));
    let (_follower, stale) = stale_follower(scene);
    shell.ok(&format!("account set --from dev:0 --orders --node {node}"));
    shell.ok(&format!("send --from dev:1 --to dev:0 --amount 5 --order 1 --node {node}"));
    shell.ok(&format!("send --from dev:0 --to dev:1 --amount 5 --order 1 --node {node}"));
    let show = format!("order show 1 --account dev:0 --node {stale}");
    until(|| {
        std::thread::sleep(Duration::from_secs(2));
        !shell.exits(1, &show).contains("is not paid")
    });
    let cancel = shell.exits(1, &format!("order cancel 1 --from dev:0 --timeout 20 --node {stale}"));
    assert!(!cancel.contains("no_orders"), "{cancel}");
    shell.fails(
        &format!("send --from dev:1 --to dev:0 --amount 5 --id 1 --node {stale},{node}"),
        "may be order 1",
    );
}

#[test]
fn b782_a_stale_node_neither_hides_a_payment_that_another_has_nor_passes_for_current() {
    let scene @ Scene { shell, node, .. } = &Scene::with_wallets(2);
    let (shop, (_follower, stale)) = (shell.ok("wallet new shop.key"), stale_follower(scene));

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

#[test]
fn b970_no_question_is_answered_beside_a_node_that_has_proved_a_fork() {
    for question in ["receipt ID", "checkpoint", "history dev:1", "balance dev:1"] {
        let scene @ Scene { shell, node, gateway, .. } = &Scene::with_wallets(2);
        let paid = shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5"));
        let (question, (_follower, other)) =
            (question.replace("ID", paid["id"].as_str().unwrap()), follower(scene));
        // Its answers come after the validator's.
        let later = Gateway::to(&other);
        later.state().held =
            (vec!["/v1/evidence".into(), "/v1/transfers".into()], Duration::from_millis(200));
        let both = format!("{question} --node {node},{}", later.url);
        shell.ok(&both);

        // Cut off, it cannot tell the validator.
        gateway.state().node.clear();
        prove_a_fork(shell, &other);
        shell.fails(&both, "two quorums contradict each other");
    }
}

#[test]
fn b971_one_lost_request_does_not_make_a_stale_node_the_answer() {
    let scene @ Scene { shell, node, .. } = &Scene::with_wallets(2);
    let ((_follower, stale), current) = (stale_follower(scene), Gateway::to(node));
    let paid = shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5"));
    let receipt = format!("receipt {}", paid["id"].as_str().unwrap());
    for (question, lost) in ["balance dev:1", "history dev:1", &receipt]
        .into_iter()
        .flat_map(|it| (1..6).map(move |lost| (it, lost)))
    {
        current.state().heads.clear();
        current.state().lost_request = lost;
        let answer =
            shell.json(&format!("{question} --genesis net/genesis.json --node {},{stale}", current.url));
        assert!(answer["balance"] == "1000000005" || answer["status"] == "finalized", "{question} {lost}");
    }
}

#[test]
fn b1112_a_history_waits_for_a_node_that_is_a_moment_behind_if_no_other_can_give_it() {
    let Scene { shell, node, gateway, .. } = &Scene::with_wallets(2);
    let (lagging, path) = (Gateway::to(node), "/v1/balances");
    let paid = shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5"));
    let mut old = TcpStream::connect(node.trim_start_matches("http://")).unwrap();
    write!(old, "GET {path}?addresses={} HTTP/1.0\r\n\r\n", Wallet::dev(1).address()).unwrap();
    let old = std::io::read_to_string(old).unwrap().split_once("\r\n\r\n").unwrap().1.to_owned();
    assert_ne!(shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 6")), paid);
    gateway.state().old_answer = Some((path.into(), "{}".into()));
    lagging.state().old_answer = Some((path.into(), old));

    let mut history = shell.start(&format!("history dev:1 --node {},{}", gateway.url, lagging.url));
    history.wait_until(|| lagging.state().heads.iter().filter(|it| it.contains(path)).count() > 3);
    assert!(!lagging.state().heads.iter().any(|it| it.contains("/transfers")), "it reads a list in vain");
    lagging.state().old_answer = None;
    assert!(history.end().success());
}

#[test]
fn b1112_a_node_that_proves_a_wallet_and_then_hangs_does_not_use_up_the_timeout() {
    let Scene { shell, node, gateway, .. } = &Scene::with_wallets(2);
    let paid = shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5"));
    gateway.state().held = (vec!["/v1/balances".into()], Duration::from_secs(60));
    let history = shell.json(&format!("history dev:1 --node {},{node} --timeout 29", gateway.url));
    assert_eq!(history["id"], paid["id"]);
}

#[test]
fn b887_b891_the_payments_of_a_key_that_has_left_are_found_with_any_second_node() {
    let scene @ Scene { shell, node, .. } =
        &Scene::on_devnet("--wallets 5 --slot-ms 400 --epoch-slots 16 --deposit 100 --seats 4");
    let ((_follower, stale), at) = (stale_follower(scene), free_addresses(1).unwrap()[0]);
    let send = |amount| shell.json(&format!("send --node {node} --from dev:0 --to dev:1 --amount {amount}"));
    let paid = Vec::from_iter((1..=24).map(send));
    shell.ok(&format!("keys new --home new --name new --address {at}"));
    shell.ok(&format!("init --home new --network net --http {at} --udp {at} --address {at} --follow {node}"));
    let (mut heir, new) = (shell.start("node --home new --statements"), format!("http://{at}"));
    shell.ok(&format!("validator claim --home net/validator-0 --owner dev:4 --node {node}"));
    shell.ok(&format!("validator rotate --home new --owner dev:4 --node {node}"));
    heir.wait_until(|| shell.status(&new).1["own_votes"] == "counted");

    let [one, two] = [&new, &new].map(|url| Gateway::to(url));
    let handovers = shell.json(&format!("checkpoint --node {new}"))["handovers"].take();
    let closings = handovers.as_array().unwrap().iter().map(|it| &it["finality"]["header"]["round"]);
    let links = Vec::from_iter(closings.map(|round| format!("/v1/headers/{round}")));
    for gateway in [&one, &two] {
        gateway.state().held = (links.clone(), Duration::from_secs(6));
    }
    // The hashes must be followed, which takes longer than a silent node is waited for.
    shell.ok(&format!("receipt {} --node {},{stale}", paid[23]["id"].as_str().unwrap(), one.url));

    // Whenever the nodes are asked for their word, the hashes are sought too.
    let rounds = || {
        let heads = std::mem::take(&mut one.state().heads);
        heads.iter().filter(|head| links.iter().any(|link| head.contains(&format!("{link}?")))).count()
    };
    let both = format!("dev:1 --csv --node {},{}", one.url, two.url);
    rounds();
    assert_eq!(shell.ok(&format!("history {both}")).lines().count(), 25);
    assert!(rounds() < 8);
    let (lines, pipe) = std::io::pipe().unwrap();
    let _watch = shell.start_into(&format!("watch {both} --from 1"), pipe);
    assert_eq!(BufReader::new(lines).lines().take(25).count(), 25);
    assert!(rounds() < 12);
}

#[test]
fn b889_a_hung_spare_node_leaves_a_payment_with_no_time_to_wait_its_first_answers() {
    let Scene { shell, node, .. } = &Scene::on_devnet("--wallets 2 --slot-ms 400 --epoch-slots 16");
    until(|| shell.status(node).1["epoch"].as_u64() > Some(0));
    let hung = TcpListener::bind("127.0.0.1:0").unwrap();
    let both = format!("--node {node},http://{}", hung.local_addr().unwrap());
    let send = format!("send {both} --from dev:0 --to dev:1 --amount 5 --id x --timeout 0");
    // A starved machine may need more than one try.
    let is_paid = || shell.json(&format!("balance dev:1 --node {node}"))["balance"] == "1000000005";
    assert!((0..8).any(|_| (shell.output(send.split(' '), []), is_paid()).1));
}
