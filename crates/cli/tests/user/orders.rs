//! Numbered orders, settings and tagged addresses. No command here has a journal unless it says so.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tessel_client::{Nodes, Order, PayError, Payer, Verifier};
use tessel_node::{devnet::free_addresses, founding::read_chain};
use tessel_protocol::{Choice, Payee, Wallet, mark_of_old_orders};

use crate::devnet;
use crate::gateway::{Gateway, Scene, Transfers};
use crate::shell::{Background, Shell, until};

impl Scene {
    pub fn taking_orders() -> Self {
        let scene = Self::with_wallets(4);
        scene.shell.ok(&scene.at("account set --from dev:0 --orders"));
        scene
    }

    pub fn at(&self, command: &str) -> String {
        format!("{command} --node {}", self.node)
    }

    /// The order and the amount of each line of dev:0's statement that has an order.
    pub fn orders(&self) -> Vec<(u64, u64)> {
        let lines = self.shell.ok(&self.at("history dev:0 --csv"));
        let cells = lines.lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
        let mut all =
            Vec::from_iter(cells.filter_map(|it| Some((it[11].parse().ok()?, it[5].parse().unwrap()))));
        all.sort();
        all
    }

    #[track_caller]
    pub fn failure(&self, command: &str) -> Value {
        serde_json::from_str(&self.shell.exits(1, &format!("{} --json", self.at(command)))).unwrap()
    }
}

#[test]
fn an_order_is_paid_once_from_any_home_and_other_terms_are_refused() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(4);
    let send = "send --from dev:0 --to dev:1 --amount 5 --order 7";
    shell.fails(&scene.at(send), "tessel account set --orders");
    shell.ok(&scene.at("account set --from dev:0 --orders"));
    let first = shell.json(&scene.at(send));
    for options in ["", "--fee 9"] {
        let again = Shell::new().json(&scene.at(&format!("{send} {options}")));
        assert_eq!(
            (&again["id"], &again["earlier"], &first["earlier"]),
            (&first["id"], &true.into(), &false.into())
        );
    }
    for other in ["--to dev:1 --amount 6", "--to dev:2 --amount 5", "--to dev:1 --amount 5 --tag 1"] {
        let refusal = scene.failure(&format!("send --from dev:0 --order 7 {other}"));
        assert_eq!((&refusal["status"], &refusal["paid"]), (&"other_terms".into(), &first["transfer"]));
    }
    assert_eq!(shell.json(&scene.at("order show 7 --account dev:0"))["id"], first["id"]);
    shell.fails(&scene.at("order show 8 --account dev:0"), "is not paid");
    shell.exits(2, &scene.at("send --from dev:0 --to dev:1 --amount 5 --order 9223372036854775808"));
    shell.ok(&scene.at("send --from dev:0 --to dev:77 --amount 6 --order 9223372036854775807"));
    assert_eq!(scene.orders(), [(7, 5), (i64::MAX as u64, 6)]);
    assert!(shell.ok(&scene.at("history dev:0")).contains(", order 7,"));
    assert!(
        shell.path("home/.local/state/tessel").read_dir().unwrap().all(|it| !it
            .unwrap()
            .file_name()
            .to_str()
            .unwrap()
            .contains("tsl1"))
    );
}

#[test]
fn b1560_orders_that_have_lost_their_header_are_not_paid_again_as_ids() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(2);
    let pay = |text: &str| {
        shell.write("rows.csv", text);
        scene.line("pay rows.csv")
    };
    shell.ok(&pay("1,dev:1,3\n"));
    shell.ok(&scene.at("account set --from dev:0 --orders"));
    shell.ok(&pay("order,to,amount\n17,dev:1,5\n18,dev:1,6\n"));
    shell.fails(&pay("18,dev:1,6\n"), "may be orders or ids");
    shell.ok(&scene.at("account set --from dev:0 --no-orders"));
    shell.fails(&pay("18,dev:1,6\n"), "may be orders or ids");
    // The first was begun as a file of ids, and must be finished as one.
    for text in ["1,dev:1,3\n2,dev:1,4\n", "id,to,amount\n19,dev:1,7\n", "r-20,dev:1,8\n"] {
        shell.ok(&pay(text));
    }
    assert_eq!(scene.paid(), [(0, 2), (3, 1), (4, 1), (5, 1), (6, 1), (7, 1), (8, 1)].into());
}

