use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, net::SocketAddr, os::unix::fs::PermissionsExt};

use nix::sys::signal::Signal;
use tessel_node::devnet::free_addresses;
use tessel_node::{Keys, founding::read_chain};
use tessel_protocol::{
    Address, Certificate, Evidence, Offence, Rules, SigningKey, Statement, ValidatorId, Wallet, fixture,
};

use crate::shell::{Background, Shell};

/// Validators `v0`, `v1`, ... make their own keys, and one of them assembles `net/`.
pub fn found(shell: &Shell, addresses: &[SocketAddr], starts_in_s: i64) {
    found_with(shell, addresses, starts_in_s, "--slot-ms 1000");
}

/// `options` are for `tessel genesis`.
pub fn found_with(shell: &Shell, addresses: &[SocketAddr], starts_in_s: i64, options: &str) {
    let mut entries = String::new();
    for (number, address) in addresses.iter().enumerate() {
        shell.ok(&format!("keys new --home v{number} --name v{number} --address {address}"));
        entries += &format!(" v{number}/entry.json");
    }
    shell.write("balances.csv", format!("# the treasury\n{}, 500\n", shell.ok("wallet new treasury.key")));
    let start =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs().saturating_add_signed(starts_in_s);
    shell.ok(&format!(
        "genesis --name test --balances balances.csv --start {start} --least-fee 2 --opening-fee 9 {options} --out net{entries}"
    ));
    for (number, address) in addresses.iter().enumerate() {
        let init = format!("init --home v{number} --network net --udp {address} --http {address}");
        if shell.json(&init)["marks"].is_null() {
            shell.ok(&format!("signer begin --home v{number}"));
        }
    }
}

/// A new chain hands over at once, at a height that is chance, and a signing record starts afresh with each epoch.
/// This returns once two blocks of the epoch are final.
pub fn wait_for_blocks_of(epoch: u64, shell: &Shell, node: &mut Background, url: &str) {
    let reached = |what: &str| shell.status(url).1[what].as_u64();
    node.wait_until(|| reached("epoch") == Some(epoch));
    let known = reached("known_height").unwrap();
    node.wait_until(|| reached("height") > Some(known + 1));
}

/// As an earlier release founded it: the chain stays under the rules of its genesis.
pub fn found_under_old_rules(shell: &Shell, addresses: &[SocketAddr], options: &str) {
    found_with(shell, addresses, -5, options);
    (0..addresses.len()).for_each(|number| drop(shell.ok(&format!("upgrade withdraw --home v{number}"))));
}

#[test]
fn early_and_late_founders_bring_the_newest_rules_at_once_unless_the_genesis_has_them() {
    for (starts_in_s, options, in_genesis, epoch) in
        [(8, "", 7, 1), (-5, "--epoch-slots 0", 4, 1), (-5, "--newest-rules", Rules::USUAL.0, 0)]
    {
        let (shell, addresses) = (Shell::new(), free_addresses(4).unwrap());
        found_with(&shell, &addresses, starts_in_s, &format!("--slot-ms 1000 {options}"));
        assert_eq!(shell.read_json("net/genesis.json")["rules"], in_genesis);
        // Founders who are late wait for all the others.
        let started = 0..if starts_in_s > 0 { 3 } else { 4 };
        let mut nodes = Vec::from_iter(started.map(|number| shell.start(&format!("node --home v{number}"))));
        let url = format!("http://{}", addresses[0]);
        nodes[0].wait_until(|| {
            let (code, status) = shell.status(&url);
            code == 0 && status["upgrades"]["parameters"]["rules"] == Rules::USUAL.0
        });
        assert_eq!(shell.status(&url).1["epoch"], epoch);
    }
}

