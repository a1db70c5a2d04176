//! docs/operate/seats.md, followed to the letter.

use std::net::SocketAddr;

use serde_json::{Value, json};
use tessel_node::devnet::free_addresses;
use tessel_node::founding::read_chain;
use tessel_protocol::escrow;

use crate::founding::{found_under_old_rules, found_with};
use crate::shell::{Background, Shell, until};

struct Operators {
    shell: Shell,
    addresses: Vec<SocketAddr>,
}

impl Operators {
    /// The commands under a heading, for the node of this number and its owner.
    fn guide<const N: usize>(&self, heading: &str, node: usize, owner: &str) -> [String; N] {
        let page = include_str!("../../../../docs/operate/seats.md");
        let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
        let words = [
            ("HOME", format!("v{node}")),
            ("NAME", format!("v{node}")),
            ("PUBLIC", self.addresses[node].to_string()),
            ("OWNER", format!("{owner}.key")),
            ("ADDRESS", self.shell.read(owner)),
            ("NETWORK", "net".into()),
            ("URL", self.url(3)),
        ];
        let fill = |line: &str| words.iter().fold(line.to_owned(), |line, (word, it)| line.replace(word, it));
        Vec::from_iter(section.lines().filter_map(|line| line.strip_prefix("tessel ")).map(fill))
            .try_into()
            .unwrap()
    }

    fn url(&self, node: usize) -> String {
        format!("http://{}", self.addresses[node])
    }

    fn status(&self, node: usize) -> Value {
        self.shell.status(&self.url(node)).1
    }

    fn shows(&self, words: &str) -> bool {
        let [.., status] = self.guide::<5>("Joining", 3, "founder");
        String::from_utf8(self.shell.output(status.split(' '), []).stdout).unwrap().contains(words)
    }

    fn start(&self, node: usize) -> Background {
        let [keys, init, run, ..] = self.guide::<5>("Joining", node, "founder");
        self.shell.ok(&keys);
        self.shell.ok(&format!("{init} --http {}", self.addresses[node]));
        self.shell.start(&run)
    }

    fn is_counted(&self, node: usize) -> bool {
        self.status(node)["own_votes"] == "counted"
    }

    fn pay(&self, node: usize, payee: &str, amount: u64, receipt: &str) {
        let (url, to) = (self.url(node), self.shell.read(payee));
        self.shell.ok(&format!(
            "send --node {url} --from treasury.key --to {to} --amount {amount} --receipt {receipt}"
        ));
    }
}

#[test]
fn validators_join_rotate_and_leave_a_chain_that_was_founded_without_seats() {
    let all @ Operators { shell, addresses } =
        &Operators { shell: Shell::new(), addresses: free_addresses(7).unwrap() };
    found_under_old_rules(shell, &addresses[..4], "--slot-ms 1000 --epoch-slots 0");
    let mut nodes = Vec::from_iter((0..4).map(|node| shell.start(&format!("node --home v{node}"))));
    nodes[3].wait_until(|| (0..4).all(|node| shell.status(&all.url(node)).0 == 0));
    for (owner, funds) in [("founder", 50), ("joiner", 150), ("doubter", 150)] {
        shell.write(owner, shell.ok(&format!("wallet new {owner}.key")));
        all.pay(3, owner, funds, &format!("{owner}.json"));
    }

    let [_, claim] = all.guide("Opening", 0, "founder");
    shell.fails(&claim, "must first vote for version 6");
    for node in 0..4 {
        shell.ok(&format!("{} --epoch-slots 3", all.guide::<2>("Opening", node, "founder")[0]));
    }
    until(|| all.shows("deposit 100, seats 5"));
    shell.fails(&all.guide::<2>("Leaving", 0, "founder")[0], "must claim its own first");
    shell.ok(&claim);
    shell.fails(&all.guide::<2>("Opening", 0, "joiner")[1], "has an owner already");

    nodes.push(all.start(4));
    let join = |node, owner| all.guide::<5>("Joining", node, owner)[3].clone();
    shell.ok(&format!("{} --unsigned late.json", join(4, "doubter")));
    shell.ok(
        "validator sign late.json --genesis net/genesis.json --key doubter.key --out late-signed.json --yes",
    );
    shell.ok(&join(4, "joiner"));
    // B900: an order that was signed before its key was taken pays no deposit.
    shell.fails(&format!("validator submit late-signed.json --node {}", all.url(3)), "nothing was sent");
    shell.fails(&join(4, "joiner"), "nothing was sent");
    shell.fails(&join(4, "doubter"), "one of these keys");
    nodes[4].wait_until(|| all.is_counted(4));

    nodes.push(all.start(5));
    let [draft, sign, submit] = all.guide("Keeping", 5, "founder");
    shell.ok(&draft);
    let mut forged = shell.read_json("order.json");
    forged["deposit"] = shell.read_json("joiner.json")["transfer"].take();
    forged["deposit"]["from"] = json!(shell.read("founder"));
    forged["deposit"]["last_valid_slot"] = forged["order"]["last_valid_slot"].clone();
    shell.write("forged.json", forged);
    shell.fails(
        &format!("{} --yes", sign.replace("order.json", "forged.json")),
        "is not this order's deposit",
    );
    let (is_signed, shown) = shell.typing("yes\n", &sign);
    let key = shell.read_json("v5/entry.json")["validator"]["vote_key"].take();
    assert!(is_signed && shown.contains(key.as_str().unwrap()), "{shown}");
    assert_eq!(shell.json(&submit)["height"], shell.json(&submit)["height"]);
    nodes[5].wait_until(|| all.is_counted(5));
    until(|| all.shows("since its owner replaced its key"));
    shell.fails(&all.guide::<1>("Changing", 5, "founder")[0], "one of these keys has had a seat");

    // A join whose node never runs is taken back, and costs only fees.
    shell.ok(&all.guide::<5>("Joining", 6, "doubter")[0]);
    shell.ok(&join(6, "doubter"));
    until(|| all.shows("\"v6\" joins"));
    let [leave, withdraw] = all.guide("Leaving", 6, "doubter");
    shell.fails(&withdraw, "leave first");
    shell.ok(&leave);
    until(|| all.status(3)["seats"]["registry"]["queue"] == json!([]));
    assert_eq!(shell.json(&withdraw)["order"]["action"]["amount"], "114");

    let [leave, withdraw] = all.guide("Leaving", 4, "joiner");
    shell.ok(&leave);
    until(|| all.shows("since its owner asked; its deposit is frozen"));
    shell.fails(&withdraw, "answers for a key that has left");
    nodes[4].wait_until(|| matches!(shell.status(&all.url(4)), (0, status) if status["validator"].is_null()));

    // Of the four that are left, the rotated key is now needed.
    nodes.drain(..2);
    all.pay(4, "joiner", 1, "last.json");
    drop(nodes);
    shell.ok("verify founder.json last.json --genesis net/genesis.json");
    assert!(shell.ok("verify last.json --genesis net/genesis.json").contains("even after it left"));
}

