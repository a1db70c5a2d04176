//! Which chain a command is on, and how it gets to its nodes.

use std::os::unix::fs::PermissionsExt;

use tessel_node::devnet::free_addresses;

use crate::devnet::start;
use crate::founding::found;
use crate::gateway::Gateway;
use crate::shell::{Background, Shell};

const DEVNET: &str = "--validators 1 --wallets 2 --slot-ms 500";

/// A chain of the name `test`, on which `treasury.key` holds 500.
fn real_chain(shell: &Shell) -> (Background, String) {
    let addresses = free_addresses(1).unwrap();
    found(shell, &addresses, -5);
    // It is refused if `init` has made the record already.
    shell.output(["signer", "init", "--home", "v0", "--accept-risk"], []);
    let (mut node, url) = (shell.start("node --home v0"), format!("http://{}", addresses[0]));
    node.wait_until(|| shell.status(&url).0 == 0);
    (node, url)
}

#[test]
fn b179_a_node_is_held_to_its_first_chain_and_every_answer_names_it() {
    let [shell, other, first, second] = [(); 4].map(|()| Shell::new());
    let [(_real, real), (_throwaway, throwaway)] = [&shell, &other].map(real_chain);
    let devnets = [&first, &second].map(|shell| start(shell, DEVNET));
    let (gateway, payee) = (Gateway::to(&devnets[0].1[0]), other.ok("wallet address treasury.key"));
    let balance = format!("balance {payee} --node {}", gateway.url);
    let id_of = |url: &str| Shell::new().status(url).1["chain"].as_str().unwrap().to_owned();
    for (_, nodes) in &devnets {
        gateway.state().node = nodes[0].clone();
        assert_eq!(shell.json(&balance)["chain"], id_of(&nodes[0]));
    }

    gateway.state().node = real.clone();
    shell.fails(&balance, "is of another chain");
    shell.fails(&format!("{balance} --trust-chain {}", id_of(&throwaway)), "names another chain");
    shell.ok(&format!("{balance} --trust-chain {}", id_of(&real)));
    let send = format!("send --node {} --from treasury.key --to {payee} --amount 1", gateway.url);
    let receipt = format!("receipt {} --node {}", shell.json(&send)["id"].as_str().unwrap(), gateway.url);
    for line in [&balance, &send, &receipt, &format!("checkpoint --node {}/", gateway.url)] {
        gateway.state().node = real.clone();
        assert!(shell.ok(line).contains(&format!("On the chain \"test\" ({})", id_of(&real))), "{line}");
        for impostor in [&throwaway, &devnets[0].1[0]] {
            gateway.state().node = impostor.clone();
            shell.fails(line, "is of another chain");
        }
    }

    // A genesis of one's own goes before any pin, and a node of another chain is not called a liar.
    gateway.state().node = throwaway;
    shell.write("other.json", other.read("net/genesis.json"));
    assert_eq!(shell.json(&format!("{balance} --genesis other.json"))["balance"], "500");
    shell.fails(&format!("{balance} --genesis net/genesis.json"), "the genesis of another");
}