#[test]
fn founders_who_come_late_start_a_chain_and_a_follower_serves_it() {
    let (shell, addresses) = (Shell::new(), free_addresses(3).unwrap());
    found(&shell, &addresses[..2], -5);
    shell.fails("signer init --home v0", "--accept-risk");
    let mut first = shell.start("node --home v0");
    let alone = format!("http://{}", addresses[0]);
    first.wait_until(|| shell.answers(&alone));
    assert_eq!(shell.status(&alone).1["height"], 0);
    let _second = shell.start("node --home v1");
    let (upstream, url) = (format!("http://{}", addresses[0]), format!("http://{}", addresses[2]));
    shell.ok(&format!("init --home follower --network net --http {} --follow {upstream}", addresses[2]));
    let mut follower = shell.start("node --config follower/config.toml");
    follower.wait_until(|| shell.answers(&url));
    let payee = shell.ok("wallet new payee.key");
    shell.ok(&format!(
        "send --node {url} --genesis net/genesis.json --from treasury.key --to {payee} --amount 489"
    ));
    shell.fails("signer export --home v0 history.json", "another process holds the signing record");
    assert!(follower.stop(Signal::SIGTERM).success());
}

/// B1061 too, which was the same with one founder.
#[test]
fn b811_founders_who_have_all_lost_their_disks_do_not_begin_a_young_chain_anew() {
    for founders in [1, 2] {
        let (shell, addresses) = (Shell::new(), free_addresses(founders + 1).unwrap());
        found(&shell, &addresses[..founders], -5);
        let [own, follower] = [0, founders].map(|it| format!("http://{}", addresses[it]));
        shell.ok(&format!("init --home f --network net --http {} --follow {own}", addresses[founders]));
        let nodes = Vec::from_iter((0..founders).map(|it| shell.start(&format!("node --home v{it}"))));
        let mut following = shell.start("node --home f");
        following.wait_until(|| shell.status(&follower).1["height"].as_u64() > Some(1));
        drop(nodes);

        let boot = tempfile::tempdir_in("/dev/shm").unwrap();
        let memory = format!("TESSEL_MIRROR_DIR={}", boot.path().join("mirror").display());
        let set_up_anew = |(number, address)| {
            let home = format!("v{number}");
            fs::remove_dir_all(shell.path(&home).join("data")).unwrap();
            fs::remove_file(shell.path(&home).join("config.toml")).unwrap();
            shell.ok(&format!("{memory} init --home {home} --network net --udp {address} --http {address}"));
            shell.start(&format!("{memory} node --home {home}"))
        };
        let mut nodes = Vec::from_iter(addresses[..founders].iter().enumerate().map(set_up_anew));
        nodes[0].wait_until(|| {
            let status = shell.status(&own).1;
            assert!(status["height"].as_u64() <= Some(0), "the chain has begun anew");
            status["detail"].to_string().contains("tessel signer begin")
        });

        // Nor is their word taken, where a node can know better.
        drop(nodes);
        let config = shell.read("v0/config.toml");
        shell.write("v0/config.toml", format!("{config}\n[follower]\nupstreams = [\"{follower}\"]\n"));
        shell.fails(&format!("{memory} signer begin --home v0"), "has final blocks up to");
        shell.write("v0/config.toml", config);
        shell.fails("signer begin --home v0", "this chain has run");
    }
}

/// B242. The first block closes the epoch, and need not meet their challenges.
#[test]
fn late_founders_have_the_genesis_as_their_witness() {
    let (shell, addresses) = (Shell::new(), free_addresses(2).unwrap());
    found_with(&shell, &addresses, -9, "--slot-ms 1000 --epoch-slots 2");
    let [mut first, _second] = ["v0", "v1"].map(|home| shell.start(&format!("node --home {home}")));
    first.wait_until(|| shell.status(&format!("http://{}", addresses[0])).1["epoch"].as_u64() > Some(1));
    assert!(first.stop(Signal::SIGTERM).success());
    shell.ok("signer export --home v0 history.json");
    assert_eq!(shell.read_json("history.json")["data"][0]["witness"]["round"], 0);
}

#[test]
fn a_validator_that_the_chain_needs_moves_with_its_history() {
    move_a_needed_validator("--newest-rules", 0);
}

#[test]
fn so_it_does_after_a_new_chains_handover() {
    move_a_needed_validator("", 1);
}

