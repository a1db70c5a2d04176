//! Tools on a backup, and on a store that is damaged or whose disk is full.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::Value;
use tessel_node::devnet::free_addresses;

use crate::founding::found_with;
use crate::history::configure;
use crate::shell::{Background, Shell, until};

/// Each name under a folder, with its inode and its time of change, which any write moves.
pub fn stamps(folder: &Path) -> BTreeMap<PathBuf, (u64, i64, i64)> {
    let found = folder.symlink_metadata().unwrap();
    let inner = found.is_dir().then(|| fs::read_dir(folder).unwrap()).into_iter().flatten();
    let own = (folder.into(), (found.ino(), found.ctime(), found.ctime_nsec()));
    inner.flat_map(|entry| stamps(&entry.unwrap().path())).chain([own]).collect()
}

/// A chain of one validator, which is stopped, and has filed a payment's block under its era on another disk.
struct Paid {
    shell: Shell,
    url: String,
    height: u64,
}

impl Paid {
    /// With `later` blocks after the payment's.
    fn new(later: u64) -> Self {
        let (shell, address) = (Shell::new(), free_addresses(1).unwrap());
        found_with(&shell, &address, -5, "--slot-ms 200");
        fs::create_dir(shell.path("disk")).unwrap();
        configure(&shell, "v0", "era_blocks = 64\neras = \"../disk\"");
        let mut paid = Self { shell, url: format!("http://{}", address[0]), height: 0 };
        let (node, payee) = (paid.run_until(|_| true), paid.shell.ok("wallet new payee.key"));
        let send = format!("send --node {} --genesis net/genesis.json --from treasury.key", paid.url);
        let sent = paid.shell.json(&format!("{send} --to {payee} --amount 5"));
        paid.height = sent["receipt"]["finality"]["header"]["height"].as_u64().unwrap();
        node.stop(Signal::SIGTERM);
        let is_folded = || !paid.shell.path("v0/data/store/log/000000000001").exists();
        paid.run_until(|it| is_folded() && it["height"].as_u64() > Some(paid.height + later))
            .stop(Signal::SIGTERM);
        paid
    }

    fn run_until(&self, is_done: impl Fn(&Value) -> bool) -> Background {
        let mut node = self.shell.start("node --home v0");
        node.wait_until(|| matches!(self.shell.status(&self.url), (0, status) if is_done(&status)));
        node
    }

    fn copy(&self, options: &str, to: &str) {
        let paths = ["v0", to].map(|name| self.shell.path(name));
        assert!(Command::new("cp").arg(options).args(paths).status().unwrap().success());
    }

    fn is_among(&self, runs: &Value) -> bool {
        let runs: Vec<[u64; 2]> = serde_json::from_value(runs.clone()).unwrap();
        runs.into_iter().any(|[first, last]| (first..=last).contains(&self.height))
    }
}

#[test]
fn b630_b642_a_tool_that_looks_changes_nothing_in_a_home_or_its_backup() {
    let paid = Paid::new(0);
    let shell = &paid.shell;
    paid.copy("-RLp", "backup");
    paid.copy("-a", "linked");
    let look = || ["v0", "backup", "linked", "disk"].map(|folder| stamps(&shell.path(folder)));
    let before = look();
    for home in ["backup", "v0", "linked"] {
        let listed = shell.json(&format!("history list --home {home}"));
        let file = shell.json(&format!("history export --home {home} --out {home}.saved"))["files"][0].take();
        shell.fails(&format!("history forget --home {home} --below 1"), "nothing was changed");
        shell.ok(&format!("state --home {home} --balances {home}.csv"));
        shell.ok(&format!("signer show --home {home}"));
        assert_eq!(look(), before, "looking at {home}");
        shell.ok(&format!("history import --check --home {home} {}", file.as_str().unwrap()));
        assert!(paid.is_among(&listed["held"]));
        assert_eq!(listed["is_sound"], home != "linked");
    }
    shell.fails("history forget --home linked --below 1 --yes", "are the original's");
    shell.fails("history import --home linked any.era", "are the original's");
    assert_eq!(look(), before);
}