#[test]
fn b180_development_wallets_and_large_fees_are_refused() {
    let shell = Shell::new();
    let (_node, url) = real_chain(&shell);
    let (node, payee) = (format!("--node {url}"), shell.ok("wallet new payee.key"));
    let build = format!("transfer build {node} --amount 5 --nonce 0 --out unsigned.json");
    shell.ok(&format!("{build} --from {} --to {payee}", shell.ok("wallet address dev:0")));
    let (spelled, mut unsigned) = (shell.ok("wallet address dev:1"), shell.read_json("unsigned.json"));
    (unsigned["from"], unsigned["to"]) = (payee.clone().into(), spelled.clone().into());
    shell.write("to-dev.json", unsigned);
    shell.ok(&format!("balance {spelled} {node}"));
    for line in [
        format!("send {node} --from treasury.key --to {spelled} --amount 5"),
        format!("{build} --from treasury.key --to {spelled}"),
        "transfer sign to-dev.json --genesis net/genesis.json --key payee.key --yes --out signed.json".into(),
        format!("send {node} --from treasury.key --to dev:1 --amount 5"),
        format!("send {node} --from dev:0 --to {payee} --amount 5"),
        format!("balance dev:0 {node}"),
        format!("{build} --from treasury.key --to dev:1"),
        "transfer sign unsigned.json --genesis net/genesis.json --key dev:0 --yes --out signed.json".into(),
    ] {
        shell.fails(&line, "only on a development chain");
    }

    // In capitals, as a QR code has it.
    let (capitals, mixed) = (payee.to_uppercase(), payee.replace("tsl", "TSL"));
    let send = format!("send {node} --from treasury.key --amount 5 --fee 111 --to");
    shell.fails(&format!("{send} {capitals}"), "if that is meant, give --max-fee 111");
    shell.fails(&format!("{send} {mixed} --max-fee 111"), "typing mistake");
    assert_eq!(shell.json(&format!("{send} {capitals} --max-fee 111"))["transfer"]["to"], payee);
    assert_eq!(shell.json(&format!("balance treasury.key {node}"))["balance"], "384");

    let (node, runtime) =
        (tessel_client::Endpoint::from_address(&url, None).unwrap(), tokio::runtime::Runtime::new().unwrap());
    for route in ["", "/proof"] {
        let get = |address: &str| {
            runtime.block_on(node.get::<serde_json::Value>(&format!("/v1/accounts/{address}{route}")))
        };
        assert_eq!(get(&capitals).unwrap()["account"]["address"], payee);
        assert_eq!(get(&mixed).unwrap()["code"], "malformed");
    }
}

#[test]
fn a_providers_url_and_a_companys_proxy_work_for_commands_and_followers() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, DEVNET);
    let gateway = Gateway::to(&nodes[0]);
    let all_have = |parts: &[&str]| {
        let heads = std::mem::take(&mut gateway.state().heads);
        assert!(
            !heads.is_empty() && heads.iter().all(|head| parts.iter().all(|it| head.contains(it))),
            "{heads:#?}"
        );
    };
    let send = |node: &str| format!("send --node {node} --from dev:0 --to dev:1 --amount 5");
    let logging_in = gateway.url.replace("://", "://me:p%40ss@");

    // Nothing listens there, so only the proxy can answer.
    let [behind, http] = free_addresses(2).unwrap()[..] else { panic!("two were asked for") };
    shell.ok(&format!("http_proxy={logging_in} {}", send(&format!("http://{behind}"))));
    all_have(&[&format!(" http://{behind}/v1/"), "proxy-authorization: Basic bWU6cEBzcw=="]);
    shell.ok(&format!("http_proxy=http://{behind} no_proxy=127.0.0.1 {}", send(&nodes[0])));
    shell.fails(&format!("http_proxy=http://{behind} {}", send(&nodes[0])), "through the proxy");
    let status = format!("status --node {} --genesis net/genesis.json", nodes[0]);
    shell.fails(&format!("http_proxy=http://{behind} {status}"), "through the proxy");

    let provided = format!("{logging_in}/tessel/KEY/?token=KEY");
    let parts = [" /tessel/KEY/v1/", "?token=KEY", "authorization: Basic bWU6cEBzcw=="];
    shell.ok(&send(&provided));
    all_have(&parts);
    shell.ok(&format!("init --home follower --network net --http {http} --follow {provided}"));
    assert_eq!(shell.path("follower/config.toml").metadata().unwrap().permissions().mode() & 0o077, 0);
    let mut follower = shell.start("node --home follower");
    follower.wait_until(|| shell.status(&format!("http://{http}")).0 == 0);
    all_have(&parts);
    assert!(!follower.errors().contains("KEY") && !follower.errors().contains("p%40ss"));
}

#[test]
fn a_devnet_starts_behind_a_proxy_that_cannot_reach_it() {
    let shell = Shell::new();
    let proxy = free_addresses(1).unwrap()[0];
    let mut devnet = shell.start(&format!("http_proxy=http://{proxy} devnet --dir net {DEVNET}"));
    devnet.wait_until(|| shell.path("net/nodes.json").exists());
}