fn move_a_needed_validator(options: &str, epoch: u64) {
    let (shell, addresses) = (Shell::new(), free_addresses(2).unwrap());
    found_with(&shell, &addresses, -5, &format!("--slot-ms 1000 {options}"));
    let [mut staying, leaving] = ["v0", "v1"].map(|home| {
        shell.ok(&format!("signer init --home {home} --accept-risk"));
        shell.start(&format!("node --home {home}"))
    });
    let [here, there] = [0, 1].map(|number| format!("http://{}", addresses[number]));
    let status = |url: &str| shell.status(url).1;
    wait_for_blocks_of(epoch, &shell, &mut staying, &here);
    leaving.stop(Signal::SIGKILL);
    let marks = shell.json("signer export --home v1 history.json")["marks"].take();
    assert!(marks["source"].as_u64() > Some(0));
    shell.fails("node --home v1", "must not sign, because its signing record was exported");
    fs::create_dir(shell.path("new")).unwrap();
    fs::rename(shell.path("v1/validator.key"), shell.path("new/validator.key")).unwrap();
    shell.ok(&format!("init --home new --network net --udp {0} --http {0}", addresses[1]));

    // The chain has stalled, so with the key alone it waits, and says for what.
    let mut too_early = shell.start("node --home new");
    too_early
        .wait_until(|| shell.answers(&there) && status(&there).to_string().contains("tessel signer import"));
    too_early.stop(Signal::SIGTERM);

    assert_eq!(shell.json("signer import --home new history.json")["marks"], marks);
    let (stalled_at, mut moved) = (status(&here)["height"].as_u64(), shell.start("node --home new"));
    moved.wait_until(|| status(&here)["height"].as_u64() > stalled_at);
    assert_eq!(status(&here)["culprits"], 0);
}

/// B126 and B136. The guide's own lines are run, with folders for machines, after an earlier try that was called off.
#[test]
fn the_guides_move_carries_the_peers_addresses_and_merges_no_stores() {
    let guide = include_str!("../../../../docs/operate/runbook.md");
    let section = guide.split_once("## Moving a validator").unwrap().1;
    let lines = section.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0;
    let shell = Shell::new();
    let [old, new] = ["old", "new"].map(|machine| {
        fs::create_dir_all(shell.path(machine).join("data/store")).unwrap();
        shell.path(machine).display().to_string()
    });
    let kept = ["data/store/1.jnl", "data/addresses", "data/confirmed", "validator.key", "history.json"];
    let kept = [&kept[..], &["data/addresses.last", "data/checkpoint.json", "data/forget-below"]].concat();
    kept.iter().chain(&["config.toml"]).for_each(|file| shell.write(&format!("old/{file}"), file));
    shell.write("new/data/store/0.jnl", "stale");
    shell.write("new/data/signing-record", "later votes");
    let on_machine = |line: &str| match line.starts_with("ssh") {
        true => line.replace("/var/lib/tessel", &new),
        false => line.replace("new-machine:/var/lib/tessel", &new).replace("/var/lib/tessel", &old),
    };
    let stand_ins = r#"systemctl() { :; }; runuser() { :; }; shred() { :; }; scp() { cp "$@"; }; ssh() { shift; sh -c "$*"; }"#;
    let script = Vec::from_iter([stand_ins].into_iter().chain(lines.lines()).map(on_machine)).join("\n");
    assert!(std::process::Command::new("sh").args(["-ec", &script]).status().unwrap().success());
    kept.iter().for_each(|file| assert_eq!(shell.read(&format!("new/{file}")), *file));
    assert!(!shell.path("new/data/store/0.jnl").exists());
    assert_eq!(shell.read("new/data/signing-record"), "later votes");
}

