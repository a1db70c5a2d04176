//! An operator's word at a remote signer, which has no blocks of its own.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use nix::sys::signal::Signal;
use tempfile::TempDir;
use tessel_node::devnet::free_addresses;

use crate::shell::{Background, Shell};

/// The only founder of a chain has its key at `vault`. Its node `a` and a follower are each other's upstreams.
struct Site {
    shell: Shell,
    signer: String,
    node: String,
    follower: String,
    boots: TempDir,
    boot: u8,
}

impl Site {
    fn new(starts_in_s: i64) -> Self {
        let (shell, addresses) = (Shell::new(), free_addresses(3).unwrap());
        let [node, follower, signer] = [0, 1, 2].map(|it| addresses[it]);
        shell.ok(&format!("keys new --home vault --name v0 --address {node}"));
        shell.write("balances.csv", format!("{}, 500\n", shell.ok("wallet new treasury.key")));
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
        let start = now.saturating_add_signed(starts_in_s);
        shell.ok(&format!(
            "genesis --name test --balances balances.csv --start {start} --slot-ms 1000 --out net vault/entry.json"
        ));
        shell.ok(&format!("init --home vault --network net --follow http://{follower} --address {node}"));
        fs::create_dir(shell.path("a")).unwrap();
        shell.ok(&format!("signer admit --home vault a --address {node} --out a/node.key"));
        shell.ok(&format!(
            "init --home a --network net --signer {signer} --udp {node} --http {node} --follow http://{follower}"
        ));
        shell.ok(&format!("init --home f --network net --http {follower} --follow http://{node}"));
        let [node, follower] = [node, follower].map(|it| format!("http://{it}"));
        let boots = tempfile::tempdir_in("/dev/shm").unwrap();
        Self { shell, signer: signer.to_string(), node, follower, boots, boot: 0 }
    }

    /// A late founder's chain, in its second epoch, with the signer, the node and the follower.
    fn running() -> (Self, [Background; 3]) {
        let site = Self::new(-5);
        let node = site.start("a", &site.node);
        let begin = site.at_signer(&format!("begin --listen {}", site.signer));
        site.shell.fails(&begin, &format!("--without {}", site.follower));
        let mut follower = site.start("f", &site.follower);
        site.shell.ok(&begin);
        let signer = site.serve();
        follower.wait_until(|| site.reached("epoch") >= 1);
        site.goes_on(&mut follower);
        (site, [signer, node, follower])
    }

    fn start(&self, home: &str, url: &str) -> Background {
        let mut node = self.shell.start(&format!("node --home {home}"));
        node.wait_until(|| self.shell.answers(url));
        node
    }

    fn at_signer(&self, words: &str) -> String {
        format!("TESSEL_MIRROR_DIR={}/{} signer {words} --home vault", self.boots.path().display(), self.boot)
    }

    fn serve(&self) -> Background {
        self.shell.start(&self.at_signer(&format!("serve --listen {}", self.signer)))
    }

    fn reboot(&mut self, signer: Background) {
        signer.stop(Signal::SIGKILL);
        self.boot += 1;
    }

    fn reached(&self, what: &str) -> u64 {
        self.shell.status(&self.follower).1[what].as_u64().unwrap_or(0)
    }

    fn goes_on(&self, follower: &mut Background) {
        let height = self.reached("known_height");
        follower.wait_until(|| self.reached("height") > height + 2);
    }
}