#[test]
fn b761_an_exported_file_that_was_cut_short_is_found_and_written_anew() {
    let Paid { shell, .. } = Paid::new(0);
    let export =
        || shell.json("history export --home v0 --out saved")["files"][0].as_str().unwrap().to_owned();
    let file = export();
    let whole = fs::read(shell.path(&file)).unwrap();
    fs::write(shell.path(&file), &whole[..whole.len() - 1]).unwrap();
    export();
    assert_eq!(fs::read(shell.path(&file)).unwrap(), whole);
    fs::write(shell.path(&file), &whole[..whole.len() - 1]).unwrap();
    shell.fails(&format!("history import --check --home v0 {file}"), "cut short");
}

/// A snapshot follows the payment, so that no start needs its block.
#[test]
fn b635_b641_a_body_that_has_rotted_or_gone_is_not_listed_and_keeps_no_other_from_being_exported() {
    let paid = Paid::new(330);
    let shell = &paid.shell;
    for (home, options) in [("rotted", ""), ("short", "--quick")] {
        paid.copy("-RL", home);
        let file = shell.path(home).join("data/store/eras/000000000000/000000000001");
        let rotted = Vec::from_iter(fs::read(&file).unwrap().iter().map(|byte| !byte));
        if home == "rotted" { fs::write(file, rotted) } else { fs::remove_file(file) }.unwrap();
        assert!(!paid.is_among(&shell.json(&format!("history list --home {home}"))["held"]));
        let listed = shell.json(&format!("history list --home {home} {options}"));
        assert!(paid.is_among(&listed["damaged"]) && listed["is_sound"] == false, "{listed}");

        shell.fails(&format!("history export --home {home} --out {home}.saved"), "all the others were saved");
        let files = stamps(&shell.path(&format!("{home}.saved"))).into_keys().skip(1);
        let files = Vec::from_iter(files.map(|path| path.display().to_string())).join(" ");
        let sound = shell.json(&format!("history import --check --home v0 {files}"))["sound"].take();
        let newest = sound.as_array().unwrap().last().unwrap();
        assert!(newest[0].as_u64() <= listed["held"].as_array().unwrap().last().unwrap()[0].as_u64());
        assert_eq!(newest[1], listed["height"]);
    }
}

#[test]
fn b638_b777_what_is_imported_stays_on_a_node_that_prunes_until_it_is_given_up() {
    expect_an_import_to_stay(&[]);
}

#[test]
fn b638_b777_an_import_that_was_given_up_and_taken_back_stays_too() {
    expect_an_import_to_stay(&[65, 1]);
}

/// After the import, `history forget` is run with each of these heights.
fn expect_an_import_to_stay(forgotten_below: &[u64]) {
    let (paid, address) = (Paid::new(64), free_addresses(1).unwrap()[0]);
    let (shell, url) = (&paid.shell, format!("http://{address}"));
    let file = shell.json("history export --home v0 --out saved --to 64")["files"][0].take();
    shell.ok(&format!("init --home f --network net --http {address} --follow {}", paid.url));
    configure(shell, "f", "era_blocks = 64\nkeep_bodies = 1");
    let _validator = paid.run_until(|_| true);
    let follow_until = |field: &str, least: u64| {
        let mut follower = shell.start("node --home f");
        follower.wait_until(|| shell.status(&url).1[field].as_u64() > Some(least));
        // It prunes a few eras in each slot.
        let height = shell.status(&url).1["height"].as_u64().unwrap();
        follower.wait_until(|| shell.status(&url).1["height"].as_u64() > Some(height + 16));
        follower.stop(Signal::SIGTERM);
        shell.json("history list --home f")["held"][0].take()
    };
    follow_until("height", 64);
    shell.ok(&format!("history import --home f {}", file.as_str().unwrap()));
    for below in forgotten_below {
        shell.ok(&format!("history forget --home f --below {below} --yes"));
    }
    let first = follow_until("history_start", 128);
    assert!(first[0] == 1 && first[1].as_u64() >= Some(64), "{first}");
    shell.ok("history forget --home f --below 65 --yes");
    crate::shell::until(|| follow_until("height", 0)[0] != 1);
}

#[test]
fn b766_a_copy_of_a_home_exports_no_history_while_the_original_can_sign() {
    let paid = Paid::new(0);
    paid.copy("-a", "copy");
    let node = paid.run_until(|_| true);
    paid.shell.fails("signer export --home copy history.json", "is a copy");
    assert!(!paid.shell.path("history.json").exists());
    node.stop(Signal::SIGTERM);
    paid.shell.ok("signer export --home v0 history.json");
}

