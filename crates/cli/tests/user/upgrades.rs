//! docs/operate/upgrades.md, followed to the letter.

use serde_json::json;
use tessel_node::devnet::free_addresses;

use crate::devnet::start;
use crate::founding::found_under_old_rules;
use crate::shell::{Shell, until};

/// The guide's commands, for this validator.
fn guide(home: &str, url: &str) -> [String; 3] {
    let blocks = include_str!("../../../../docs/operate/upgrades.md").split("```sh\ntessel ").skip(1);
    let commands =
        blocks.map(|block| block.lines().next().unwrap().replace("HOME", home).replace("URL", url));
    Vec::from_iter(commands).try_into().unwrap()
}

#[test]
fn operators_change_the_beats_and_the_fees_of_a_running_chain() {
    let (shell, addresses) = (Shell::new(), free_addresses(3).unwrap());
    found_under_old_rules(
        &shell,
        &addresses[..2],
        "--slot-ms 2000 --blocks-per-slot 4 --slot-bytes 2000000 --epoch-slots 0",
    );
    let [url, other, follower] = [0, 1, 2].map(|number| format!("http://{}", addresses[number]));
    let ([approve, status, withdraw], [second, ..]) = (guide("v0", &url), guide("v1", &other));
    shell.fails(&approve, "the node must be running");
    let mut nodes = ["v0", "v1"].map(|home| shell.start(&format!("node --home {home}")));
    nodes[0].wait_until(|| shell.status(&url).0 == 0 && shell.status(&other).0 == 0);
    let payee = shell.ok("wallet new payee.key");
    let pay = |node: &str, receipt: &str| {
        let line =
            format!("send --node {node} --from treasury.key --to {payee} --amount 5 --receipt {receipt}");
        shell.json(&line)["receipt"]["transfer"]["fee"].take()
    };
    assert_eq!(pay(&url, "first.json"), "11");

    for (options, refusal) in [
        ("--blocks-per-slot 4", "has these parameters already"),
        ("--blocks-per-slot 41", "must be from 1 to 40"),
        ("--slot-bytes 9", "must be from 40000"),
        ("--rules 3", "must be 4 or later"),
        ("--rules 99", "install a release that has version 99"),
        ("--rules 4 --epoch-slots 9", "must be 0 under version 4"),
        ("--least-fee 1 --deadline 60", "before the chain's start"),
    ] {
        shell.fails(&format!("upgrade approve --home v0 {options}"), refusal);
    }
    shell.fails(&withdraw, "approves no change");
    shell.ok("upgrade approve --home v0 --blocks-per-slot 10");
    shell.ok(&second);
    shell.fails(&second, "already");
    shell.fails(&approve, "approves another change");
    let upgrades = |node: &str| shell.status(node).1["upgrades"].take();
    until(|| upgrades(&url)["changes"].as_array().is_some_and(|changes| changes.len() == 2));
    let said = String::from_utf8(shell.output(status.split(' '), []).stdout).unwrap();
    assert!(said.contains("(blocks-per-slot 4 to 20, slot-bytes 2000000 to 32000000)"), "{said}");
    assert!(
        said.contains("approved by 1, but not this one; 2 are needed") && said.contains("epoch      0,"),
        "{said}"
    );

    shell.ok(&withdraw);
    shell.ok(&approve);
    let have_reached = |epoch: u32| {
        [&url, &other].iter().all(|node| upgrades(node)["epoch"] == epoch && shell.status(node).0 == 0)
    };
    until(|| have_reached(1));
    assert_eq!(
        (&upgrades(&url)["changes"], &shell.status(&url).1["blocks_per_slot"]),
        (&json!([]), &json!(20))
    );
    assert_eq!(pay(&other, "second.json"), "2");

    // The new least fee is over what the genesis would let a command burn.
    for home in ["v0", "v1"] {
        shell.ok(&format!("upgrade approve --home {home} --least-fee 120 --blocks-per-slot 5"));
    }
    until(|| have_reached(2));
    shell.ok(&format!("init --home follower --network net --http {} --follow {url}", addresses[2]));
    shell.fails("upgrade approve --home follower --least-fee 1", "only validators");
    shell.ok(&format!("checkpoint --node {url} --out follower/checkpoint.json"));
    shell.write(
        "follower/config.toml",
        "checkpoint = \"checkpoint.json\"\n".to_owned() + &shell.read("follower/config.toml"),
    );
    let mut node = shell.start("node --home follower");
    node.wait_until(|| matches!(shell.status(&follower), (0, status) if status["headers_start"] == 1));
    until(|| node.errors().contains("starts from a trusted checkpoint"));
    assert_eq!(pay(&follower, "third.json"), "120");
    let send = format!("send --node {url} --from treasury.key --to {payee} --amount 5 --fee");
    shell.fails(&format!("{send} 1291"), "is over 1290");
    shell.ok(&format!("{send} 120"));
    drop((node, nodes));
    shell.ok("verify first.json second.json third.json --genesis net/genesis.json");
}

#[test]
fn a_validator_is_paid_the_share_that_was_approved() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 3 --slot-ms 250 --epoch-slots 12");
    let (node, home) = (format!("--node {}", nodes[0]), "--home net/validator-0");
    let earnings = || shell.status(&nodes[0]).1["earnings"].take();
    assert_eq!((&earnings()["share"], &earnings()["owner"]), (&json!(50), &json!(null)));
    shell.fails(&format!("upgrade approve {home} --share 50"), "has these parameters already");
    shell.fails(&format!("upgrade approve {home} --share 91"), "at most 90");
    for share in [30, 80] {
        assert!(
            shell.ok(&format!("upgrade approve {home} --share {share}")).contains(&format!(" to {share})"))
        );
        until(|| earnings()["share"] == share);
    }

    shell.ok(&format!("validator claim {home} --owner dev:2 {node}"));
    let balance =
        || shell.json(&format!("balance dev:2 {node}"))["balance"].as_str().unwrap().parse::<u64>().unwrap();
    let before = balance();
    shell.ok(&format!("send {node} --from dev:0 --to dev:1 --amount 5 --fee 1000 --max-fee 1000"));
    // The claim's own fees may fall into the same epoch.
    let is_wage = |amount: u64| (800..820).contains(&amount);
    until(|| earnings()["last"].as_str().is_some_and(|last| is_wage(last.parse().unwrap())));
    assert!(is_wage(balance() - before));
    assert!(shell.ok(&format!("status {node}")).contains("the seats share 80% of the fees"));
}
