use serde_json::{Value, json};
use tessel_protocol::Address;

use crate::devnet::start;
use crate::shell::Shell;

const WORDS: &str = "legal winner thank year wave sausage worth useful legal winner thank yellow";

/// The keys are those that @scure/bip39 and micro-key-producer derive. If they change, deposits are lost.
#[test]
fn a_mnemonics_wallets_are_those_that_other_software_derives() {
    let shell = Shell::new();
    shell.write_secret("words", WORDS.replace(' ', " \n").to_uppercase());
    shell.write_secret("phrase", "pässwörd ﬁ\r\n");
    let first = shell.ok("wallet derive --mnemonic words --index 0 first.key");
    let last =
        shell.ok("wallet derive --mnemonic words --passphrase-file phrase --index 2147483647 last.key");
    assert_eq!(
        shell.read("first.key").trim(),
        "4aacc118bddec6fc9415c73f9df375b213231f7cdeb6458ab546c60c8e95b78f"
    );
    assert_eq!(
        shell.read("last.key").trim(),
        "ff7e3129431c699c4803edc76f51c1237b4ba892d9b193bb95a40f2fc646f2d4"
    );

    shell.ok("wallet addresses --mnemonic words --count 3 --out first.csv");
    assert!(shell.read("first.csv").starts_with(&format!("0,{first}\n1,tsl1")));
    let to_the_end = "wallet addresses --mnemonic words --passphrase-file phrase --first 2147483647";
    shell.fails(&format!("{to_the_end} --count 2 --out last.csv"), "last wallet is");
    shell.fails(&format!("{to_the_end} --count 1 --out words"), "cannot create");
    shell.ok(&format!("{to_the_end} --count 1 --out last.csv"));
    assert_eq!(shell.read("last.csv"), format!("2147483647,{last}\n"));
    shell.fails("wallet derive --mnemonic words --index 2147483648 wrapped.key", "last wallet is");
    shell.fails("wallet mnemonic words", "cannot create");
    shell.write_secret("phrase", "\n");
    shell.fails(&format!("{to_the_end} --count 1 --out other.csv"), "is empty");
    shell.write("public", WORDS);
    shell.fails("wallet derive --mnemonic public --index 0 other.key", "chmod 600");
}

#[test]
fn a_transfer_is_built_online_signed_offline_and_paid_once() {
    let (online, offline) = (Shell::new(), Shell::new());
    let (_devnet, nodes) = start(&online, "--validators 1 --wallets 2 --slot-ms 500");
    let node = format!("--node {} --genesis net/genesis.json", nodes[0]);
    offline.write("genesis.json", online.read("net/genesis.json"));
    let cold = offline.ok("wallet mnemonic words");
    assert_eq!(offline.read("words").split_whitespace().count(), 24);
    online.ok(&format!("send {node} --from dev:0 --to {cold} --amount 100"));

    let build = format!("transfer build {node} --from {cold} --to dev:1 --tag 7");
    let warned = online.ok(&format!("{build} --amount 100 --nonce 1 --out early.json"));
    assert!(warned.contains("nonces from 0") && warned.contains("holds only 100"), "{warned}");
    online.ok(&format!("{build} --amount 40 --fee 2 --nonce 0 --out unsigned.json"));
    let unsigned = online.read_json("unsigned.json");

    let sign = "transfer sign unsigned.json --genesis genesis.json --out signed.json --mnemonic words";
    let forgeries: [(&str, Value, &str); 5] = [
        ("chain", json!("00".repeat(32)), "another chain"),
        ("fee", json!("111"), "--max-fee 111"),
        ("to", json!(Address([0; 32])), "low order"),
        ("amount", json!(u64::MAX.to_string()), "2^64"),
        ("memo", json!("sign this"), "unknown field"),
    ];
    for (field, value, complaint) in forgeries {
        let mut forged = unsigned.clone();
        forged[field] = value;
        offline.write("unsigned.json", forged);
        offline.fails(&format!("{sign} --index 0 --yes"), complaint);
    }
    offline.write("unsigned.json", &unsigned);
    offline.fails(&format!("{sign} --index 1 --yes"), "and this key is");
    for answer in ["", "no\n"] {
        assert!(
            !offline.typing(answer, &format!("{sign} --index 0")).0 && !offline.path("signed.json").exists()
        );
    }
    let (signed, shown) = offline.typing("yes\n", &format!("{sign} --index 0"));
    assert!(
        signed
            && shown.contains("40 (fee 2, nonce 0, tag 7)")
            && shown.contains(unsigned["to"].as_str().unwrap())
    );
    offline.ok("wallet derive --mnemonic words --index 0 cold.key");
    offline.ok("transfer sign unsigned.json --genesis genesis.json --key cold.key --yes --out same.json");
    assert_eq!(offline.read("same.json"), offline.read("signed.json"));

    online.write("altered.json", offline.read("signed.json").replace(r#""40""#, r#""41""#));
    online.fails(&format!("transfer submit altered.json {node}"), "nothing was sent");
    online.fails(&format!("transfer submit unsigned.json {node}"), "is not a signed transfer");
    online.write("signed.json", offline.read("signed.json"));
    for _ in 0..2 {
        online.ok(&format!("transfer submit signed.json {node} --receipt paid.json"));
    }
    online.ok("verify paid.json --genesis net/genesis.json");
    assert_eq!(online.json(&format!("balance {cold} {node}"))["balance"], "58");
    online.fails(&format!("{build} --amount 40 --nonce 0 --out again.json"), "nonce 0 is used");
}

#[test]
fn a_cold_key_pays_an_order_once_however_often_it_is_built() {
    let shell = Shell::new();
    let (_devnet, nodes) = start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let node = format!("--node {} --genesis net/genesis.json", nodes[0]);
    shell.ok(&format!("account set --from dev:0 --orders {node}"));
    let build = format!("transfer build {node} --from dev:0 --to dev:1 --amount 5");
    shell.fails(&format!("{build} --nonce {} --out change.json", 1u64 << 62), "below 2^62");
    let [first, second] = [900, 800].map(|life| {
        shell.ok(&format!("{build} --order 7 --valid-for {life} --out {life}.json"));
        shell.ok(&format!(
            "transfer sign {life}.json --genesis net/genesis.json --key dev:0 --yes --out {life}.signed"
        ));
        shell.json(&format!("transfer submit {life}.signed {node}"))["receipt"]["transfer"].take()
    });
    assert_eq!((&first, &second), (&shell.read_json("900.json"), &first));
    assert_eq!(shell.json(&format!("balance dev:1 {node}"))["balance"], "1000000005");
}
