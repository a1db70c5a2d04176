use std::collections::HashSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::shell::{Background, Shell, alterations, until};

pub fn start(shell: &Shell, options: &str) -> (Background, Vec<String>) {
    let mut devnet = shell.start(&format!("devnet --dir net {options}"));
    devnet.wait_until(|| shell.path("net/nodes.json").exists());
    let nodes: Vec<String> = serde_json::from_value(shell.read_json("net/nodes.json")).unwrap();
    // A test may stop the devnet, and come back to its ports.
    tessel_node::devnet::keep_addresses(nodes.iter().map(|url| url["http://".len()..].parse().unwrap()));
    (devnet, nodes)
}

#[test]
fn a_receipt_verifies_offline_and_stays_true_when_the_chain_resumes() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 4 --wallets 10 --slot-ms 1000");
    let node = &nodes[0];
    assert_eq!(nodes.len(), 4);
    shell.fails("devnet --dir net", "running in net already");
    let sent = shell
        .json(&format!("send --node {node} --from dev:0 --to dev:1 --amount 5 --tag 9 --receipt r.json"));
    assert_eq!((&sent["status"], &sent["receipt"]), (&"finalized".into(), &shell.read_json("r.json")));

    assert!(devnet.stop(Signal::SIGINT).success());
    assert!(nodes.iter().all(|node| !shell.answers(node)) && !shell.path("net/nodes.json").exists());
    assert_eq!(shell.json("verify r.json --genesis net/genesis.json")["id"], sent["id"]);
    for altered in alterations(&sent["receipt"]) {
        shell.write("altered.json", altered);
        shell.exits(1, "verify altered.json --genesis net/genesis.json");
    }

    shell.fails("devnet --dir net --validators 5", "holds a chain of 4 validators");
    let (devnet, resumed) = start(&shell, "");
    assert_eq!(resumed, nodes);
    let old = shell.json(&format!("receipt {} --node {}", sent["id"].as_str().unwrap(), nodes[3]));
    assert_eq!(old["receipt"]["finality"]["header"], sent["receipt"]["finality"]["header"]);
    shell.ok(&format!("send --node {node} --from dev:0 --to dev:1 --amount 7"));
    assert_eq!(shell.json(&format!("balance dev:1 --node {node}"))["balance"], "1000000012");

    devnet.stop(Signal::SIGKILL);
    until(|| nodes.iter().all(|node| !shell.answers(node)));
}

#[test]
fn a_chain_of_one_block_in_a_slot_pays_and_keeps_that_setting() {
    let shell = Shell::new();
    let (devnet, nodes) =
        start(&shell, "--validators 4 --wallets 2 --slot-ms 500 --blocks-per-slot 1 --slot-bytes 50000");
    shell.ok(&format!("send --node {} --from dev:0 --to dev:1 --amount 5 --receipt r.json", nodes[0]));
    shell.ok("verify r.json --genesis net/genesis.json");
    let status = shell.status(&nodes[0]).1;
    assert_eq!(status["blocks_per_slot"], 1);
    assert!(status["height"].as_u64().unwrap() <= status["final_slot"].as_u64().unwrap());
    assert!(devnet.stop(Signal::SIGINT).success());
    shell.fails("devnet --dir net --blocks-per-slot 4", "500 ms slots of 1 block");
    shell.fails("devnet --dir net --slot-bytes 60000", "50000 bytes");
}

#[test]
fn wallets_pay_and_what_cannot_be_paid_is_explained() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let node = format!("--node {} --genesis net/genesis.json", nodes[0]);
    let alice = shell.ok("wallet new alice.key");
    assert_eq!(shell.json(&format!("balance {alice} {node}"))["proved"], false);
    shell.fails(&format!("send {node} --from alice.key --to dev:0 --amount 1"), "insufficient_funds");
    shell.ok(&format!("send {node} --from dev:0 --to {alice} --amount 100"));
    shell.ok(&format!("send {node} --from alice.key --to dev:1 --amount 40 --fee 2"));
    shell.ok(&format!("balance alice.key {node} --proof balance.json"));
    assert!(shell.ok("verify balance.json --genesis net/genesis.json").contains("holds 58 units"));

    let send = format!("send {node} --from alice.key --to dev:1");
    shell.fails(&format!("{send} --amount 58"), "insufficient_funds");
    shell.fails(&format!("{send} --amount {}", u64::MAX), "overflow");
    shell.fails(&format!("{send} --amount 1 --fee 0"), "fee_too_low");
    shell.fails(&format!("{send} --amount 1 --nonce 0 --json"), "nonce_used");
    shell.fails(&format!("{send} --amount 1 --nonce 5 --valid-for 2 --failure f.json"), "NOT paid");
    assert!(
        shell
            .ok("verify f.json --genesis net/genesis.json --kind failure")
            .contains("passed with its nonce unused")
    );
    shell.fails(&format!("{send} --amount 1 --nonce 5 --timeout 1"), "may still be paid");
    shell.fails(&format!("{send} --amount 1 --receipt nowhere/r.json"), "is no folder");
    assert_eq!(shell.json(&format!("balance alice.key {node}"))["balance"], "58");
    assert!(shell.ok(&format!("evidence {node}")).contains("no evidence"));
    assert!(devnet.stop(Signal::SIGTERM).success());
}

