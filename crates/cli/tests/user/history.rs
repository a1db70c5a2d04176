//! An operator's old blocks: on another disk, as files, and given up.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::Value;
use tessel_node::devnet::free_addresses;

use crate::founding::found_with;
use crate::shell::Shell;

pub fn configure(shell: &Shell, home: &str, settings: &str) {
    let config = format!("{home}/config.toml");
    shell.write(&config, format!("{settings}\n{}", shell.read(&config)));
}

/// Runs the only validator until its status is as wanted.
fn run(shell: &Shell, url: &str, is_done: impl Fn(&Value) -> bool) {
    let mut node = shell.start("node --home v0");
    node.wait_until(|| shell.answers(url) && is_done(&shell.status(url).1));
    shell.fails("history list --home v0", "v0/data/store");
    assert!(node.stop(Signal::SIGTERM).success());
}

/// A store prunes nothing after its oldest snapshot, and the first is at height 256.
#[test]
fn eras_are_exported_given_up_only_when_told_and_imported_again() {
    let (shell, address) = (Shell::new(), free_addresses(1).unwrap());
    found_with(&shell, &address, -5, "--slot-ms 200");
    let url = format!("http://{}", address[0]);
    fs::create_dir(shell.path("disk")).unwrap();
    configure(&shell, "v0", "era_blocks = 64\nkeep_bodies = 1\neras = \"../disk\"");
    let mut node = shell.start("node --home v0");
    node.wait_until(|| shell.answers(&url) && shell.status(&url).0 == 0);
    let send = format!(
        "send --node {url} --genesis net/genesis.json --from treasury.key --to treasury.key --amount 5 --receipt paid.json"
    );
    shell.ok(&send.replace("--to treasury.key", &format!("--to {}", shell.ok("wallet new payee.key"))));
    assert!(node.stop(Signal::SIGTERM).success());
    let paid_at = shell.read_json("paid.json")["finality"]["header"]["height"].as_u64().unwrap();
    let below = paid_at.next_multiple_of(64) + 65;
    run(&shell, &url, |status| status["height"].as_u64() > Some(below.next_multiple_of(256) + 270));
    assert!(
        fs::canonicalize(shell.path("v0/data/store/eras"))
            .unwrap()
            .starts_with(fs::canonicalize(shell.path("disk")).unwrap())
    );
    let first_held = || shell.json("history list --home v0")["held"][0][0].as_u64().unwrap();
    assert_eq!(first_held(), 1, "it is the only keeper");

    let export = format!("history export --home v0 --out files --to {}", below - 1);
    let files = shell.json(&export)["files"].take();
    assert_eq!(shell.json(&export)["files"], files, "it can be run again");
    let files = Vec::from_iter(files.as_array().unwrap().iter().map(|file| file.as_str().unwrap()));
    assert_eq!(files.len() as u64, below / 64);

    shell.fails("history forget --home v0 --below 4000000 --yes", "later ones cannot");
    shell.fails(&format!("history forget --home v0 --below {below}"), "nothing was changed");
    assert!(!shell.path("v0/data/forget-below").exists());
    shell.ok(&format!("history forget --home v0 --below {} --yes", below + 5));
    run(&shell, &url, |status| status["history_start"].as_u64() >= Some(below));
    assert_eq!(first_held(), below);
    shell.fails(&format!("history import --home v0 {}", files[0]), "given up");
    shell.ok("history forget --home v0 --below 1 --yes");

    let of_payment = files[(paid_at as usize - 1) / 64];
    let whole = fs::read(shell.path(of_payment)).unwrap();
    let next =
        |at: &usize| Some(at + 8 + u32::from_le_bytes(whole.get(at + 4..at + 8)?.try_into().ok()?) as usize);
    let entry = std::iter::successors(Some(57), next).nth((paid_at as usize - 1) % 64).unwrap();
    let in_record = entry + 20;
    let flipped = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
    for (content, words) in [
        (b"height,amount\n".to_vec(), "not from `tessel history export`"),
        (flipped(20), "of another chain"),
        (flipped(entry + 2), "it is damaged"),
        (whole[..in_record].to_vec(), "cut short"),
        (flipped(in_record), &format!("heights {paid_at} to {paid_at} do not match")),
    ] {
        fs::write(shell.path("spoilt.era"), content).unwrap();
        shell.fails("history import --home v0 spoilt.era", words);
    }
    assert_eq!(
        shell.json(&format!("history import --home v0 {of_payment}"))["added"][0],
        Value::from([paid_at; 2])
    );
    shell.ok(&format!("history import --home v0 {}", files.join(" ")));
    let id = shell.json("verify paid.json --genesis net/genesis.json")["id"].take();
    let mut node = shell.start("node --home v0");
    node.wait_until(|| shell.answers(&url) && shell.status(&url).0 == 0);
    assert_eq!(shell.status(&url).1["history_start"], 1);
    shell.ok(&format!("receipt {} --node {url} --genesis net/genesis.json", id.as_str().unwrap()));
}
