//! Each row of a file is paid once, and the statements show it.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use nix::sys::signal::Signal;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::Value;
use tessel_protocol::Wallet;

use crate::devnet;
use crate::gateway::{Scene, Transfers};
use crate::shell::{Shell, until};

#[path = "../../../client/examples/shop.rs"]
mod shop;

const GUIDE: &str = include_str!("../../../../docs/use/statements.md");

impl Scene {
    pub fn line(&self, command: &str) -> String {
        format!("{command} --from dev:0 --journal journal --node {}", self.node)
    }

    /// Kills a command once the gateway has dealt with its transfers. The path makes it send batches.
    pub fn interrupt_batches(&self, transfers: Transfers, command: &str) {
        let before = self.paid();
        let line = self.line(command).replace(&self.node, &format!("{}/a", self.gateway.url));
        self.kill_once_sent(transfers, &line, "/a/v1/transfers", || self.paid() != before);
    }

    /// How often the payer has paid each amount.
    pub fn paid(&self) -> BTreeMap<u64, usize> {
        let lines = self.shell.ok(&format!("history dev:0 --json --node {}", self.node));
        let mut paid = BTreeMap::new();
        lines
            .lines()
            .filter(|line| !line.starts_with("warning"))
            .for_each(|line| *paid.entry(amount(line)).or_default() += 1);
        paid
    }
}

fn amount(line: &str) -> u64 {
    serde_json::from_str::<Value>(line).unwrap()["transfer"]["amount"].as_str().unwrap().parse().unwrap()
}

fn in_guide(language: &str) -> impl Iterator<Item = &'static str> {
    GUIDE.split("```").filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

#[test]
fn the_guide_works_as_it_is_written() {
    let Scene { shell, node, .. } = &Scene::with_wallets(4);
    shell.write("payroll.csv", in_guide("csv").next().unwrap());
    let (mut printed, (watched, pipe)) = (Vec::new(), std::io::pipe().unwrap());
    let mut watches = Vec::new();
    for line in in_guide("sh").flat_map(str::lines).filter_map(|line| line.strip_prefix("tessel ")) {
        let line = line.split(" > ").next().unwrap().replace("$NODE", node);
        match line.starts_with("watch") {
            true => watches.push(shell.start_into(&line, pipe.try_clone().unwrap())),
            false => printed.push(shell.ok(&line)),
        }
    }
    let [_, checked, paid, text, csv] = &printed[..] else { panic!("{printed:?}") };
    assert!(checked.contains("Nothing was sent") && paid.starts_with("3 of 3 rows are paid"));
    assert_eq!((text.lines().count(), csv.lines().count()), (4, 5));
    // The change and the first order each pay for a record.
    assert!(csv.contains(&format!(",{},2701001", 1_000_000_000 - 7_350 - 4 - 2 * 30)), "{csv}");

    let received = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(shop::run(node, shell.read("net/genesis.json").as_bytes()));
    assert_eq!(received.unwrap(), 25);
    let example = include_str!("../../../client/examples/shop.rs");
    assert!(in_guide("rust").next().unwrap().lines().all(|line| example.contains(line)));
    let lines =
        BufReader::new(watched).lines().map(Result::unwrap).filter(|line| !line.starts_with("warning"));
    let mut amounts = Vec::from_iter(lines.take(3).map(|line| amount(&line)));
    amounts[..2].sort();
    assert_eq!(amounts, [2_500, 3_100, 25]);

    let proved: Value =
        serde_json::from_str(&shell.ok(&format!("history dev:2 --receipts --node {node}"))).unwrap();
    shell.write("receipt.json", &proved["receipt"]);
    shell.ok("verify receipt.json --genesis net/genesis.json --amount 3100");
}