#[test]
fn b1770_a_number_is_not_paid_both_as_an_order_and_as_an_id() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    let pay = |text: &str| {
        shell.write("rows.csv", text);
        scene.line("pay rows.csv")
    };
    shell.ok(&pay("order,to,amount\n17,dev:1,5\n"));
    shell.fails(&pay("id,to,amount\nw-7,dev:1,6\n17,dev:1,5\n"), "line 3: this may be order 17");
    shell.fails(&pay("id,order,to,amount\na,,dev:1,6\nb,017,dev:1,5\n"), "line 3: it has both");
    shell.fails(&scene.line("send --to dev:1 --amount 5 --id 17"), "may be order 17");

    shell.ok(&pay("id,to,amount\n#17,dev:1,7\n#18,dev:1,8\n"));
    shell.ok(&scene.line("send --to dev:1 --amount 9 --id 19"));
    shell
        .fails(&pay("order,to,amount\n20,dev:1,6\n18,dev:1,8\n"), "line 3: the journal has an equal payment");
    shell.fails(&scene.line("send --to dev:1 --amount 9 --order 19"), "with the id 19");
    shell.ok(&scene.line("send --to dev:1 --amount 10 --order 19"));
    assert_eq!(scene.paid(), [(0, 1), (5, 1), (7, 1), (8, 1), (9, 1), (10, 1)].into());
}

#[test]
fn b2002_an_id_is_not_paid_again_as_an_order_however_its_number_was_spelt() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    for id in ["000017", "#0018", "=\"19\"", "'020", "+21", "２２"] {
        shell.write("ids.csv", format!("id,to,amount\n{id},dev:1,5\n"));
        shell.ok(&scene.line("pay ids.csv"));
    }
    shell.ok(&scene.line("send --to dev:1 --amount 5 --id 23.0"));
    for number in 17..=23 {
        shell.write("orders.csv", format!("order,to,amount\n1,dev:1,5\n{number},dev:1,5\n"));
        shell.fails(&scene.line("pay orders.csv"), "line 3: the journal has an equal payment");
        shell.fails(&scene.line(&format!("send --to dev:1 --amount 5 --order {number}")), "an equal payment");
    }
    shell.ok(&scene.line("send --to dev:1 --amount 5 --order 24"));
    shell.fails(&scene.line("send --to dev:1 --amount 5 --id ２４"), "may be order 24");
    assert_eq!(scene.orders(), [(24, 5)]);
}

/// Stops a devnet, and starts a chain from its balances, whose genesis is in the folder `anew`.
pub fn successor(shell: &Shell, devnet: Background) -> (Background, String) {
    let address = free_addresses(1).unwrap()[0];
    devnet.stop(Signal::SIGTERM);
    shell.ok("state --home net/validator-0 --balances after.csv");
    shell.ok(&format!("keys new --home v0 --name v0 --address {address}"));
    let start = tessel_node::now().0 / 1_000;
    // After one node's denial, the next has two slots to answer.
    let options = format!("--start {start} --slot-ms 40000 --blocks-per-slot 40 --newest-rules");
    shell.ok(&format!("genesis --name devnet --balances after.csv {options} --out anew v0/entry.json"));
    if shell.json(&format!("init --home v0 --network anew --udp {address} --http {address}"))["marks"]
        .is_null()
    {
        shell.ok("signer begin --home v0");
    }
    let (mut node, url) = (shell.start("node --home v0"), format!("http://{address}"));
    node.wait_until(|| shell.answers(&url) && shell.status(&url).1["height"].as_u64() > Some(0));
    (node, url)
}