/// This is the first step that release bc055182 takes to make a store.
#[test]
fn b765_a_release_that_cannot_read_the_store_cannot_make_another_beside_it() {
    let paid = Paid::new(0);
    let draft = paid.shell.path("v0/data/store/draft");
    assert!(draft.exists() && fs::remove_dir_all(draft).is_err());
}

#[test]
fn b770_an_import_puts_back_the_empty_blocks_of_a_lost_file_too() {
    let Paid { shell, .. } = Paid::new(330);
    let files: Vec<String> =
        serde_json::from_value(shell.json("history export --home v0 --out saved")["files"].take()).unwrap();
    fs::remove_file(shell.path("v0/data/store/eras/000000000000/000000000001")).unwrap();
    shell.ok(&format!("history import --home v0 {}", files.join(" ")));
    let listed = shell.json("history list --home v0");
    assert_eq!(listed["held"], serde_json::json!([[1, listed["height"]]]));
}

#[test]
fn b772_what_another_chain_has_given_up_in_this_home_counts_for_nothing() {
    let [first, second] = [64, 0].map(Paid::new);
    first.shell.ok("history forget --home v0 --below 65 --yes");
    second.shell.write("v0/data/forget-below", first.shell.read("v0/data/forget-below"));
    let below = |it: Paid| it.shell.json("history list --home v0")["forgotten_below"].take();
    assert_eq!([first, second].map(below), [65, 1]);
}

#[test]
fn b773_an_export_brings_back_the_blocks_since_the_last_snapshot_even_after_a_start_has_gone_back() {
    for has_started in [false, true] {
        let paid = Paid::new(0);
        let shell = &paid.shell;
        let files: Vec<String> =
            serde_json::from_value(shell.json("history export --home v0 --out saved")["files"].take())
                .unwrap();
        let reached = shell.json("state --home v0")["height"].as_u64();
        fs::remove_file(shell.path("v0/data/store/eras")).unwrap();
        if has_started {
            shell.start("node --home v0").wait_until(|| shell.answers(&paid.url));
        }
        shell.ok(&format!("history import --home v0 {}", files.join(" ")));
        paid.run_until(|it| it["height"].as_u64() > reached && it["history_start"] == 1);
    }
}

#[test]
fn b778_a_backup_whose_log_was_cut_short_is_not_sound() {
    let paid = Paid::new(0);
    let reached = paid.shell.json("state --home v0")["height"].as_u64();
    paid.run_until(|it| it["height"].as_u64() > reached).stop(Signal::SIGTERM);
    paid.copy("-RL", "backup");
    let mut segments = stamps(&paid.shell.path("backup/data/store/log")).into_keys().skip(1);
    fs::write(segments.next().unwrap(), "").unwrap();
    segments.for_each(|later| fs::remove_file(later).unwrap());
    assert_eq!(paid.shell.json("history list --home backup")["is_sound"], false);
}

#[test]
fn b922_a_backup_with_a_damaged_file_that_a_start_reads_is_not_sound_and_a_lost_list_of_imports_stops_no_node()
 {
    let paid = Paid::new(8);
    for (home, file) in [("a", "evidence"), ("b", "confirmed"), ("c", "store/imported")] {
        paid.copy("-RL", home);
        fs::write(paid.shell.path(home).join("data").join(file), [0; 64]).unwrap();
        assert_eq!(paid.shell.json(&format!("history list --home {home}"))["is_sound"], false, "{file}");
    }
    fs::write(paid.shell.path("v0/data/store/imported"), "").unwrap();
    drop(paid.run_until(|_| true));
    assert!(fs::read_to_string(paid.shell.path("v0/data/store/imported")).unwrap().starts_with("[[1,"));
}

#[test]
fn b927_a_wrong_digit_in_what_was_given_up_gives_up_no_more() {
    let paid = Paid::new(64);
    paid.shell.ok("history forget --home v0 --below 65 --yes");
    let file = paid.shell.path("v0/data/forget-below");
    fs::write(&file, fs::read_to_string(&file).unwrap().replacen('6', "7", 1)).unwrap();
    paid.shell.fails("history list --home v0", "forget-below is damaged");
}