#[test]
fn a_killed_run_is_finished_whatever_was_sent_or_changed_meanwhile() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(4);
    shell.write("first.csv", "a,dev:1,1\nb,dev:1,1\nc,dev:50,2\nd,dev:50,3\n");
    scene.interrupt_batches(Transfers::Unanswered, "pay first.csv");
    assert_eq!(shell.json(&scene.line("send --to dev:1 --amount 1 --id b"))["earlier"], true);
    shell.ok(&scene.line("pay first.csv"));
    assert_eq!(scene.paid(), [(1, 2), (2, 1), (3, 1)].into());

    // Equal payments under other ids, and then a plain one, take the nonces of the transfers that were lost.
    shell.write("second.csv", "e,dev:1,4\nf,dev:1,5\ng,dev:1,6\nh,dev:1,7\n");
    scene.interrupt_batches(Transfers::Lost, "pay second.csv");
    shell.write("third.csv", "i,dev:1,4\n");
    shell.ok(&scene.line("pay third.csv"));
    shell.ok(&scene.line("send --to dev:1 --amount 8"));
    shell.write("second.csv", "j,dev:1,9\nh,dev:1,7\nf,dev:1,5\ne,dev:1,4\na,dev:1,1\n");
    assert_eq!(shell.json(&scene.line("pay second.csv"))["earlier"], 1);

    scene.interrupt_batches(Transfers::Unanswered, "send --to dev:1 --amount 10 --id k");
    shell.write("fourth.csv", "k,dev:1,10\ne,dev:1,4\n");
    shell.ok(&scene.line("pay fourth.csv --receipts receipts"));
    assert_eq!(shell.json(&scene.line("pay fourth.csv"))["earlier"], 2);
    assert_eq!(
        scene.paid(),
        [(1, 2), (2, 1), (3, 1), (4, 2), (5, 1), (7, 1), (8, 1), (9, 1), (10, 1)].into()
    );
    let receipts =
        Vec::from_iter(shell.read("receipts").lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    assert_eq!(Vec::from_iter(receipts.iter().map(|it| &it["id"])), ["k", "e"]);
    shell.write("receipt.json", &receipts[1]["receipt"]);
    shell.ok("verify receipt.json --genesis net/genesis.json --amount 4");
}

#[test]
fn a_row_that_may_have_been_paid_from_elsewhere_is_held_back() {
    let scene @ Scene { shell, node, .. } = &Scene::with_wallets(4);
    shell.write("payroll.csv", "a,dev:1,1\nb,dev:1,2\n");
    scene.interrupt_batches(Transfers::Lost, "pay payroll.csv");
    shell.ok(&format!("send --node {node} --from dev:0 --to dev:1 --amount 1 --journal elsewhere"));
    shell.fails(&scene.line("pay payroll.csv"), "Line 1 was held back");
    assert_eq!(scene.paid(), [(1, 1), (2, 1)].into());
    shell.ok(&scene.line("send --to dev:1 --amount 1 --id a --again"));
    shell.ok(&scene.line("pay payroll.csv"));
    assert_eq!(scene.paid(), [(1, 2), (2, 1)].into());
}