#[test]
fn b1563_after_a_fork_an_account_that_paid_orders_takes_none_until_its_owner_has_closed_them() {
    let shell = Shell::new();
    let (devnet, old) = devnet::start(&shell, "--validators 1 --wallets 3 --slot-ms 400");
    for payer in 0..2 {
        shell.ok(&format!("account set --from dev:{payer} --orders --node {}", old[0]));
    }
    shell.ok(&format!("send --from dev:0 --to dev:2 --amount 5 --order 1 --node {}", old[0]));
    // The store applies a block a little after it is final.
    shell.ok(&format!("send --from dev:2 --to dev:2 --amount 1 --node {}", old[0]));
    let (_node, url) = successor(&shell, devnet);

    let set =
        |options: &str| format!("account set --orders {options} --node {url} --genesis anew/genesis.json");
    for options in ["--from dev:0", "--from dev:0 --out unsigned.json"] {
        shell.fails(&set(options), "--old-orders-closed");
    }
    shell.write("rows.csv", "1,dev:2,5\n");
    shell.fails(
        &format!("pay rows.csv --from dev:0 --node {url} --genesis anew/genesis.json"),
        "may be orders or ids",
    );
    let liar = Gateway::to(&url);
    liar.state().denies_accounts = true;
    let chain = read_chain(&shell.path("anew/genesis.json")).unwrap();
    let refused =
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let verifier = Verifier::new(chain.into()).noting_forks_in(None);
            let payer = Payer::new(Nodes::new(&[&liar.url, &url], &verifier).unwrap(), Wallet::dev(0));
            payer
                .set(|old| Choice { takes_orders: true, ..old }, Instant::now() + Duration::from_secs(600))
                .await
        });
    assert!(matches!(&refused, Err(PayError::Refused(it)) if it.code == "old_orders"), "{refused:?}");

    // The SDK's test has this too.
    assert_eq!(
        mark_of_old_orders(Wallet::dev(27).address()).to_string(),
        "tsl1csnuczua2ygxa832pvtnr9yd7ldnak9pdxfcnfyvtl8h9lpddqnquz3375"
    );
    // A stranger cannot mark an account, and one that paid no order has no mark.
    let mark = mark_of_old_orders(Wallet::dev(1).address());
    shell.ok(&format!("send --from dev:2 --to {mark} --amount 1 --node {url} --genesis anew/genesis.json"));
    for options in ["--from dev:1", "--from dev:0 --old-orders-closed", "--from dev:0"] {
        shell.ok(&set(options));
    }
}

#[test]
fn a_cancelled_order_is_never_paid_and_a_paid_one_is_not_cancelled() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    let send = |order, amount| format!("send --from dev:0 --to dev:1 --amount {amount} --order {order}");
    assert_eq!(scene.failure(&send(1, 2_000_000_000))["code"], "insufficient_funds");
    shell.ok(&scene.at(&send(2, 5)));
    (0..2).for_each(|_| _ = shell.ok(&scene.at("order cancel 1 --from dev:0 --receipt proof.json")));
    assert!(shell.ok("verify proof.json --genesis net/genesis.json").contains("CANCELLED"));
    assert_eq!(scene.failure(&send(1, 5))["status"], "cancelled");
    assert_eq!(scene.failure("order show 1 --account dev:0")["cancelled"], true);
    assert_eq!(scene.failure("order cancel 2 --from dev:0")["status"], "paid");
    assert_eq!(scene.orders(), [(1, 0), (2, 5)]);
}

#[test]
fn a_file_of_orders_is_finished_from_another_home_and_no_row_holds_up_another() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    // Each payee is new, and has three rows.
    let rows = String::from_iter((1..=600).map(|it| format!("#{it},dev:{},{it}\n", 100 + it / 3)));
    shell.write("all.csv", format!("order,to,amount\n{rows}"));
    assert_eq!(shell.json(&scene.at("pay all.csv --from dev:0 --check"))["amount"], "180300");
    let batches = format!("pay all.csv --from dev:0 --node {}/a", scene.gateway.url);
    scene.kill_once_sent(Transfers::Unanswered, &batches, "/a/v1/transfers", || true);
    let paid =
        shell.json(&format!("HOME=other {}", scene.at("pay all.csv --from dev:0 --receipts receipts")));
    assert_eq!((&paid["paid"], shell.read("receipts").lines().count()), (&600.into(), 600));
    scene.gateway.state().transfers = Transfers::Passed;
    assert_eq!(shell.json(&batches)["earlier"], 600);
    assert!(
        scene.gateway.state().heads.iter().any(|it| it.contains("/v1/blocks/")),
        "each repeat was asked for"
    );

    let more = "to;amount;order\ndev:1;2000000000;601\ndev:1;9;0005\ndev:1;602;602.0";
    shell.write("more.csv", more);
    shell.fails(&scene.at("pay more.csv --from dev:0"), "line 4: it has no end");
    shell.write("more.csv", format!("{more}\n"));
    let ends = scene.failure("pay more.csv --from dev:0");
    let unpaid = Vec::from_iter(
        ends["unpaid"].as_array().unwrap().iter().map(|it| json!([it["order"], it["status"]])),
    );
    assert_eq!(json!(unpaid), json!([["601", "refused"], ["5", "other_terms"]]));
    assert_eq!(scene.orders(), Vec::from_iter((1..=600).chain([602]).map(|it| (it, it))));
}