/// One disk of two is lost. Its node says what to run, and that ends the stall.
#[test]
fn known_b62_a_third_of_empty_disks_stall_the_chain_until_an_operator_acts() {
    let (shell, addresses) = (Shell::new(), free_addresses(2).unwrap());
    found(&shell, &addresses, -5);
    // Each of v1's lives is as after a reboot.
    let boots = tempfile::tempdir_in("/dev/shm").unwrap();
    let start = |home: &str, boot: &str| {
        let memory = format!("TESSEL_MIRROR_DIR={}", boots.path().join(boot).display());
        shell.ok(&format!("{memory} signer init --home {home} --accept-risk"));
        shell.start(&format!("{memory} node --home {home}"))
    };
    let (mut staying, mut unlucky) = (start("v0", "own"), start("v1", "first"));
    let [here, there] = [0, 1].map(|number| format!("http://{}", addresses[number]));
    let height = || shell.status(&here).1["height"].as_u64();
    staying.wait_until(|| shell.answers(&here) && height() > Some(1));
    unlucky.stop(Signal::SIGKILL);
    fs::remove_dir_all(shell.path("v1/data")).unwrap();

    unlucky = shell.start("node --home v1");
    let says = |words| shell.answers(&there) && shell.status(&there).1.to_string().contains(words);
    unlucky.wait_until(|| says("tessel signer init") || says("\"running\""));
    assert!(
        says("it has no signing record"),
        "B62 is mended: make this an ordinary test, and take it out of the threat model"
    );
    unlucky.stop(Signal::SIGTERM);
    let stalled_at = height();
    // As its help says, a node that had not quite caught up needs the command once more.
    let goes_on = |boot| {
        start("v1", boot).wait_until(|| height() > stalled_at || says("lacks a vote"));
        height() > stalled_at
    };
    assert!(["second", "third", "fourth"].into_iter().any(goes_on));
}

#[test]
fn an_old_record_is_raised_with_no_setup_and_an_exported_one_counts_as_none() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    let (record, marks) =
        (shell.path("v0/data/signing-record"), || shell.json("signer show --home v0")["marks"].take());
    let blank = fs::read(&record).unwrap();
    shell.ok("signer export --home v0 history.json");
    fs::remove_file(shell.path("v0/data/do-not-sign")).unwrap();
    assert!(marks().is_null());

    let mut history = shell.read_json("history.json");
    history["data"][0]["signed_attestations"] =
        serde_json::json!([{"source_epoch": "0", "target_epoch": "91"}]);
    shell.write("history.json", history);
    shell.ok("signer import --home v0 history.json");
    fs::write(&record, blank).unwrap();
    assert_eq!(marks()["target"], 91);
    // The chain has not started by this clock, though the key has signed.
    fs::remove_dir_all(shell.path("v0/data")).unwrap();
    fs::remove_file(shell.path("v0/config.toml")).unwrap();
    assert_eq!(shell.json("init --home v0 --network net")["marks"]["target"], 91);
}

/// Runs a command as on another machine, or after a reboot, and returns the marks that it prints.
fn marks_with_no_mirror(shell: &Shell, command: &str) -> serde_json::Value {
    let boot = tempfile::tempdir_in("/dev/shm").unwrap();
    shell.json(&format!("TESSEL_MIRROR_DIR={} {command}", boot.path().join("boot").display()))["marks"].take()
}

/// The second run has another folder for its mirror.
#[test]
fn a_backup_from_before_a_run_that_the_mirror_missed_counts_as_none() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), -5);
    shell.ok("signer init --home v0 --accept-risk");
    let (record, backup) = (shell.path("v0/data/signing-record"), shell.path("backup"));
    fs::copy(&record, &backup).unwrap();
    marks_with_no_mirror(&shell, "signer export --home v0 history.json");
    assert!(!marks_with_no_mirror(&shell, "signer import --home v0 history.json").is_null());
    fs::rename(&backup, &record).unwrap();
    assert!(shell.json("signer show --home v0")["marks"].is_null());
}

#[test]
fn a_home_that_is_copied_to_its_machine_before_the_genesis_keeps_its_record() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    let (record, draft) = (shell.path("v0/data/signing-record"), shell.path("draft"));
    fs::copy(&record, &draft).unwrap();
    fs::rename(&draft, &record).unwrap();
    assert_eq!(marks_with_no_mirror(&shell, "signer show --home v0")["target"], 0);
}