#[test]
fn b2040_no_risk_is_taken_at_a_signer_unless_its_nodes_and_their_upstreams_have_answered() {
    let (mut site, [signer, node, follower]) = Site::running();
    site.shell.fails(&site.at_signer("vouch"), "stop the signer first");
    site.reboot(signer);
    let risk = site.at_signer("vouch --accept-risk");
    let config = site.shell.read("vault/config.toml");
    site.shell.write("vault/config.toml", config.split("[follower]").next().unwrap());
    drop(follower);
    site.shell.fails(&risk, &format!("the upstream {} does not answer", site.follower));
    drop(node);
    site.shell
        .fails(&format!("{risk} --without a --without {}", site.follower), "none of this signer's nodes");

    // The node has lost its disk, and follows nobody who could bring it further.
    fs::remove_dir_all(site.shell.path("a/data")).unwrap();
    let node_config = site.shell.read("a/config.toml");
    site.shell.write("a/config.toml", node_config.split("[follower]").next().unwrap());
    site.shell.write("vault/config.toml", config);
    let _running = (site.start("f", &site.follower), site.start("a", &site.node));
    site.shell.fails(&risk, "and the store of the node a only up to 0");
}

#[test]
fn b2043_a_signer_that_has_lost_its_record_in_a_stall_takes_a_new_one_from_its_node() {
    let (mut site, [signer, _node, mut follower]) = Site::running();
    site.reboot(signer);
    fs::remove_file(site.shell.path("vault/data/signing-record")).unwrap();
    site.shell.ok(&format!("signer admit --home vault b --address {} --out b.key", site.signer));
    let init = site.at_signer("init --accept-risk");
    site.shell.fails(&init, "the node b does not answer");
    let said = site.shell.json(&format!("{init} --without b"));
    assert!(said["marks"]["target"].as_u64() > Some(0), "{said}");
    let _signer = site.serve();
    site.goes_on(&mut follower);
}

#[test]
fn b2048_a_signer_is_vouched_for_by_its_record_and_not_by_its_empty_store() {
    let (mut site, [signer, _node, mut follower]) = Site::running();
    let record = site.shell.path("vault/data/signing-record");
    site.reboot(signer);
    let image = fs::read(&record).unwrap();
    site.shell.ok(&site.at_signer("vouch"));
    let signer = site.serve();
    site.goes_on(&mut follower);
    site.reboot(signer);
    fs::write(&record, image).unwrap();
    site.shell.fails(&site.at_signer("vouch"), "which the signing record lacks");
}

#[test]
fn b2270_an_old_record_is_found_by_the_store_of_the_seats_own_node() {
    let (mut site, [signer, _node, mut follower]) = Site::running();
    let record = site.shell.path("vault/data/signing-record");
    site.reboot(signer);
    let image = fs::read(&record).unwrap();
    site.shell.ok(&site.at_signer("vouch"));
    let signer = site.serve();
    site.goes_on(&mut follower);
    site.reboot(signer);
    // No upstream is left to show the vote.
    drop(follower);
    let whole = fs::read(&record).unwrap();
    fs::write(&record, image).unwrap();
    let vouch = format!("vouch --without {}", site.follower);
    site.shell.fails(&site.at_signer(&vouch), "the node a has a vote of this validator");
    site.boot += 1;
    fs::write(&record, whole).unwrap();
    site.shell.ok(&site.at_signer(&vouch));
}

#[test]
fn b2040_a_risk_that_was_taken_before_any_node_was_admitted_does_not_outlast_the_signers_start() {
    let site = Site::new(-5);
    fs::rename(site.shell.path("vault/data/nodes"), site.shell.path("nodes")).unwrap();
    site.shell.ok(&site.at_signer(&format!("init --accept-risk --without {}", site.follower)));
    fs::rename(site.shell.path("nodes"), site.shell.path("vault/data/nodes")).unwrap();
    let signer = site.serve();
    crate::shell::until(|| signer.errors().contains("the signer has started"));
    assert!(signer.errors().contains("that word must be given again"));
}

#[test]
fn b2049_a_founders_node_behind_a_signer_approves_the_newest_rules_only_before_the_start() {
    for (starts_in_s, approves) in [(3_600, true), (-5, false)] {
        assert_eq!(Site::new(starts_in_s).shell.path("a/data/approval.json").exists(), approves);
    }
}