#[test]
fn one_order_pays_for_a_new_account_or_a_record_that_many_need() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    shell.write(
        "all.csv",
        String::from_iter((0..40).map(|it| format!("{it},dev:100,1\n"))).replacen("", "order,to,amount\n", 1),
    );
    shell.ok(&scene.at("pay all.csv --from dev:0"));
    let lines = shell.ok(&scene.at("history dev:100 --csv"));
    let fees: u64 =
        lines.lines().skip(1).map(|it| it.split(',').nth(6).unwrap().parse::<u64>().unwrap()).sum();
    assert!(fees < 40 + 2 * (10 + 30), "{lines}");
}

#[test]
fn a_file_whose_numbers_may_have_changed_pays_nothing() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    for (rows, words) in [
        ("7,dev:1,5\n007,dev:2,6", "line 2 has this number too"),
        ("w-7,dev:1,5", "call the column `id`"),
        ("1.23457E+17,dev:1,5", "rounded"),
        ("123456789012346000,dev:1,5\n223456789012346000,dev:1,5", "every long number ends in zeros"),
        // B1431
        ("123456789012346000,dev:1,5", "every long number ends in zeros"),
        ("1,dev:1,5\n#2,dev:1,5", "line 3: it may be a comment"),
    ] {
        shell.write("bad.csv", format!("order,to,amount\n{rows}\n"));
        shell.fails(&scene.at("pay bad.csv --from dev:0"), words);
    }
    shell.write("both.csv", "order,id,to,amount\n1,a,dev:1,5\n");
    shell.fails(&scene.line("pay both.csv"), "line 2: it has both");
    shell.write("long.csv", "order,to,amount\n2027011000000009,dev:1,5\n2027011000000010,dev:1,5\n");
    shell.ok(&scene.at("pay long.csv --from dev:0"));
    assert_eq!(scene.orders(), [(2027011000000009, 5), (2027011000000010, 5)]);
}

#[test]
fn a_spending_key_pays_in_every_way_until_a_cold_key_replaces_it() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    let [old, new] = ["old.key", "new.key"].map(|it| shell.ok(&format!("wallet new {it}")));
    shell.ok(&scene.at(&format!("account set --from dev:0 --spending-key {old}")));
    shell.write("rows.csv", "a,dev:1,3\n");
    let send =
        |key, options| scene.at(&format!("send --from {key}.key --account dev:0 --to dev:1 {options}"));
    shell.ok(&send("old", "--amount 1 --order 1"));
    shell.ok(&send("old", "--amount 2 --id x"));
    shell.ok(&scene.at("pay rows.csv --from old.key --account dev:0"));

    let cold = shell.ok("wallet address dev:0");
    shell.ok(&scene.at(&format!("account set --from {cold} --spending-key {new} --out unsigned.json")));
    let (is_signed, shown) = shell.typing(
        "yes\n",
        "transfer sign unsigned.json --key dev:0 --genesis net/genesis.json --out signed.json",
    );
    assert!(
        is_signed
            && shown.contains("CHANGE")
            && shown.contains(&format!("takes orders, requires no tags, can be spent by {new}")),
        "{shown}"
    );
    shell.ok(&scene.at("transfer submit signed.json"));
    for options in ["--amount 4 --order 2", "--amount 5 --id y"] {
        shell.fails(&send("old", options), "not_spending_key");
        shell.ok(&send("new", options));
    }
    assert_eq!(shell.json(&send("new", "--amount 1 --order 1"))["earlier"], true);
    assert_eq!(scene.paid(), [(0, 3), (1, 1), (2, 1), (3, 1), (4, 1), (5, 1)].into());
}