/// The key has signed, by its history, so a clock that is before the genesis is wrong. Nothing shows that after a reboot.
/// The blank record is then as an old image, which is safe since its validator has no mirror, and sits out (L12).
#[test]
fn init_under_an_early_clock_after_a_reboot_starts_a_blank_record() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    shell.ok("signer export --home v0 history.json");
    let mut history = shell.read_json("history.json");
    history["data"][0]["signed_attestations"] =
        serde_json::json!([{"source_epoch": "0", "target_epoch": "91"}]);
    shell.write("history.json", history);
    shell.ok("signer import --home v0 history.json");
    fs::remove_dir_all(shell.path("v0/data")).unwrap();
    fs::remove_file(shell.path("v0/config.toml")).unwrap();
    assert_eq!(marks_with_no_mirror(&shell, "init --home v0 --network net")["target"], 0);
}

#[test]
fn a_signing_record_moves_and_is_never_lowered() {
    let shell = Shell::new();
    found(&shell, &free_addresses(2).unwrap(), 3_600);
    shell.fails("signer init --home v0 --accept-risk", "has a signing record");
    shell.ok("signer export --home v0 old.json");
    let mut newer = shell.read_json("old.json");
    newer["data"][0]["signed_attestations"] =
        serde_json::json!([{"source_epoch": "0", "target_epoch": "91"}]);
    shell.write("newer.json", newer);
    fs::remove_dir_all(shell.path("v0/data")).unwrap();
    shell.fails("signer export --home v0 none.json", "no signing record");
    assert_eq!(shell.json("signer import --home v0 newer.json")["marks"]["target"], 91);
    assert_eq!(shell.json("signer import --home v0 old.json")["marks"]["target"], 91);
    shell.fails("signer import --home v1 newer.json", "says nothing of this validator's key");
    shell.fails("signer import --home v1 balances.csv", "not an EIP-3076 history");
}

#[test]
fn a_genesis_is_not_made_from_bad_entries_or_balances() {
    let shell = Shell::new();
    found(&shell, &free_addresses(2).unwrap(), 3_600);
    let mut rogue = shell.read_json("v1/entry.json");
    rogue["validator"]["proof_of_possession"] =
        shell.read_json("v0/entry.json")["validator"]["proof_of_possession"].take();
    shell.write("rogue.json", rogue);
    let genesis = "genesis --name devnet --balances balances.csv --out other v0/entry.json";
    shell.fails(&format!("{genesis} rogue.json"), "validator 1 has an invalid key");
    shell.fails(&format!("{genesis} v0/entry.json"), "validator 1 repeats a key");
    shell.fails(&format!("{genesis} net/peers.txt"), "is not a validator's entry");
    let first = shell.read_json("v0/entry.json");
    for (field, value, words) in [
        ("/validator/name", first["validator"]["name"].clone(), "the name of an earlier validator"),
        ("/address", first["address"].clone(), "validators 0 and 1 have the same address"),
        ("/validator/network_key", "00".repeat(32).into(), "a network key that no secret gives"),
    ] {
        let mut entry = shell.read_json("v1/entry.json");
        *entry.pointer_mut(field).unwrap() = value;
        shell.write("rogue.json", entry);
        shell.fails(&format!("{genesis} rogue.json"), words);
    }
    // Between them these two would still fill the file, with a line for the second that the first has chosen.
    for (number, address) in [(0, "192.0.2.1:7400\n203.0.113.9:7400"), (1, "#")] {
        let mut entry = shell.read_json(&format!("v{number}/entry.json"));
        entry["address"] = address.into();
        shell.write(&format!("rogue-{number}.json"), entry);
    }
    shell.fails(&genesis.replace("v0/entry.json", "rogue-0.json rogue-1.json"), "validator 0's address");
    let most = u64::MAX;
    for (balances, words) in [
        ("dev:0,1\ndev:0,2".into(), "two accounts"),
        (format!("{},1", Address([0; 32])), "low order"),
        ("dev:0,1\n\ndev:1,-2".into(), "line 3"),
        (format!("dev:0,{most}\ndev:1,1"), "2^64"),
    ] {
        shell.write("balances.csv", balances);
        shell.fails(genesis, words);
    }
    assert!(!shell.path("other").exists());
    let key = shell.read("v0/validator.key");
    shell.fails("keys new --home v0 --name again --address host:1", "cannot create");
    assert_eq!(shell.read("v0/validator.key"), key);
}