#[test]
fn b928_a_backup_whose_config_names_the_original_store_is_not_called_sound() {
    let paid = Paid::new(8);
    paid.copy("-RL", "backup");
    let (file, data) =
        (paid.shell.path("backup/config.toml"), format!("data = {:?}", paid.shell.path("v0/data")));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("data = \"data\"", &data)).unwrap();
    paid.shell.fails("history list --home backup", "but its config names the one in");
    fs::remove_dir_all(paid.shell.path("backup/data")).unwrap();
    assert!(paid.shell.ok("history list --home backup").contains("this home is no backup of it"));
    assert_eq!(paid.shell.json("history list --home backup")["is_sound"], false, "B952");
}

#[test]
fn b929_a_damaged_body_that_the_state_rests_on_keeps_no_other_from_being_exported() {
    let paid = Paid::new(64);
    paid.copy("-RL", "backup");
    for folder in ["eras/000000000000", "outgoing"] {
        fs::remove_dir_all(paid.shell.path("backup/data/store").join(folder)).ok();
    }
    paid.shell.fails("history export --home backup --out saved", "all the others were saved");
    assert!(fs::read_dir(paid.shell.path("saved")).unwrap().next().is_some());
}

#[test]
fn b951_sound_bodies_are_exported_though_no_state_can_be_read_that_has_their_accounts() {
    let paid = Paid::new(0);
    let stopped = paid.shell.json("history list --home v0")["height"].as_u64().unwrap();
    // The next payment's era then has only blocks that are still in the log.
    let (shell, node) = (&paid.shell, paid.run_until(|it| it["height"].as_u64() > Some(stopped + 80)));
    let send = format!("send --node {} --genesis net/genesis.json --from treasury.key", paid.url);
    let sent = shell.json(&format!("{send} --to {} --amount 6", shell.ok("wallet address payee.key")));
    node.stop(Signal::SIGTERM);
    paid.copy("-RL", "backup");
    for folder in ["eras/000000000000", "outgoing", "snapshots"] {
        fs::remove_dir_all(shell.path("backup/data/store").join(folder)).ok();
    }
    let height = &sent["receipt"]["finality"]["header"]["height"];
    let files =
        shell.json(&format!("history export --home backup --out saved --from {height} --to {height}"));
    shell.ok(&format!("history import --check --home v0 {}", files["files"][0].as_str().unwrap()));
}

#[test]
fn b952_a_copy_that_has_only_a_link_which_was_made_by_hand_is_not_called_sound() {
    let paid = Paid::new(0);
    let (eras, linked) = (paid.shell.path("v0/data/store/eras"), paid.shell.path("disk/own"));
    fs::rename(fs::read_link(&eras).unwrap(), &linked).and_then(|()| fs::remove_file(&eras)).unwrap();
    std::os::unix::fs::symlink(&linked, &eras).unwrap();
    paid.copy("-a", "backup");
    let is_refused = || {
        paid.shell.ok("history list --home backup").contains("only a link")
            && paid.shell.json("history list --home backup")["is_sound"] == false
    };
    assert!(fs::write(linked.join("owner"), "").is_ok() && is_refused());
    assert!(fs::remove_file(linked.join("owner")).is_ok() && is_refused());
}

/// The first page of a process's memory cannot be read, as a bad sector cannot.
#[test]
fn b768_a_note_in_the_store_that_cannot_be_read_holds_up_no_start() {
    let paid = Paid::new(0);
    for name in ["key", "imported"] {
        let file = paid.shell.path("v0/data/store").join(name);
        fs::remove_file(&file).and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", &file)).unwrap();
        paid.run_until(|_| true).stop(Signal::SIGTERM);
        assert!(paid.is_among(&serde_json::from_str(&paid.shell.read("v0/data/store/imported")).unwrap()));
    }
}