#[test]
fn an_address_carries_its_tag_wherever_a_payee_is_named() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(4);
    let tagged = shell.ok("wallet address dev:1 --tag 42");
    shell.ok(&scene.at("account set --from dev:1 --require-tag"));
    shell.fails(&scene.at("send --from dev:2 --to dev:1 --amount 5"), "tag_missing");
    shell.fails(&scene.line(&format!("send --to {tagged} --tag 43 --amount 5")), "carries the tag 42");
    shell.ok(&scene.line(&format!("send --to {} --amount 5 --receipt r.json", tagged.to_uppercase())));
    let verify = |to: &str| format!("verify r.json --genesis net/genesis.json --to {to}");
    shell.ok(&verify(&tagged));
    shell.exits(1, &verify(&shell.ok("wallet address dev:1 --tag 43")));

    shell.write("rows.csv", format!("a,{tagged},6\n"));
    assert_eq!(shell.json(&scene.line("pay rows.csv --check"))["orders"][0]["tag"], "42");
    assert!(shell.ok(&format!("request --to {tagged} --genesis net/genesis.json")).contains("tag=42"));
    let built = shell.json(
        &scene.at(&format!("transfer build --from dev:3 --to {tagged} --amount 1 --nonce 0 --out u.json")),
    );
    assert_eq!(built["transfer"]["tag"], "42");
    assert!(
        shell.json(&scene.at(&format!("balance {tagged}")))["settings"]["policy"]["tags_from"].is_number()
    );
    shell.fails(&scene.at(&format!("account set --from dev:0 --spending-key {tagged}")), "carries a tag");
}

#[test]
fn a_balancers_node_that_lags_neither_fails_an_order_nor_undoes_a_change() {
    let scene @ Scene { shell, gateway, .. } = &Scene::taking_orders();
    let through = |command: &str| format!("{command} --from dev:0 --node {}", gateway.url);
    for (order, code) in
        ["no_orders", "insufficient_funds", "not_spending_key", "nonce_used"].into_iter().enumerate()
    {
        gateway.state().refusals = vec![code; 3];
        shell.ok(&through(&format!("send --to dev:1 --amount 5 --order {order}")));
    }
    assert_eq!(scene.orders().len(), 4);

    shell.ok(&scene.at("balance dev:0 --proof old.json"));
    let mut old_proof = shell.read_json("old.json");
    old_proof.as_object_mut().unwrap().remove("handovers");
    shell.ok(&scene.at("account set --from dev:0 --require-tag"));
    gateway.state().old_answer =
        Some((format!("/v1/accounts/{}/proof", shell.ok("wallet address dev:0")), old_proof.to_string()));
    shell.ok(&through("account set --spending-key dev:3"));
    let settings = shell.json(&scene.at("balance dev:0"))["settings"].take();
    assert!(
        settings["policy"]["tags_from"].is_number() && settings["policy"]["spending_key"].is_string(),
        "{settings}"
    );
    assert_eq!(settings["changes"], "3");
}

#[test]
fn b2206_a_change_is_made_once_though_the_nodes_first_word_is_its_receipt() {
    let scene @ Scene { shell, gateway, .. } = &Scene::taking_orders();
    gateway.state().transfers = Transfers::AnsweredOncePaid;
    shell.ok(&format!("account set --require-tag --from dev:0 --node {}", gateway.url));
    assert_eq!(shell.json(&scene.at("balance dev:0"))["settings"]["changes"], "2");
}

#[test]
fn orders_for_which_the_funds_run_out_say_so_and_are_paid_after_a_top_up() {
    let scene @ Scene { shell, .. } = &Scene::on_devnet("--wallets 4 --slot-ms 1000 --opening-fee 0");
    shell.ok(&scene.at("account set --from dev:0 --orders"));
    let (chain, to) = (read_chain(&shell.path("net/genesis.json")).unwrap(), Wallet::dev(1).address());
    let orders =
        [1, 2].map(|number| Order { number, to: Payee { address: to, tag: None }, amount: 600_000_000 });
    let ends: Vec<_> = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let nodes = Nodes::new(&[&scene.node], &Verifier::new(chain.into()).noting_forks_in(None)).unwrap();
        Payer::new(nodes, Wallet::dev(0))
            .pay_all(orders, Duration::from_secs(25))
            .map(|it| it.1)
            .collect()
            .await
    });
    assert!(
        matches!(&ends[..], [Ok(_), Err(PayError::Refused(it))] if it.code == "insufficient_funds"),
        "{ends:?}"
    );
    shell.write("all.csv", "order,to,amount\n1,dev:1,600000000\n2,dev:1,600000000\n");
    let short = scene.failure("pay all.csv --from dev:0 --timeout 25");
    assert!(
        short["paid"] == 1 && short["unpaid"][0]["error"].to_string().contains("insufficient_funds"),
        "{short}"
    );
    shell.ok(&scene.at("send --from dev:2 --to dev:0 --amount 600000000"));
    shell.ok(&scene.at("pay all.csv --from dev:0"));
    assert_eq!(scene.orders(), [(1, 600_000_000), (2, 600_000_000)]);
}

