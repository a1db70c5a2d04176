//! Payment requests, and key files with a password.

use std::io::{Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tessel_client::PaymentRequest;
use tessel_protocol::Chain;

use crate::devnet::start;
use crate::shell::Shell;

const GUIDE: &str = include_str!("../../../../docs/use/wallets.md");
const WITH: &str = "TESSEL_WALLET_PASSWORD_FILE";

pub fn pinned_genesis() -> Value {
    serde_json::from_str::<Value>(include_str!("../../../../docs/vectors-4.json")).unwrap()["genesis"].take()
}

/// Another program, which finds `tessel` by its name.
fn beside(shell: &Shell, program: &str) -> Command {
    let folder = Path::new(env!("CARGO_BIN_EXE_tessel")).parent().unwrap();
    let path = format!("{}:{}", folder.display(), std::env::var("PATH").unwrap());
    let mut command = Command::new(program);
    command.current_dir(shell.path("")).env_clear().env("PATH", path).env("HOME", shell.path("home"));
    command
}

/// Types each answer at a terminal once it is asked for. Returns whether the command succeeded, and what it showed.
fn at_a_terminal(shell: &Shell, line: &str, answers: &[&str]) -> (bool, String) {
    let mut script = beside(shell, "script");
    script.args(["-qec", &format!("tessel {line}"), "/dev/null"]);
    let mut child = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut keys, mut screen) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
    for answer in answers {
        let mut letter = [0];
        while &letter != b":" {
            screen.read_exact(&mut letter).unwrap();
        }
        writeln!(keys, "{answer}").unwrap();
    }
    let shown = std::io::read_to_string(screen).unwrap();
    (child.wait().unwrap().success(), shown)
}

#[test]
fn requests_are_read_refused_and_written_as_the_vectors_say() {
    let chain = Chain::new(serde_json::from_value(pinned_genesis()).unwrap()).unwrap();
    let vectors: Value =
        serde_json::from_str(include_str!("../../../../docs/vectors-requests.json")).unwrap();
    let read = |vector: &Value| PaymentRequest::read(vector["uri"].as_str().unwrap(), &chain);
    for vector in vectors["valid"].as_array().unwrap() {
        let (request, wanted) = (read(vector).unwrap(), &vector["request"]);
        let [amount, tag] = [request.amount, request.tag].map(|it| it.map(|number| number.to_string()));
        assert_eq!(json!([request.to, amount, tag]), json!([wanted["to"], wanted["amount"], wanted["tag"]]));
        let written = request.to_string();
        assert_eq!(vector.get("written").unwrap_or(&vector["uri"]), &written);
        assert!((0..written.len()).all(|end| written[..end].parse::<PaymentRequest>().is_err()));
    }
    for vector in vectors["invalid"].as_array().unwrap() {
        let refusal = read(vector).expect_err(&vector.to_string()).to_string();
        assert!(refusal.contains(vector["cause"].as_str().unwrap()), "{vector}: {refusal}");
    }
}

#[test]
fn the_guide_works_as_it_is_written_and_nothing_else_gets_paid() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let script = String::from_iter(GUIDE.split("```").filter_map(|block| block.strip_prefix("sh\n")));
    let variables = [("TESSEL_NODE", &*nodes[0]), ("TESSEL_GENESIS", "net/genesis.json")];
    let output = beside(&shell, "bash").args(["-ec", &script]).envs(variables).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let node = format!("--node {} --genesis net/genesis.json", nodes[0]);
    let balance = |wallet: &str| shell.json(&format!("balance {wallet} {node}"))["balance"].take();
    assert_eq!([balance("shop.key"), balance("b.share")], ["387", "599"]);

    let (request, send) = ("request --to shop.key --genesis", format!("send {node} --from dev:0"));
    shell.write("other.json", pinned_genesis());
    let elsewhere = shell.ok(&format!("{request} other.json --amount 5"));
    shell.fails(&format!("{send} --request {elsewhere}"), "is for another chain");
    let next = shell.ok(&format!("{request} net/genesis.json --amount 500 --tag 43"));
    shell.fails(&format!("verify paid.json --genesis net/genesis.json --request {next}"), "tag is 42");
    shell.fails(&format!("{send} --request {next} --amount 50"), "is for 500");
    shell.fails(&format!("{send} --to {next} --amount 500"), "as --request");
    shell.write("open.txt", format!("\u{feff}{}\r\n", shell.ok(&format!("{request} net/genesis.json"))));
    shell.fails(&format!("{send} --request open.txt"), "give --amount");
    shell.fails(&format!("{send} --request open.txt --amount 21"), "tag_missing");
    shell.ok(&format!("{WITH}=password account set {node} --from shop.key --no-require-tag"));
    shell.ok(&format!("{send} --request open.txt --amount 21"));
    shell.fails(&format!("{request} net/genesis.json --qr order-42.svg"), "cannot create");

    shell.write("payroll.csv", "id,to,amount\nwage,dev:1,9\n");
    shell.fails(&format!("pay payroll.csv {node} --from shop.key"), WITH);
    shell.ok(&format!("{WITH}=password pay payroll.csv {node} --from shop.key"));
    shell.fails(&format!("send {node} --from a.share --to dev:1 --amount 1"), "one share of a key");
    assert_eq!(balance("shop.key"), "397");
}

