//! Paying on a chain whose time is not the payer's.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tessel_node::devnet::{Devnet, Plan};
use tessel_node::{Hooks, Node, now};
use tessel_protocol::{Parameters, Rules, Time, Transfer};

use crate::shell::{Shell, until};

/// B76. The only validator starts a day ahead, and is then put right.
#[test]
fn both_ways_to_pay_work_on_a_chain_that_is_a_day_ahead() {
    static AHEAD_MS: AtomicU64 = AtomicU64::new(86_400_000);
    let shell = Shell::new();
    let plan = Plan {
        seed: rand::random(),
        validators: 1,
        wallets: 2,
        start: now(),
        slot_ms: 500,
        parameters: tessel_protocol::fixture::PARAMETERS,
    };
    let config = Devnet::derive(plan).unwrap().write_local(&shell.path("net")).unwrap().remove(0);
    let clock = Arc::new(|| now() + AHEAD_MS.load(Relaxed));
    let node = Node::start(config, Hooks { clock, ..Hooks::default() }).unwrap();
    until(|| node.handle().status().height.0 > 0 && node.handle().status().phase.refusal().is_none());
    AHEAD_MS.store(0, Relaxed);
    // B107.
    let detail = || shell.status(&node.url()).1["detail"].to_string();
    until(|| detail().contains("slots ahead of its clock"));

    let (genesis, payment) = ("--genesis net/genesis.json", "--from dev:0 --to dev:1 --amount 5");
    let remote = format!("--node {} {genesis}", node.url());
    shell.ok(&format!("send {remote} {payment} --valid-for 1000"));
    shell.ok(&format!("transfer build {remote} {payment} --nonce 1 --out unsigned.json"));
    shell.ok(&format!("transfer sign unsigned.json {genesis} --key dev:0 --yes --out signed.json"));
    shell.ok(&format!("transfer submit signed.json {remote}"));

    // B172. Neither a wallet with no account nor a command with no time left goes by the clock.
    let unfunded =
        format!("transfer build {remote} --from dev:7 --to dev:8 --amount 5 --nonce 0 --out early.json");
    let hurried = format!("send {remote} --from dev:0 --to dev:1 --amount {} --timeout 0", u64::MAX / 2);
    let sent = (0..10).map(|_| serde_json::from_str(&shell.exits(1, &format!("{hurried} --json"))).unwrap());
    let dates = sent.chain([shell.json(&unfunded)]).map(|printed| {
        serde_json::from_value::<Transfer>(printed["transfer"].clone()).unwrap().last_valid_slot.0
    });
    let dates = Vec::from_iter(dates);
    assert!(dates.iter().all(|&slot| slot > 86_400_000 / 500), "{dates:?}");
}

#[test]
fn b2239_a_payer_whose_clock_is_fast_gets_true_refusals_and_pays_new_ids() {
    let (shell, behind) = (Shell::new(), || Time(now().0 - 600_000));
    let plan = Plan {
        seed: 1,
        validators: 1,
        wallets: 2,
        start: behind(),
        slot_ms: 1_000,
        parameters: Parameters { rules: Rules::V9, ..tessel_protocol::fixture::PARAMETERS },
    };
    let config = Devnet::derive(plan).unwrap().write_local(&shell.path("net")).unwrap().remove(0);
    let node = Node::start(config, Hooks { clock: Arc::new(behind), ..Hooks::default() }).unwrap();
    until(|| shell.status(&node.url()).0 == 0);

    let at =
        |command: &str| format!("{command} --from dev:0 --node {} --genesis net/genesis.json", node.url());
    shell.fails(&at("send --to dev:1 --amount 5 --order 1"), "no_orders");
    shell.ok(&at("account set --orders"));
    shell.ok(&at("send --to dev:1 --amount 5 --order 1"));
    shell.fails(&at("order show 2"), "is not paid");
    shell.fails(&at("send --to dev:1 --amount 5 --id 1"), "may be order 1");
    shell.ok(&at("send --to dev:1 --amount 5 --id 2"));
}