#[test]
fn b2010_no_order_of_a_file_is_paid_unless_the_wallet_covers_those_that_are_left() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    let pay = |rows: std::ops::Range<u64>, options: &str| {
        shell.write(
            "rows.csv",
            format!("order,to,amount\n{}", String::from_iter(rows.map(|it| format!("{it},dev:1,5000000\n")))),
        );
        scene.at(&format!("pay rows.csv --from dev:0 {options}"))
    };
    // The amounts alone are just what the wallet had at first.
    ["--check", ""]
        .iter()
        .for_each(|options| shell.fails(&pay(0..200, options), "and the wallet holds 999999969"));
    assert!(scene.orders().is_empty());
    shell.ok(&pay(0..150, ""));
    ["--check", ""].iter().for_each(|options| shell.fails(&pay(0..200, options), "the wallet holds"));
    ["--check", ""].iter().for_each(|options| _ = shell.ok(&pay(0..199, options)));
    assert_eq!(shell.json(&pay(0..199, "--check"))["cost"], "0");
    assert_eq!(scene.orders().len(), 199);

    shell.ok(&scene.at("account set --from dev:2 --require-tag"));
    shell.write("rows.csv", "order,to,amount,tag\n301,dev:2,5,7\n302,dev:2,5,\n");
    assert_eq!(scene.failure("pay rows.csv --from dev:0 --check")["unpaid"][0]["order"], "302");
}

#[test]
fn b2015_refused_orders_neither_slow_the_others_nor_make_each_pay_for_a_record() {
    const ORDER_BYTES: usize = 500;
    let scene @ Scene { shell, gateway, .. } = &Scene::on_devnet("--wallets 3");
    shell.ok(&scene.at("account set --from dev:0 --orders"));
    shell.ok(&scene.at("account set --from dev:2 --require-tag"));
    gateway.state().held = (vec!["/v1/transfers".into()], Duration::from_millis(200));
    let pay = |rows: Vec<(u64, u32)>| {
        let rows = String::from_iter(rows.into_iter().map(|(order, to)| format!("{order},dev:{to},1\n")));
        shell.write("rows.csv", format!("order,to,amount\n{rows}"));
        shell.exits(1, &format!("pay rows.csv --from dev:0 --node {}/a", gateway.url))
    };
    assert!(pay((0..600).map(|it| (1_000 * it, 2)).collect()).contains("\n0 of 600"));
    let length =
        |head: &String| head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let largest: Option<usize> = gateway.state().heads.iter().filter_map(length).max();
    assert!(largest > Some(32 * ORDER_BYTES), "no more than 32 were ever on their way: {largest:?}");

    assert!(pay((0..101).map(|it| (it, if it == 0 { 2 } else { 1 })).collect()).contains("100 of 101 rows"));
    let lines = shell.ok(&scene.at("history dev:1 --csv"));
    let buyers = lines.lines().skip(1).filter(|it| it.split(',').nth(6) != Some("1")).count();
    assert!(buyers < 10, "{lines}");
}

/// Two runs sign one transfer by a chance of one in 256, so a round may be wrong.
#[test]
fn b2011_of_two_runs_that_both_hear_pending_only_one_says_that_it_was_first() {
    let scene @ Scene { shell, .. } =
        &Scene::on_devnet("--wallets 2 --slot-ms 2000 --blocks-per-slot 1 --opening-fee 0");
    shell.ok(&scene.at("account set --from dev:0 --orders"));
    let firsts = |order| {
        let send =
            || shell.json(&scene.at(&format!("send --from dev:0 --to dev:1 --amount 5 --order {order}")));
        std::thread::scope(|scope| {
            [scope.spawn(send), scope.spawn(send)].map(|it| it.join().unwrap()["earlier"] == false)
        })
    };
    assert!((0..4).map(firsts).filter(|it| *it == [true, true]).count() <= 2);
}