#[test]
fn one_bad_row_or_a_damaged_journal_stops_the_whole_file() {
    let scene @ Scene { shell, .. } = &Scene::with_wallets(4);
    shell.write("payroll.csv", "old,dev:1,1\n");
    shell.ok(&scene.line("pay payroll.csv"));
    for (row, words) in [
        ("good,dev:2,5", "line 4: line 2 has this id too"),
        ("old,dev:1,2", "line 4: this id is for another payment"),
        ("b,dev:2,999999999", "the wallet holds 999999998"),
        ("b,dev:2,1.000", "line 4: the amount"),
        ("b,dev:2,1,000", "line 4: it has more cells"),
        ("b,tsl1qqq,5", "line 4: the payee"),
        ("Total,,5", "line 4: it has no payee"),
        (",dev:2,5", "line 4: it has no id"),
        ("1.23457E+15,dev:2,5", "a spreadsheet has rounded"),
        ("12.0,dev:2,5", "added decimals"),
        ("b\tc,dev:2,5", "a control character"),
        ("#old,dev:1,1", "it may be a comment"),
        ("\"b,dev:2,5\nc,dev:2,5", "a quote opens here"),
    ] {
        shell.write("bad.csv", format!("id,to,amount\ngood,dev:1,5\n\n{row}\n"));
        shell.fails(&scene.line("pay bad.csv"), words);
    }
    for (header, words) in
        [("id,to,amount,memo", "may hold tags"), ("name,wallet,number,pay", "no header above it")]
    {
        shell.write("bad.csv", format!("{header}\na,dev:1,5,6\n"));
        shell.fails(&scene.line("pay bad.csv"), words);
    }
    shell.write("bad.csv", "id,to,amount,tag\na,dev:1,2,500,\n");
    shell.fails(&scene.line("pay bad.csv"), "if text has a comma, quote it");
    for rows in ["a,dev:1,2,500\n", "a,dev:1,2,500\nb,dev:2,900,\n"] {
        shell.write("bad.csv", rows);
        shell.fails(&scene.line("pay bad.csv"), "line 1: its last two cells may be an amount with a comma");
        shell.write("tagged.csv", format!("id,to,amount,tag\n{rows}"));
        assert_eq!(shell.json(&scene.line("pay tagged.csv --check"))["orders"][0]["tag"], "500");
    }
    shell.fails(&scene.line("send --to dev:1 --amount 2 --id old"), "is for another payment");

    shell.write("clean.csv", "é 1,dev:1,5,7\n2,dev:2,6\n");
    shell.write("saved.csv", "\u{feff}sep=;\r\nMay;;;;\r\nAmount;Name;To;ID;Tag\r\n5.00;\"A; B\";dev:1;é 1 ;7\r\n;;;;\r\n6;C;dev:2;2;\r\n");
    let [clean, saved] =
        ["clean", "saved"].map(|it| shell.json(&scene.line(&format!("pay {it}.csv --check"))));
    assert_eq!((&clean, &clean["cost"]), (&saved, &"13".into()));

    let first_in = |folder| std::fs::read_dir(folder).unwrap().next().unwrap().unwrap().path();
    let receipts = first_in(first_in(shell.path("journal")).join("paid"));
    let mut bytes = std::fs::read(&receipts).unwrap();
    bytes[5] ^= 1;
    std::fs::write(receipts, bytes).unwrap();
    shell.fails(&scene.line("pay payroll.csv"), "cannot tell what has been paid");
    assert_eq!(scene.paid(), [(1, 1)].into());
}

#[test]
fn b2014_a_row_that_nodes_would_refuse_is_named_and_holds_up_no_other() {
    let scene @ Scene { shell, node, .. } = &Scene::with_wallets(4);
    // This row has the next nonce by the time that its payee requires tags.
    shell.write("rows.csv", "early,dev:3,1\n");
    scene.interrupt_batches(Transfers::Lost, "pay rows.csv");
    (2..4).for_each(|it| _ = shell.ok(&format!("account set --from dev:{it} --require-tag --node {node}")));

    let rows = "id,to,amount,tag\nearly,dev:3,1,\na,dev:1,2,\nb,dev:2,3,\nc,dev:50,4,\nd,dev:2,5,7\n";
    shell.write("rows.csv", rows);
    for options in ["--check", "--timeout 20"] {
        let printed = shell.exits(1, &scene.line(&format!("pay rows.csv --max-fee 5 {options}")));
        for words in
            ["Line 2, id early: the payee", "Line 4, id b: the payee", "Line 5, id c: it needs a fee"]
        {
            assert!(printed.contains(words), "{printed}");
        }
    }
    assert_eq!(scene.paid(), [(2, 1), (5, 1)].into());
    shell.write("rows.csv", rows.replace("dev:2,3,", "dev:2,3,8"));
    let printed = shell.exits(1, &scene.line("pay rows.csv"));
    assert!(printed.contains("4 of 5 rows") && !printed.contains("may still be paid"), "{printed}");
    assert_eq!(scene.paid(), [(2, 1), (3, 1), (4, 1), (5, 1)].into());
}

#[test]
fn b2014_a_spending_key_pays_no_row_of_a_file_that_would_take_its_reserve() {
    let scene @ Scene { shell, node, .. } = &Scene::with_wallets(3);
    shell.ok(&format!("account set --from dev:0 --spending-key dev:2 --node {node}"));
    shell.write("rows.csv", "a,dev:1,5\nb,dev:1,999999960\n");
    shell.fails(
        &format!("pay rows.csv --from dev:2 --account dev:0 --timeout 20 --node {node}"),
        "must leave 11",
    );
    assert_eq!(scene.paid(), [(0, 1)].into());
}

