//! Wallets that several holders share.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::json;
use tessel_protocol::{Chain, SignedTransfer};

use crate::shell::{Background, Shell, until};
use crate::wallets::pinned_genesis;

const SHARE: &str = "wallet share --threshold 2 --holders 3";
const SIGN: &str = "transfer sign unsigned.json --genesis genesis.json";

pub fn write_unsigned(shell: &Shell, from: &str, amount: u64) -> Chain {
    let chain = Chain::new(serde_json::from_value(pinned_genesis()).unwrap()).unwrap();
    let transfer = json!({
        "chain": chain.id(), "from": from, "to": from, "amount": amount.to_string(),
        "fee": "1", "nonce": "0", "last_valid_slot": 9,
    });
    shell.write("genesis.json", pinned_genesis());
    shell.write("unsigned.json", transfer);
    chain
}

/// Makes `0.share`, `1.share` and so on, all at once, and returns their address.
fn generate(shell: &Shell, threshold: u16, holders: u16) -> String {
    let line = format!("wallet share --threshold {threshold} --holders {holders} --folder setup");
    let all = Vec::from_iter((0..holders).map(|holder| shell.start(&format!("{line} {holder}.share"))));
    assert!(all.into_iter().all(|it| it.end().success()));
    shell.ok("wallet address 0.share")
}

fn waiting(shell: &Shell, line: &str) -> Background {
    let command = shell.start(line);
    until(|| command.errors().contains('\n'));
    assert!(command.errors().starts_with("Waiting for"));
    command
}

fn is_signed(shell: &Shell, folder: &str, chain: &Chain) -> bool {
    let signed = shell.read(&format!("{folder}/signed.json"));
    serde_json::from_str::<SignedTransfer>(&signed).unwrap().verify(chain).is_ok()
}

/// The folder is at one holder at a time, as a stick is.
#[test]
fn a_stick_makes_a_key_in_seven_visits_and_a_signature_in_three() {
    let shell = Shell::new();
    let carry = |from: &str, to: &str| fs::rename(shell.path(from), shell.path(to)).unwrap();
    let share = |name: &str| waiting(&shell, &format!("{SHARE} {name}.share --folder {name}"));
    let a = share("a");
    carry("a", "b");
    let b = share("b");
    carry("b", "c");
    let c = share("c");
    carry("c", "a");
    until(|| a.errors().contains("parts-2"));
    for (from, to, holder) in [("a", "b", b), ("b", "c", c), ("c", "a", a)] {
        carry(from, to);
        assert!(holder.end().success());
    }
    let chain = write_unsigned(&shell, &shell.ok("wallet address b.share"), 5);
    let first = waiting(&shell, &format!("{SIGN} --key a.share --yes --folder at-a"));
    carry("at-a", "at-c");
    let second = format!("{SIGN} --key c.share --folder at-c");
    assert!(!shell.typing("no\n", &second).0 && !shell.path("at-c/commitment-2.json").exists());
    let (has_signed, shown) = shell.typing("yes\n", &second);
    assert!(has_signed && shown.contains("5 (fee 1, nonce 0)") && !shell.path("at-c/signed.json").exists());
    carry("at-c", "at-a");
    assert!(first.end().success() && is_signed(&shell, "at-a", &chain));
}

#[test]
fn any_three_of_five_sign() {
    let shell = Shell::new();
    let chain = write_unsigned(&shell, &generate(&shell, 3, 5), 5);
    for set in (0..32u32).filter(|set| set.count_ones() == 3) {
        let sign = |holder| shell.start(&format!("{SIGN} --yes --key {holder}.share --folder set-{set}"));
        let signers = Vec::from_iter((0..5).filter(|holder| set >> holder & 1 == 1).map(sign));
        assert!(signers.into_iter().all(|it| it.end().success()));
        assert!(is_signed(&shell, &format!("set-{set}"), &chain));
    }
    shell.fails(&format!("{SIGN} --yes --key 4.share --folder set-7"), "enough signers");
}

#[test]
fn a_signer_that_was_killed_and_restored_never_answers_for_its_old_nonce() {
    let shell = Shell::new();
    let address = generate(&shell, 2, 3);
    let (chain, backup) = (write_unsigned(&shell, &address, 5), shell.read("0.share"));
    let sign = |holder: u8, folder: &str| format!("{SIGN} --yes --key {holder}.share --folder {folder}");
    waiting(&shell, &sign(0, "old")).stop(Signal::SIGKILL);
    assert!(shell.read("0.share") == backup && !shell.path("home").exists());
    write_unsigned(&shell, &address, 6);
    shell.fails(&sign(1, "old"), "another transfer");
    write_unsigned(&shell, &address, 5);
    shell.ok(&sign(1, "old"));
    shell.fails(&sign(0, "old"), "has begun there already");
    assert!(!shell.path("old/response-1.json").exists());

    let again = waiting(&shell, &sign(0, "new"));
    assert_ne!(shell.read("new/commitment-1.json"), shell.read("old/commitment-1.json"));
    shell.ok(&sign(2, "new"));
    assert!(again.end().success() && is_signed(&shell, "new", &chain));

    let misled = waiting(&shell, &sign(0, "replayed"));
    for file in ["response-2.json", "commitment-2.json"] {
        shell.write(&format!("replayed/{file}"), shell.read(&format!("old/{file}")));
    }
    assert!(!misled.end().success() && !shell.path("replayed/signed.json").exists());
}

#[test]
fn a_carrier_who_swaps_a_holders_encryption_key_is_sent_no_part() {
    let shell = Shell::new();
    let line = |name: &str| format!("wallet share --threshold 2 --holders 2 {name} --folder stick");
    let _first = waiting(&shell, &line("a.share"));
    shell.fails(&format!("{SHARE} b.share --folder stick"), "asks for 2 of 2");
    shell.fails(&line("stick/b.share"), "must stay on this machine");
    let mut message = shell.read_json("stick/holder-1.json");
    message["key"] = "09".repeat(32).into();
    shell.write("stick/holder-1.json", message);
    shell.fails(&line("b.share"), "first message is not valid");
    assert!(!shell.path("stick/parts-2.json").exists() && !shell.path("b.share").exists());
}

#[test]
fn b627_a_response_that_comes_after_every_signer_has_ended_still_makes_the_signature() {
    let shell = Shell::new();
    let chain = write_unsigned(&shell, &generate(&shell, 2, 3), 5);
    let sign = |holder: u8| format!("{SIGN} --yes --key {holder}.share --folder at-{holder}");
    let copy = |file, from: u8, to: u8| {
        shell.write(&format!("at-{to}/{file}"), shell.read(&format!("at-{from}/{file}")))
    };
    let first = waiting(&shell, &sign(0));
    fs::create_dir(shell.path("at-1")).unwrap();
    copy("commitment-1.json", 0, 1);
    shell.ok(&sign(1));
    copy("commitment-2.json", 1, 0);
    assert!(first.end().success() && !shell.path("at-0/signed.json").exists());
    copy("response-2.json", 1, 0);
    shell.ok(&sign(0));
    assert!(is_signed(&shell, "at-0", &chain));
}