#[test]
fn b2016_an_order_that_has_expired_is_to_be_built_again() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    let built =
        shell
            .json(&scene.at(
                "transfer build --from dev:0 --to dev:1 --amount 5 --order 1 --valid-for 1 --out u.json",
            ));
    shell.ok("transfer sign u.json --key dev:0 --genesis net/genesis.json --yes --out signed.json");
    let last = built["transfer"]["last_valid_slot"].as_u64();
    let chain = read_chain(&shell.path("net/genesis.json")).unwrap();
    until(|| {
        shell.ok(&scene.at("balance dev:0 --proof proof.json"));
        let beat = serde_json::from_value(shell.read_json("proof.json")["finality"]["header"]["beat"].take())
            .unwrap();
        Some(chain.slot_of(beat).0.into()) > last
    });
    shell.fails(&scene.at("transfer submit signed.json --timeout 30"), "build it again with --order 1");
}

#[test]
fn b2010_the_check_of_the_funds_waits_for_a_node_that_is_down() {
    let Scene { shell, gateway, node, .. } = &Scene::taking_orders();
    shell.write("rows.csv", "order,to,amount\n1,dev:1,5\n");
    gateway.state().node.clear();
    let mut pay =
        shell.start(&format!("pay rows.csv --from dev:0 --genesis net/genesis.json --node {}", gateway.url));
    pay.wait_until(|| gateway.state().heads.len() > 15);
    gateway.state().node = node.clone();
    assert!(pay.end().success());
}

#[test]
fn b2017_a_proxy_that_says_too_many_gets_the_rest_that_it_asks_for() {
    let Scene { shell, gateway, .. } = &Scene::taking_orders();
    gateway.state().too_many = 2;
    let began = Instant::now();
    shell.ok(&format!("send --from dev:0 --to dev:1 --amount 5 --order 1 --node {}", gateway.url));
    assert!(began.elapsed() >= Duration::from_secs(4));
}

#[test]
fn b2102_a_refusal_that_a_proof_belies_does_not_stand() {
    let Scene { shell, gateway, .. } = &Scene::taking_orders();
    for (order, code) in ["no_orders", "insufficient_funds"].into_iter().enumerate() {
        gateway.state().refusals = vec![code; 12];
        shell.ok(&format!("send --from dev:0 --to dev:1 --amount 5 --order {order} --node {}", gateway.url));
    }
}

#[test]
fn an_earlier_releases_node_does_not_make_an_order_seem_badly_signed() {
    let Scene { shell, gateway, .. } = &Scene::with_wallets(2);
    gateway.state().refusals = vec!["bad_signature"];
    shell.fails(
        &format!("send --from dev:0 --to dev:1 --amount 5 --order 1 --node {}", gateway.url),
        "version 9",
    );
}

#[test]
fn b2236_a_file_of_orders_that_gives_up_lists_each_unpaid_row() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    let rows = |count| {
        format!("order,to,amount\n{}", String::from_iter((0..count).map(|it| format!("{it},dev:1,5\n"))))
    };
    shell.write("rows.csv", rows(2));
    shell.ok(&scene.at("pay rows.csv --from dev:0"));
    shell.ok(&scene.at("account set --from dev:0 --no-orders"));
    shell.write("rows.csv", rows(40));
    let ends = scene.failure("pay rows.csv --from dev:0");
    let listed = Vec::from_iter(ends["unpaid"].as_array().unwrap().iter().map(|it| it["order"].clone()));
    assert!((2..40).all(|it| listed.contains(&it.to_string().into())), "{ends}");
    assert_eq!(ends["paid"], 40 - listed.len());
}

#[test]
fn b2237_a_check_leaves_a_spending_key_its_reserve() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    let key = shell.ok("wallet new till.key");
    shell.ok(&scene.at(&format!("account set --from dev:0 --spending-key {key}")));
    let balance: u64 = shell.json(&scene.at("balance dev:0"))["balance"].as_str().unwrap().parse().unwrap();
    shell.write("rows.csv", format!("id,to,amount\na,dev:1,{}\n", balance - 2));
    shell.ok(&scene.at("pay rows.csv --check --from dev:0"));
    shell.fails(
        &scene.at("pay rows.csv --check --from till.key --account dev:0"),
        "a spending key must leave",
    );
}