#[test]
fn the_opening_fee_is_added_only_for_a_payee_with_no_account() {
    let shell = Shell::new();
    let (devnet, nodes) =
        start(&shell, "--validators 1 --wallets 1 --slot-ms 500 --least-fee 3 --opening-fee 40");
    let fees = &shell.status(&nodes[0]).1["fees"];
    assert_eq!((&fees["least"], &fees["opening"]), (&"3".into(), &"40".into()));
    let send = format!("send --node {} --from dev:0 --to dev:7 --amount 5", nodes[0]);
    shell.fails(&format!("{send} --fee 42"), "a fee of 43");
    shell.fails(&format!("{send} --max-fee 42"), "needs a fee of 43");
    assert_eq!(shell.json(&send)["transfer"]["fee"], "43");
    assert_eq!(shell.json(&send)["transfer"]["fee"], "3");
    assert!(devnet.stop(Signal::SIGTERM).success());
    shell.fails("devnet --dir net --opening-fee 41", "opening fee is 40");
}

#[test]
fn equal_commands_at_once_each_pay_and_a_second_try_says_that_the_first_paid() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let send = format!("send --node {} --from dev:0 --to dev:1 --amount 5", nodes[0]);
    std::thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(|| shell.ok(&send))));
    assert_eq!(shell.json(&format!("balance dev:1 --node {}", nodes[0]))["balance"], "1000000015");
    shell.fails(&format!("{send} --nonce 2"), "may be your earlier try");
    assert!(devnet.stop(Signal::SIGTERM).success());
}

/// B117.
#[test]
fn so_they_do_if_each_has_its_own_copy_of_the_key() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let send = |from: &str, rest: &str| format!("send --node {} --from {from} {rest}", nodes[0]);
    shell.ok("wallet new 0.key");
    (1..3).for_each(|copy| shell.write_secret(&format!("{copy}.key"), shell.read("0.key")));
    let sends = [0, 1, 2].map(|copy| send(&format!("{copy}.key"), "--to dev:1 --amount 5 --json"));
    shell.ok(&send("dev:0", "--to 0.key --amount 1000"));
    std::thread::scope(|scope| sends.iter().for_each(|send| _ = scope.spawn(|| shell.ok(send))));
    // With a home that cannot be written.
    let homeless = sends.map(|send| format!("HOME=/dev/null {send}"));
    std::thread::scope(|scope| homeless.iter().for_each(|send| _ = scope.spawn(|| shell.ok(send))));
    assert_eq!(shell.json(&format!("balance dev:1 --node {}", nodes[0]))["balance"], "1000000030");
    assert!(devnet.stop(Signal::SIGTERM).success());
}

#[test]
fn an_outcome_without_a_receipt_says_how_to_try_again_without_paying_twice() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let send = format!("send --node {} --from dev:0 --to dev:1", nodes[0]);
    for refused in ["--amount 2000000000", "--amount 1 --fee 0", "--amount 1 --fee 0 --json"] {
        let printed = shell.exits(1, &format!("{send} {refused}"));
        assert!(printed.contains("may still be paid") && printed.contains("with --nonce 0"), "{printed}");
    }
    // The proof is about this transfer alone, and an earlier try may be valid for longer.
    shell.fails(&format!("{send} --amount 1 --nonce 5 --valid-for 2"), "only with --nonce 5");
    assert!(devnet.stop(Signal::SIGTERM).success());
}