/// `KILLS=500` makes it longer. Rows are equal in threes, so that one receipt taken for two would show.
#[test]
fn rows_are_paid_once_through_kills_at_any_moment() {
    let (shell, mut random) = (Shell::new(), StdRng::seed_from_u64(1));
    let (_devnet, mut nodes) = devnet::start(&shell, "--validators 4 --wallets 300 --slot-ms 1000");
    let wanted: u32 = std::env::var("KILLS").map_or(20, |kills| kills.parse().unwrap());
    let (mut ordered, mut rows, mut kills) = (Vec::new(), Vec::new(), 0);
    while kills < wanted {
        for number in (ordered.len() as u32..).take(if kills % 10 == 0 { 1_500 } else { 60 }) {
            let (to, amount, tag) = (Wallet::dev(1 + number / 3).address(), 1 + number / 3 % 50, number / 3);
            ordered.push(format!("{to},{amount},{tag}"));
            rows.push(format!("row {number},{to},{amount},{tag}\n"));
        }
        rows.shuffle(&mut random);
        nodes.shuffle(&mut random);
        // With no header, a file in which every tag has three digits is refused (B331).
        shell.write("payroll.csv", format!("id,to,amount,tag\n{}", rows.concat()));
        let line = format!("pay payroll.csv --from dev:0 --journal journal --node {}", nodes.join(","));
        let command = shell.start(&line);
        std::thread::sleep(Duration::from_millis(random.random_range(3..30_u64).pow(2)));
        kills += u32::from(command.stop(Signal::SIGKILL).code().is_none());
        if kills % 10 == 0 || kills == wanted {
            shell.ok(&line);
            rows.clear();
        }
    }
    let history = || shell.ok(&format!("history dev:0 --csv --node {}", nodes[0]));
    // The last receipts may have come from another node.
    until(|| history().lines().count() > ordered.len());
    let terms = |row: &str| [4, 5, 8].map(|cell| row.split(',').nth(cell).unwrap()).join(",");
    let mut paid = Vec::from_iter(history().lines().skip(1).map(terms));
    paid.sort();
    ordered.sort();
    assert!(paid == ordered, "{} were paid, and {} ordered", paid.len(), ordered.len());
    println!("{kills} kills, and {} rows paid once each", paid.len());
}

#[test]
fn b1163_a_pass_that_is_cut_short_does_not_lose_what_it_has_learnt_of_new_payees() {
    let Scene { shell, gateway, .. } = &Scene::with_wallets(2);
    shell.write("rows", String::from_iter((2..10_002).map(|row| format!("row-{row}x,dev:{row},1\n"))));
    gateway.state().lost_request = 95;
    let checked = shell.json(&format!("pay rows --check --from dev:0 --node {}", gateway.url));
    let asked = gateway.state().heads.iter().filter(|it| it.contains("/v1/balances")).count();
    assert!((101..130).contains(&asked), "{asked} requests, for 100 payees each");
    assert_eq!(checked["cost"], "120000");
}

#[test]
#[ignore = "takes 90 s, since it must outlast a transfer: run it with --ignored"]
fn b1059_a_lone_payroll_that_outlasts_a_transfers_life_keeps_its_fee() {
    const ROWS: u64 = 13_000;
    let scene @ Scene { shell, node, .. } =
        &Scene::on_devnet("--wallets 2 --slot-ms 4000 --blocks-per-slot 4 --slot-bytes 50000");
    shell.write("rows", String::from_iter((0..ROWS).map(|row| format!("row-{row}x,dev:1,1\n"))));
    shell.ok(&scene.line("pay rows"));
    let balance = shell.json(&format!("balance dev:0 --node {node}"));
    let spent = 1_000_000_000 - balance["balance"].as_str().unwrap().parse::<u64>().unwrap();
    assert_eq!(spent, 2 * ROWS);
}