#[test]
fn a_node_names_the_file_that_is_damaged() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    for file in
        ["v0/config.toml", "v0/validator.key", "net/genesis.json", "net/accounts.bin", "net/peers.txt"]
    {
        let (path, name) = (shell.path(file), file.split('/').next_back().unwrap());
        let good = fs::read(&path).unwrap();
        for damaged in [&good[..7], b"\xff\xfe\0"] {
            fs::write(&path, damaged).unwrap();
            shell.fails("node --home v0", name);
        }
        fs::write(&path, good).unwrap();
    }
    fs::set_permissions(shell.path("v0/validator.key"), PermissionsExt::from_mode(0o644)).unwrap();
    shell.fails("node --home v0", "chmod 600");
    shell.write("v0/config.toml", format!("colour = 1\n{}", shell.read("v0/config.toml")));
    shell.fails("node --home v0", "colour");
    shell.fails("node --home nowhere", "cannot read nowhere");
}

#[test]
fn a_key_under_a_password_votes_only_with_it() {
    let (shell, addresses) = (Shell::new(), free_addresses(1).unwrap());
    found(&shell, &addresses, -5);
    shell.ok("signer init --home v0 --accept-risk");
    for (file, password) in [("right", "correct horse\n"), ("wrong", "correct house\n"), ("empty", "\n")] {
        shell.write(file, password);
    }
    shell.fails("keys password --home v0 empty", "holds no password");
    // B128.
    shell.write("compact.key", shell.read_json("v0/validator.key"));
    for slip in ["v0/validator.key", "compact.key", "v0/config.toml"] {
        shell.fails(&format!("keys password --home v0 {slip}"), "is no password");
    }
    // A pipe can be read only once.
    let (pipe, text) = (shell.path("pipe"), shell.read("right"));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    std::thread::spawn(move || fs::write(pipe, text));
    shell.ok("keys password --home v0 pipe");
    shell.ok("TESSEL_KEY_PASSWORD_FILE=right keys password --home v0 right");
    let keystore = shell.read_json("v0/validator.key");
    assert_eq!(keystore["pubkey"], shell.read_json("v0/entry.json")["validator"]["vote_key"]);
    assert_eq!(keystore["crypto"]["kdf"]["params"]["n"], 1 << 18);

    shell.fails("node --home v0", "has a password");
    shell.fails("TESSEL_KEY_PASSWORD_FILE=wrong keys password --home v0 wrong", "does not open");
    assert_eq!(shell.read_json("v0/validator.key"), keystore);
    let (mut node, url) =
        (shell.start("TESSEL_KEY_PASSWORD_FILE=right node --home v0"), format!("http://{}", addresses[0]));
    node.wait_until(|| shell.answers(&url));
    shell.ok(&format!(
        "send --node {url} --from treasury.key --to {} --amount 1",
        shell.ok("wallet new payee.key")
    ));

    shell.ok("TESSEL_KEY_PASSWORD_FILE=right keys new --home v1 --name v1 --address host:1");
    shell.fails("keys entry --home v1 --name v1 --address host:1", "has a password");
}