#[test]
fn commands_that_are_given_one_nonce_never_sign_one_transfer() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 1 --wallets 1 --slot-ms 1000");
    // Nothing is paid from an empty wallet, so an honest node repeats the nonce as a liar would.
    shell.ok("wallet new empty.key");
    let send = format!("send --node {} --from empty.key --to dev:0 --amount 5 --again --json", nodes[0]);
    shell.write_secret("copy.key", shell.read("empty.key"));
    let (of_copy, mut ids) = (send.replace("empty.key", "copy.key"), HashSet::new());
    let (first, later) =
        ([152, 151, 150, 150, 150].map(|it| (&send, it)), [150, 149].map(|it| (&of_copy, it)));
    // B159. This one shares neither the file nor the home.
    shell.write_secret("apart.key", shell.read("empty.key"));
    let apart = format!("HOME=/dev/null {}", send.replace("empty.key", "apart.key"));
    for (send, valid_for) in first.into_iter().chain(later).chain([150, 149].map(|it| (&apart, it))) {
        let printed = shell.exits(1, &format!("{send} --valid-for {valid_for}"));
        let sent: Value = serde_json::from_str(&printed).unwrap();
        assert_eq!(sent["transfer"]["nonce"], "0");
        assert!(ids.insert(sent["id"].to_string()), "two commands signed {}", sent["id"]);
    }
    assert!(devnet.stop(Signal::SIGTERM).success());
}

/// B159. Root writes anywhere, so a file or a folder is put in the way instead.
#[test]
fn a_command_that_cannot_write_every_note_heeds_the_others_or_refuses() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 1 --slot-ms 1000");
    shell.ok("wallet new empty.key");
    let payment = format!("--from empty.key --to dev:0 --amount 5 --valid-for {}", u32::MAX);
    let (send, mut ids) = (format!("send --node {} {payment} --json", nodes[0]), HashSet::new());
    let mut signs_another = |line: &str| {
        let sent: Value = serde_json::from_str(&shell.exits(1, line)).unwrap();
        assert!(ids.insert(sent["id"].as_str().unwrap().to_owned()), "two commands signed {}", sent["id"]);
    };
    signs_another(&send);
    shell.write_secret("stuck.key", shell.read("empty.key"));
    shell.write("stuck.key.signed", "");
    signs_another(&format!("{} --nonce 0", send.replace("empty.key", "stuck.key")));

    let mut folders = shell.path("home/.local/state/tessel").read_dir().unwrap().map(|it| it.unwrap().path());
    let folder = folders.find(|it| !it.ends_with("nodes")).unwrap();
    std::fs::remove_file(folder.join("lock")).unwrap();
    std::fs::create_dir(folder.join("lock")).unwrap();
    shell.fails(&send, "let it write there, or give each payment a --nonce");
    signs_another(&format!("{send} --nonce 0"));
}

#[test]
fn a_frozen_node_does_not_stop_a_payment_and_foreign_evidence_is_refused() {
    let shell = Shell::new();
    let (devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    // The system completes connections to it, and nothing reads them.
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let both = format!("--node http://{},{}", frozen.local_addr().unwrap(), nodes[0]);
    shell.ok(&format!("send {both} --from dev:0 --to dev:1 --amount 5"));
    drop(frozen);

    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let mut proofs = vectors["proofs"].as_array().unwrap().iter();
    shell.write("foreign.json", &proofs.find(|vector| vector["kind"] == "evidence").unwrap()["proof"]);
    shell.fails(&format!("evidence {both} --submit foreign.json"), "the evidence is for another chain");
    assert!(devnet.stop(Signal::SIGTERM).success());
}

#[test]
fn a_follower_starts_from_a_checkpoint_and_checks_the_history_before_it() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    until(|| shell.status(&nodes[0]).1["height"].as_u64() > Some(3));
    let trusted = shell.json(&format!("checkpoint --node {} --out checkpoint.json", nodes[0]));
    let address = tessel_node::devnet::free_addresses(1).unwrap()[0];
    shell.ok(&format!("init --home new --network net --http {address} --follow {}", nodes[0]));
    let config =
        format!("checkpoint = '../checkpoint.json'\ntrace = 'trace'\n{}", shell.read("new/config.toml"));
    shell.write("new/config.toml", config);

    let mut forged = trusted.clone();
    forged["header"]["transfers"] = 1.into();
    shell.write("checkpoint.json", forged);
    shell.fails("node --home new", "no checkpoint of this chain");
    shell.write("checkpoint.json", trusted);
    let (mut follower, url) = (shell.start("node --home new"), format!("http://{address}"));
    follower.wait_until(|| shell.answers(&url));
    shell.ok(&format!("send --node {url} --from dev:0 --to dev:1 --amount 5"));
    until(|| shell.status(&url).1["headers_start"] == 1 && shell.read("new/trace").contains("backfilled"));
}

#[test]
fn a_wrong_url_is_not_taken_for_an_empty_wallet_or_for_no_evidence() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    shell.write(
        "other.json",
        shell.read("net/genesis.json").replace(r#""slot_ms": 500"#, r#""slot_ms": 600"#),
    );
    for command in ["balance dev:7", "evidence"] {
        let (line, node) = (format!("{command} --genesis net/genesis.json --node"), &nodes[0]);
        shell.ok(&format!("{line} {node}/"));
        shell.fails(&format!("{line} {node}/v1"), "unknown_route");
        shell.exits(1, &format!("{line} {node}/v1/evidence?"));
        shell.fails(&format!("{command} --genesis other.json --node {node}"), "check its URL");
    }
}