/// The file that `UNSYNCED` names cannot be synced, so a start that tries to says so.
#[cfg(target_os = "linux")]
#[test]
fn b1075_a_start_syncs_a_store_that_was_copied_into_place_and_only_such_a_one() {
    let paid = Paid::new(0);
    let (shell, line) =
        (&paid.shell, |file: &str| format!("LD_PRELOAD=./disks.so UNSYNCED={file} node --home v0"));
    shell.write("disks.c", include_str!("disks.c"));
    let run =
        |line| Command::new("sh").args(["-ec", line]).current_dir(shell.path("")).status().unwrap().success();
    assert!(run("cc -Dflock=unused -shared -fPIC -o disks.so disks.c; cp -RLp v0/data/store saved"));
    let first = |folder: &str| {
        let names = fs::read_dir(shell.path(folder)).unwrap().map(|it| it.unwrap().file_name());
        format!("{folder}/{}", names.min().unwrap().display())
    };
    let files = [first("v0/data/store/headers"), first("v0/data/store/eras/000000000000")];
    let mut node = shell.start(&line(&files[1]));
    node.wait_until(|| shell.answers(&paid.url));
    node.stop(Signal::SIGTERM);
    // Without the setting, a copy keeps its eras where they are.
    assert!(run("sed -i /^eras/d v0/config.toml"));
    for restore in
        ["cp -Rp saved/draft saved/synced v0/data/store", "mv v0/data/store old; cp -Rp saved v0/data/store"]
    {
        assert!(run(restore));
        // A start does not wait long for eras that are linked.
        let is_linked = shell.path("v0/data/store/eras").is_symlink();
        for file in &files[..if is_linked { 1 } else { 2 }] {
            let node = shell.start(&line(file));
            until(|| node.errors().contains("cannot sync") || shell.answers(&paid.url));
            assert!(node.errors().contains("cannot sync"), "{restore}: {file}");
            node.end();
        }
    }
}

/// As `rsync -a` does, the restore leaves alone the files that are equal.
#[cfg(target_os = "linux")]
#[test]
fn b1181_so_it_does_if_only_the_files_that_differ_were_copied() {
    let paid = Paid::new(0);
    let shell = &paid.shell;
    shell.write("disks.c", include_str!("disks.c"));
    let line = "cc -Dflock=unused -shared -fPIC -o disks.so disks.c; cp -Rp v0/data/store/log .; cp -Rp log v0/data/store";
    assert!(Command::new("sh").args(["-ec", line]).current_dir(shell.path("")).status().unwrap().success());
    let node = shell.start("LD_PRELOAD=./disks.so UNSYNCED=v0/data/store/manifest node --home v0");
    until(|| node.errors().contains("cannot sync") || shell.answers(&paid.url));
    assert!(node.errors().contains("cannot sync"));
    node.end();
}

/// A store that has gone back behind a damaged block is only called cut short.
#[test]
fn b1184_the_folder_that_a_move_has_left_is_not_to_be_deleted_while_the_store_is_cut_short() {
    let paid = Paid::new(0);
    fs::create_dir(paid.shell.path("v0/data/store/eras.previous")).unwrap();
    paid.shell.write("v0/data/store/eras/incomplete", "");
    let node = paid.run_until(|_| true);
    until(|| node.errors().contains("delete that once"));
    assert!(node.errors().contains("finds nothing damaged, missing or cut short"));
    node.stop(Signal::SIGTERM);
}

#[test]
fn b1078_an_export_brings_back_a_store_that_has_lost_its_snapshots_too() {
    let paid = Paid::new(300);
    let shell = &paid.shell;
    paid.run_until(|_| fs::read_dir(shell.path("v0/data/store/log")).unwrap().count() == 1)
        .stop(Signal::SIGTERM);
    shell.ok("history export --home v0 --out saved");
    for folder in ["eras/000000000000", "outgoing", "snapshots"] {
        fs::remove_dir_all(shell.path("v0/data/store").join(folder)).unwrap();
    }
    let names = fs::read_dir(shell.path("saved")).unwrap().map(|it| it.unwrap().path().display().to_string());
    let added = shell.json(&format!("history import --home v0 {}", Vec::from_iter(names).join(" ")));
    assert!(paid.is_among(&added["added"]), "{added}");
    paid.run_until(|_| true).stop(Signal::SIGTERM);
}

#[test]
fn b2065_a_rewound_store_has_the_notes_that_keep_its_old_blocks() {
    let paid = Paid::new(64);
    let shell = &paid.shell;
    shell.write("v0/config.toml", shell.read("v0/config.toml").replace("archive = false", "archive = true"));
    paid.run_until(|_| true).stop(Signal::SIGTERM);
    shell.write("v0/data/store/imported", "[[1,64],[1,64]]");
    let height = shell.json("history list --home v0")["height"].take();
    shell.ok(&format!("history rewind --home v0 --to {height} --out rewound"));
    for note in ["archive", "draft", "imported", "key", "proved"] {
        assert_eq!(shell.read(&format!("rewound/{note}")), shell.read(&format!("v0/data/store/{note}")));
    }
}