#[test]
fn b2240_a_cold_order_is_told_at_once_that_it_lacks_a_fee_or_that_its_number_is_used() {
    let scene @ Scene { shell, gateway, .. } = &Scene::taking_orders();
    let sign = |name: &str, options: &str| {
        let build = format!(
            "transfer build --from dev:0 --to dev:1 --amount 5 --order 1 --out {name}.json {options}"
        );
        let built = shell.ok(&scene.at(&build));
        shell.ok(&format!(
            "transfer sign {name}.json --key dev:0 --genesis net/genesis.json --yes --out {name}"
        ));
        built
    };
    sign("cheap", "--fee 1");
    shell.fails(&format!("transfer submit cheap --timeout 20 --node {}", gateway.url), "record_fee_missing");
    assert_eq!(gateway.state().heads.iter().filter(|it| it.starts_with("POST /v1/transfers")).count(), 1);

    assert!(!sign("first", "").contains("is used already"));
    assert_eq!(shell.json(&scene.at("transfer submit first"))["earlier"], false);
    assert!(sign("second", "--fee 77").contains("order 1 is used already"));
    assert_eq!(shell.json(&scene.at("transfer submit second"))["earlier"], true);
}

#[test]
fn b2261_an_old_proof_of_the_funds_lets_no_order_through() {
    let scene @ Scene { shell, gateway, node, .. } = &Scene::taking_orders();
    shell.ok(&scene.at("balance dev:0 --proof proof.json"));
    let path = format!("/v1/accounts/{}/proof", Wallet::dev(0).address());
    let mut as_served = shell.read_json("proof.json");
    as_served.as_object_mut().unwrap().remove("handovers");
    gateway.state().old_answer = Some((path, as_served.to_string()));
    shell.ok(&scene.at("send --from dev:0 --to dev:1 --amount 500000000 --order 1"));
    shell.write("rows.csv", "order,to,amount\n2,dev:2,300000000\n3,dev:3,300000000\n");
    shell.fails(
        &format!("pay rows.csv --from dev:0 --node {}/a,{node}", gateway.url),
        "the wallet holds 4999",
    );
    assert_eq!(scene.orders(), [(1, 500_000_000)]);
}

#[test]
fn b2262_a_file_that_is_paid_in_part_is_finished_though_look_ups_are_slow() {
    let scene @ Scene { shell, gateway, .. } = &Scene::taking_orders();
    let pay = |rows: std::ops::Range<u64>, node: &str| {
        let rows = String::from_iter(rows.map(|it| format!("{it},dev:1,999000\n")));
        shell.write("rows.csv", format!("order,to,amount\n{rows}"));
        gateway.state().heads.clear();
        shell.ok(&format!("pay rows.csv --from dev:0 --timeout 60 --node {node}"));
    };
    pay(500..1_000, &scene.node);
    let orders = format!("/v1/accounts/{}/orders", Wallet::dev(0).address());
    gateway.state().held = (vec![orders.clone()], Duration::from_secs(3));
    pay(0..1_000, &format!("{}/a", gateway.url));
    let look_ups = gateway.state().heads.iter().filter(|it| it.contains(&orders)).count();
    assert!((1..250).contains(&look_ups), "{look_ups}");
}

#[test]
fn b2264_a_check_fails_for_a_fee_over_the_most_and_for_a_key_that_is_not_the_accounts() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    shell.write("rows.csv", "order,to,amount\n1,dev:1,5\n2,dev:77,5\n");
    let unpaid = scene.failure("pay rows.csv --from dev:0 --check --max-fee 2")["unpaid"].take();
    assert_eq!((&unpaid[0]["order"], &unpaid[1]), (&"2".into(), &Value::Null));
    shell.ok(&scene.at(&format!("account set --from dev:0 --spending-key {}", Wallet::dev(2).address())));
    for text in ["order,to,amount\n1,dev:1,5\n", "id,to,amount\nrent,dev:1,5\n"] {
        shell.write("rows.csv", text);
        let check = |key| scene.at(&format!("pay rows.csv --from dev:{key} --account dev:0 --check"));
        shell.fails(&check(3), "not the account's spending key");
        shell.ok(&check(2));
    }
}

#[test]
fn b2265_a_cancelled_row_takes_no_funds_from_the_others() {
    let scene @ Scene { shell, .. } = &Scene::taking_orders();
    shell.ok(&scene.at("order cancel 20 --from dev:0"));
    shell.write("rows.csv", "order,to,amount\n20,dev:77,600000000\n21,dev:1,600000000\n");
    assert!(shell.exits(1, &scene.at("pay rows.csv --from dev:0")).contains("was cancelled"));
    assert_eq!(scene.orders(), [(20, 0), (21, 600_000_000)]);
}