#[test]
fn b1160_a_request_with_no_tag_is_not_met_by_a_payment_with_one() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let [plain, tagged] = [("plain", ""), ("tagged", "--tag 0")].map(|(name, tag)| {
        let request = shell.ok(&format!("request --to dev:1 --genesis net/genesis.json --amount 5 {tag}"));
        shell.ok(&format!("send --node {} --from dev:0 --request {request} --receipt {name}", nodes[0]));
        shell.ok(&format!("verify {name} --genesis net/genesis.json --request {request}"));
        request
    });
    shell.fails(&format!("verify tagged --genesis net/genesis.json --request {plain}"), "tag is 0");
    shell.fails(&format!("verify plain --genesis net/genesis.json --request {tagged}"), "tag is missing");
    shell.ok("verify tagged --genesis net/genesis.json --to dev:1 --amount 5");
}

#[test]
fn a_key_under_a_password_signs_as_before_and_only_with_that_password() {
    let shell = Shell::new();
    let address = shell.ok("wallet new key");
    crate::shares::write_unsigned(&shell, &address, 5);
    let (seed, sign) =
        (shell.read("key"), "transfer sign unsigned.json --genesis genesis.json --key key --yes --out");
    shell.ok(&format!("{sign} before.json"));
    shell.write("right", "correct horse\n");
    shell.write("wrong", "correct house\n");
    shell.fails("wallet password key --new-password-file ./key", "its own password");
    shell.ok("wallet password key --new-password-file right");
    assert!(!shell.read("key").contains(seed.trim()));
    assert_eq!(shell.ok("wallet address key"), address);
    shell.fails(&format!("{sign} after.json"), "no terminal");
    shell.fails(&format!("{WITH}=wrong {sign} after.json"), "not the password");
    assert!(at_a_terminal(&shell, &format!("{sign} after.json"), &["correct horse "]).0);
    assert_eq!(shell.read("after.json"), shell.read("before.json"));

    let mut damaged = shell.read_json("key");
    damaged["crypto"]["cipher"]["params"]["iv"] = "00".repeat(16).into();
    shell.write_secret("key", damaged);
    shell.fails(&format!("{WITH}=right {sign} damaged.json"), "is damaged");
}

#[test]
fn at_a_terminal_a_new_password_is_typed_twice_and_a_request_is_drawn() {
    let shell = Shell::new();
    let (is_made, shown) = at_a_terminal(&shell, "wallet new key --password", &["one", "other"]);
    assert!(!is_made && shown.contains("differ") && !shell.path("key").exists(), "{shown}");
    assert!(at_a_terminal(&shell, "wallet new key --password", &["one", "one"]).0);
    assert_eq!(shell.read_json("key")["crypto"]["kdf"]["function"], "scrypt");
    shell.write("genesis.json", pinned_genesis());
    let (_, shown) = at_a_terminal(&shell, "request --to key --genesis genesis.json", &[]);
    assert!(shown.contains("█▀▀▀▀▀█") && shown.contains("tessel:tsl1"), "{shown}");
}