#[test]
fn the_status_names_the_dead_during_a_stall() {
    let (shell, addresses) = (Shell::new(), free_addresses(4).unwrap());
    found(&shell, &addresses, -5);
    (0..4).for_each(|number| _ = shell.ok(&format!("signer init --home v{number} --accept-risk")));
    let start = |number| shell.start(&format!("node --home v{number}"));
    let (mut nodes, here) = (vec![start(0)], format!("http://{}", addresses[0]));
    let shows = |exit, own_votes: &str, voting: &[u16], silent: &[u16]| {
        let (status, said) = shell.status(&here);
        (status, &said["own_votes"], &said["presence"]["voting"], &said["presence"]["silent"])
            == (exit, &own_votes.into(), &voting.into(), &silent.into())
    };
    nodes[0].wait_until(|| shows(3, "not_signing", &[], &[1, 2, 3]));
    nodes.extend((1..4).map(start));
    nodes[0].wait_until(|| shows(0, "counted", &[0, 1, 2, 3], &[]));
    nodes.truncate(2);
    nodes[0].wait_until(|| shows(4, "no_quorum", &[0, 1], &[2, 3]));
    let words = shell.exits(4, &format!("status --node {here}"));
    assert!(words.contains("STALLED") && words.contains("silent     2: #2 \"v2\", #3 \"v3\""), "{words}");
    nodes.truncate(1);
    nodes[0].wait_until(|| shows(4, "unheard", &[0], &[1, 2, 3]));
    nodes.extend([1, 3].map(start));
    nodes[0].wait_until(|| shows(0, "counted", &[0, 1, 3], &[2]));
}

#[test]
fn the_status_of_a_halted_node_says_so() {
    let shell = Shell::new();
    let (_devnet, nodes) = crate::devnet::start(&shell, "--validators 1 --wallets 1 --slot-ms 500");
    prove_a_fork(&shell, &nodes[0]);
    assert!(shell.exits(5, &format!("status --node {}", nodes[0])).contains("HALTED"));
}

/// Halts a devnet of one validator, by the evidence in `fork.json`.
pub fn prove_a_fork(shell: &Shell, node: &str) {
    let chain = read_chain(&shell.path("net/genesis.json")).unwrap();
    let key = Keys::read(&shell.path("net/validator-0/validator.key")).unwrap().vote_key();
    let [first, second] = [0, 1].map(|branch| {
        let vote = fixture::finalize(1, branch);
        let signature =
            chain.scheme().aggregate(&[&key.sign(&chain.message(&Statement::Vote(vote)))]).unwrap();
        Certificate { vote, signers: chain.only(ValidatorId(0)), signature }
    });
    let mut evidence = Evidence::new(&chain);
    evidence.add(&Offence::votes(first, second).verify(&chain).unwrap(), &chain);
    shell.write("fork.json", serde_json::to_string(&evidence).unwrap());
    shell.ok(&format!("evidence --submit fork.json --node {node}"));
}