#[test]
fn b992_a_journal_learns_of_payments_from_before_most_keys_changed() {
    let all @ Operators { shell, addresses } =
        &Operators { shell: Shell::new(), addresses: free_addresses(6).unwrap() };
    found_with(shell, &addresses[..4], -5, "--slot-ms 1000 --epoch-slots 3 --deposit 100");
    let mut nodes = Vec::from_iter((0..4).map(|node| shell.start(&format!("node --home v{node}"))));
    nodes[3].wait_until(|| (0..4).all(|node| shell.status(&all.url(node)).0 == 0));
    for owner in ["founder", "other"] {
        shell.write(owner, shell.ok(&format!("wallet new {owner}.key")));
        all.pay(3, owner, 50, &format!("{owner}.json"));
    }
    for (old, new, owner) in [(0, 4, "founder"), (1, 5, "other")] {
        shell.ok(&all.guide::<2>("Opening", old, owner)[1]);
        nodes.push(all.start(new));
        shell.ok(&all.guide::<1>("Changing", new, owner)[0]);
        nodes[new].wait_until(|| all.is_counted(new));
    }
    let send = format!("send --node {} --from treasury.key --to founder.key --journal new", all.url(3));
    shell.ok(&format!("{send} --id a --amount 7"));
    shell.fails(&format!("{send} --id b --amount 50"), "which is not in this journal, has PAID");
}

#[test]
fn b652_the_balances_for_a_new_chain_give_each_deposit_back_even_to_an_owner_with_no_account() {
    let all @ Operators { shell, addresses } =
        &Operators { shell: Shell::new(), addresses: free_addresses(2).unwrap() };
    found_with(shell, &addresses[..1], -5, "--slot-ms 500 --deposit 100 --seats 4 --epoch-slots 1000");
    let mut node = shell.start("node --home v0");
    node.wait_until(|| shell.status(&all.url(0)).0 == 0);
    let chain = read_chain(&shell.path("net/genesis.json")).unwrap().id();
    for owner in ["sponsored", "waiting"] {
        shell.write(owner, shell.ok(&format!("wallet new {owner}.key")));
        shell.write("escrow", escrow(chain, shell.read(owner).parse().unwrap()));
        all.pay(0, "escrow", 120, &format!("{owner}.json"));
    }
    all.pay(0, "waiting", 7, "own.json");
    shell.ok(&format!("keys new --home v1 --name v1 --address {}", addresses[1]));
    shell.ok(&format!("validator join --home v1 --owner sponsored.key --node {}", all.url(0)));
    drop(node);

    shell.ok("state --home v0 --balances after.csv");
    let due =
        [("waiting", 127), ("sponsored", 118)].map(|(owner, has)| format!("{},{has}", shell.read(owner)));
    // A comment and the treasury come first.
    assert_eq!(Vec::from_iter(shell.read("after.csv").lines().skip(2)), due);
}