#[test]
fn send_ends_when_it_is_run_again_with_the_longest_validity() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let send = format!(
        "send --node {} --from dev:0 --to dev:1 --amount 5 --nonce 0 --valid-for {}",
        nodes[0],
        u32::MAX
    );
    shell.ok(&send);
    assert_eq!(shell.start(&send).end().code(), Some(1));
}

/// A node that gives these answers, by path, and is silent about all else.
fn liar(answers: Vec<(String, Value)>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let head: Vec<_> = BufReader::new(&stream)
                .lines()
                .map_while(Result::ok)
                .take_while(|it| !it.is_empty())
                .collect();
            let asked = head.first().and_then(|line| line.split(' ').nth(1));
            if let Some((_, answer)) = answers.iter().find(|(path, _)| asked == Some(path)) {
                _ = write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{answer}");
            }
        }
    });
    url
}

/// A real node's answers are repeated, with those that depend on the time put right.
#[test]
fn b97_status_does_not_call_a_node_well_that_has_read_damage() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let (endpoint, runtime) = (tessel_client::Endpoint::new(&nodes[0]).unwrap(), Runtime::new().unwrap());
    let [mut status, mut validators] =
        ["/v1/status", "/v1/validators"].map(|path| runtime.block_on(endpoint.get::<Value>(path)).unwrap());
    status["phase"] = "running".into();
    (status["since_final_ms"], status["since_current_ms"]) = (0.into(), 0.into());
    (status["slot"], validators["own_votes"]) = (status["final_slot"].clone(), "counted".into());
    let damaged = json!(tessel_node::api::Rejection::Damaged.problem());
    for (health, exit) in [(status.clone(), 0), (damaged, 3)] {
        let answers =
            [("/v1/status", status.clone()), ("/v1/validators", validators.clone()), ("/health", health)];
        let node = liar(answers.map(|(path, answer)| (path.into(), answer)).into());
        shell.exits(exit, &format!("status --node {node} --genesis net/genesis.json"));
    }
}

/// The node takes connections and never answers, which by itself ends a request only after 30 s, and each page anew.
#[test]
fn b96_a_command_that_asks_one_node_for_a_proof_has_a_deadline() {
    let shell = Shell::new();
    let _devnet = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let slow = TcpListener::bind("127.0.0.1:0").unwrap();
    let remote = format!("--node http://{} --genesis net/genesis.json", slow.local_addr().unwrap());
    let receipt = format!("receipt {}", "0".repeat(64));
    let build = "transfer build --from dev:0 --to dev:1 --amount 5 --nonce 0 --out unsigned.json";
    for command in ["balance dev:0", &receipt, "checkpoint", build] {
        shell.fails(&format!("{command} {remote} --timeout 0"), "give a longer --timeout");
    }
}

#[test]
fn send_pays_though_its_first_node_makes_up_a_nonce_or_proves_an_old_one() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    shell.ok(&format!("balance dev:0 --node {} --proof old.json", nodes[0]));
    let (old, path) =
        (shell.read_json("old.json"), format!("/v1/accounts/{}", shell.ok("wallet address dev:0")));
    let mut made_up = json!({ "account": old["account"], "height": 1, "slot": 1 });
    made_up["account"]["nonce"] = "1000".into();
    let liar = liar(vec![(format!("{path}/proof"), old), (path, made_up)]);
    let send = format!(
        "send --node {liar},{} --genesis net/genesis.json --from dev:0 --to dev:1 --amount 5 --fee 1 --timeout 60",
        nodes[0]
    );
    for nonce in ["0", "1"] {
        assert_eq!(shell.json(&send)["transfer"]["nonce"], nonce);
    }
}

#[test]
fn b678_a_devnet_resumes_without_a_validator_that_has_left() {
    let shell = Shell::new();
    let (mut devnet, nodes) = start(&shell, "--validators 5 --wallets 2 --slot-ms 1000 --epoch-slots 4");
    shell.ok(&format!("validator claim --home net/validator-0 --owner dev:1 --node {}", nodes[1]));
    shell.ok(&format!("validator leave --owner dev:1 --node {}", nodes[1]));
    devnet.wait_until(|| nodes.iter().all(|node| shell.status(node).1["validators"] == 4));
    assert!(devnet.stop(Signal::SIGINT).success());
    let (devnet, resumed) = start(&shell, "");
    assert_eq!(resumed, nodes[1..]);
    assert!(devnet.stop(Signal::SIGINT).success());
}