#[test]
fn init_never_announces_an_address_at_which_it_or_its_peers_cannot_listen() {
    let shell = Shell::new();
    found(&shell, &free_addresses(2).unwrap(), 3_600);
    let (init, config) = ("init --home v0 --network net", shell.path("v0/config.toml"));
    let moved = format!("{init} --address [2001:db8::7]:7400");
    fs::remove_file(&config).unwrap();
    shell.fails(&moved, "the others listen on IPv4 alone");
    shell.fails(&format!("{moved} --udp 0.0.0.0:7400"), "udp cannot listen");
    let listens_on_both = |line: &str| {
        shell.ok(line);
        assert!(shell.read("v0/config.toml").contains(r#"udp = "[::]:7400""#), "{line}");
        fs::remove_file(&config).unwrap();
    };
    listens_on_both(&format!("{moved} --udp [::]:7400"));
    shell.write("net/peers.txt", "192.0.2.1:7400\n[2001:db8::1]:7400\n");
    listens_on_both(init);
    listens_on_both(&moved);
    shell.write("net/peers.txt", "192.0.2.1:7400\nbob.example.org:7400\n");
    listens_on_both(init);
}

/// The end of docs/operate/forks.md.
#[test]
fn a_halted_nodes_store_gives_the_balances_from_which_a_new_chain_is_founded() {
    let shell = Shell::new();
    let (devnet, nodes) = crate::devnet::start(&shell, "--validators 1 --wallets 2 --slot-ms 500");
    let send = |order: &str| shell.json(&format!("send --node {} {order}", nodes[0]))["receipt"].take();
    let shared = send("--from dev:0 --to dev:2 --amount 100")["finality"]["header"].take();
    let later = ["--from dev:2 --to dev:3 --amount 20", "--from dev:3 --to dev:1 --amount 7"].map(send);
    prove_a_fork(&shell, &nodes[0]);
    devnet.stop(Signal::SIGTERM);

    let state = |height: u64, more: &str| {
        shell.json(&format!("state --home net/validator-0 --height {height} {more}"))
    };
    let header = &later[0]["finality"]["header"];
    assert_eq!(state(header["height"].as_u64().unwrap() - 1, "")["checkpoint"], header["parent"]);
    shell.fails("state --home net/validator-0 --height 1000000", "no header at that height");
    for (height, balances) in [
        (0, &[1_000_000_000; 2][..]),
        (shared["height"].as_u64().unwrap(), &[999_999_889, 1_000_000_000, 100]),
    ] {
        state(height, &format!("--balances {height}.csv"));
        let due = (0..)
            .zip(balances)
            .map(|(wallet, balance)| format!("{},{balance}", Wallet::dev(wallet).address()));
        assert_eq!(Vec::from_iter(shell.read(&format!("{height}.csv")).lines().skip(1)), Vec::from_iter(due));
    }
    // B734
    for (height, amounts) in [(&shared["height"], &["100"][..]), (&header["height"], &["100", "20"])] {
        state(
            height.as_u64().unwrap(),
            &format!("--of {} --transfers {height}.json", Wallet::dev(2).address()),
        );
        let list: serde_json::Value = serde_json::from_str(&shell.read(&format!("{height}.json"))).unwrap();
        let listed = list["transfers"].as_array().unwrap().iter().map(|it| it["amount"].as_str().unwrap());
        assert_eq!((Vec::from_iter(listed), list["after"].as_u64()), (amounts.to_vec(), Some(0)));
    }
    shell.ok("keys new --home v0 --name v0 --address host:1");
    let founded = shell
        .ok(&format!("genesis --name anew --balances {}.csv --out anew v0/entry.json", shared["height"]));
    assert!(founded.contains("3 accounts hold 1999999989 units"), "{founded}");

    // B7. A halted node whose damaged store was moved aside has a new one, which stays empty.
    let store = shell.path("net/validator-0/data/store");
    fs::remove_dir_all(&store).and_then(|()| fs::create_dir(&store)).unwrap();
    shell.fails("state --home net/validator-0 --balances last.csv", "has gone back");
    state(0, "");
}

/// B161. Root does not see the node's mirror, so what it does to the record may be undone at the next start.
#[test]
fn the_guides_touch_the_nodes_home_only_as_the_nodes_user() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operate");
    for page in fs::read_dir(folder).unwrap() {
        let guide = fs::read_to_string(page.unwrap().path()).unwrap();
        for line in guide.lines().filter(|line| line.contains("--home /var/lib/tessel")) {
            assert!(!line.trim_start().starts_with("tessel "), "{line}");
        }
    }
}

/// B127.
#[test]
fn the_guides_last_resort_also_gives_up_the_height_that_was_confirmed() {
    let guide = include_str!("../../../../docs/operate/runbook.md");
    let step = guide.split_once("agree to give those blocks up").unwrap().1.lines().next().unwrap();
    assert!(step.contains("deletes its record and `data/confirmed`"), "{step}");
}

/// B164 and B165.
#[test]
fn the_guide_stops_the_unit_before_a_store_is_replaced_and_tries_a_followers_before_giving_blocks_up() {
    let guide = include_str!("../../../../docs/operate/runbook.md");
    let comes_first = |start, first, second| {
        let text = guide.split_once(start).unwrap().1;
        text.split_once(second).unwrap().0.contains(first)
    };
    assert!(comes_first("If only the store is damaged", "systemctl stop tessel", "`data/store` aside"));
    assert!(comes_first("their stores lack certificates", "follower", "give those blocks up"));
}
