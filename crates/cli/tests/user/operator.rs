//! What a running validator tells its operator, and what becomes of it if nobody listens.

use std::io::{self, Write};
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::signal::Signal;
use tessel_client::{Endpoint, RoundSummary};
use tessel_node::devnet::free_addresses;
use tessel_node::{Keys, founding::read_chain};
use tessel_protocol::{Certificate, Evidence, Offence, SigningKey, Statement, ValidatorId, fixture};
use tokio::runtime::Runtime;

use crate::founding::{found, found_with};
use crate::shell::{Shell, until};

#[test]
fn b189_a_validator_whose_output_nobody_reads_goes_on_and_stops_when_told() {
    let (shell, addresses) = (Shell::new(), free_addresses(1).unwrap());
    found(&shell, &addresses, -5);
    let (_unread, mut pipe) = io::pipe().unwrap();
    let room = fcntl(&pipe, FcntlArg::F_GETPIPE_SZ).unwrap();
    pipe.write_all(&vec![b'.'; room as usize]).unwrap();
    let (mut node, url) = (shell.start_into("node --home v0", pipe), format!("http://{}", addresses[0]));
    node.wait_until(|| shell.answers(&url) && shell.status(&url).1["height"].as_u64() > Some(5));
    node.signal(Signal::SIGTERM);
    assert!(node.end().success());
}

#[test]
fn b184_a_convicted_validator_is_told_so_and_its_peers_name_it() {
    let (shell, addresses) = (Shell::new(), free_addresses(4).unwrap());
    found(&shell, &addresses, -5);
    let mut nodes = [0, 1, 2, 3].map(|number| shell.start(&format!("node --home v{number}")));
    let [peer, culprit] = [0, 3].map(|number| format!("http://{}", addresses[number]));
    nodes[3].wait_until(|| shell.status(&culprit).0 == 0 && shell.status(&peer).0 == 0);

    let chain = read_chain(&shell.path("net/genesis.json")).unwrap();
    let key = Keys::read(&shell.path("v3/validator.key")).unwrap().vote_key();
    let [first, second] = [0, 1].map(|branch| {
        let vote = fixture::finalize(1, branch);
        let share = key.sign(&chain.message(&Statement::Vote(vote)));
        let signature = chain.scheme().aggregate(&[&share]).unwrap();
        Certificate { vote, signers: chain.only(ValidatorId(3)), signature }
    });
    let mut evidence = Evidence::new(&chain);
    evidence.add(&Offence::votes(first, second).verify(&chain).unwrap(), &chain);
    shell.write("offence.json", serde_json::to_string(&evidence).unwrap());
    shell.ok(&format!("evidence --submit offence.json --node {peer}"));

    until(|| nodes[3].errors().contains("this validator is convicted"));
    assert!(shell.exits(3, &format!("status --node {culprit}")).contains("this validator is convicted"));
    let at_peer = shell.status(&peer).1;
    assert_eq!((at_peer["convicted"].to_string(), at_peer["seat_trouble"].is_null()), ("[3]".into(), true));
}

#[test]
fn b184_a_validator_whose_seat_a_copy_has_taken_is_told_where_that_runs() {
    let (shell, addresses) = (Shell::new(), free_addresses(5).unwrap());
    found(&shell, &addresses[..4], -5);
    let (url, elsewhere) = (|number: usize| format!("http://{}", addresses[number]), addresses[4]);
    std::fs::create_dir(shell.path("copy")).unwrap();
    std::fs::copy(shell.path("v3/validator.key"), shell.path("copy/validator.key")).unwrap();
    shell.ok(&format!(
        "init --home copy --network net --udp {elsewhere} --address {elsewhere} --http {elsewhere}"
    ));
    shell.ok("signer begin --home copy");
    let mut nodes = ["v0", "v1", "v2", "copy"].map(|home| shell.start(&format!("node --home {home}")));
    nodes[3].wait_until(|| shell.status(&url(4)).0 == 0);

    let mut original = shell.start("node --home v3");
    original
        .wait_until(|| shell.status(&url(3)).1["seat_trouble"].to_string().contains(&elsewhere.to_string()));
    until(|| original.errors().contains("its seat is taken"));
    assert!(shell.status(&url(4)).1["seat_trouble"].is_null());
}

#[test]
fn b1303_a_validator_that_wakes_after_a_handover_exits_once_it_sees_its_standbys_vote() {
    let (shell, addresses) = (Shell::new(), free_addresses(5).unwrap());
    found_with(&shell, &addresses[..4], -1, "--slot-ms 1000 --epoch-slots 20");
    let (url, elsewhere) = (|number: usize| format!("http://{}", addresses[number]), addresses[4]);
    let status = |number| shell.status(&url(number)).1;
    let config = shell.read("v3/config.toml");
    shell.write("v3/config.toml", format!("{config}\n[follower]\nupstreams = [\"{}\"]\n", url(0)));
    let [_peers @ .., spare, mut first] =
        [0, 1, 2, 3].map(|number| shell.start(&format!("node --home v{number}")));
    // By then a final block has met one of its challenges.
    first.wait_until(|| shell.status(&url(3)).0 == 0 && status(3)["height"].as_u64() > Some(15));
    first.signal(Signal::SIGSTOP);
    let frozen_in = status(0)["epoch"].as_u64();

    std::fs::create_dir(shell.path("copy")).unwrap();
    std::fs::copy(shell.path("v3/validator.key"), shell.path("copy/validator.key")).unwrap();
    let machine = tempfile::tempdir_in("/dev/shm").unwrap();
    let memory = format!("TESSEL_MIRROR_DIR={0}/mirror TESSEL_SEAL_DIR={0}", machine.path().display());
    shell.ok(&format!(
        "{memory} init --home copy --network net --udp {elsewhere} --address {elsewhere} --http {elsewhere}"
    ));
    let mut standby = shell.start(&format!("{memory} node --home copy"));
    standby.wait_until(|| status(4)["own_votes"] == "counted" && status(0)["epoch"].as_u64() > frozen_in);
    // From here on every certificate has the standby's vote. Once that is gone too, the peers talk to the first again.
    drop(spare);
    let height = || status(0)["height"].as_u64();
    let needed_from = height();
    standby.wait_until(|| height() > needed_from.map(|it| it + 2));
    drop(standby);
    first.signal(Signal::SIGCONT);
    until(|| {
        assert!(!first.errors().contains("votes again by itself"), "it takes that vote for an earlier run's");
        shell.path("v3/data/do-not-sign").exists()
    });
    assert!(!first.end().success());
}

#[test]
fn b684_b687_neither_a_restart_nor_a_pause_is_shown_as_the_chains_fault() {
    let (shell, addresses) = (Shell::new(), free_addresses(4).unwrap());
    found(&shell, &addresses, -5);
    let (url, start) =
        (format!("http://{}", addresses[0]), |number| shell.start(&format!("node --home v{number}")));
    let (runtime, endpoint) = (Runtime::new().unwrap(), Endpoint::new(&url).unwrap());
    let rounds = || runtime.block_on(endpoint.get::<Vec<RoundSummary>>("/v1/rounds")).unwrap_or_default();
    let last_final = || rounds().into_iter().rfind(|it| it.height.is_some());
    let (mut node, _others) = (start(0), [1, 2, 3].map(start));
    node.wait_until(|| last_final().is_some_and(|it| it.round.0 > 20));
    let before = rounds();
    node.stop(Signal::SIGTERM);

    let mut node = start(0);
    node.wait_until(|| last_final().is_some());
    for after in rounds() {
        let was_final = before.iter().find(|it| it.round == after.round).and_then(|it| it.height);
        assert!(was_final.is_none() || after.height == was_final, "{after:?}");
    }

    node.wait_until(|| shell.status(&url).0 == 0);
    let (chain, paused) = (read_chain(&shell.path("net/genesis.json")).unwrap(), tessel_node::now());
    node.signal(Signal::SIGSTOP);
    std::thread::sleep(Duration::from_secs(6));
    node.signal(Signal::SIGCONT);
    let begins_after = |it: &RoundSummary, ms| it.beat.is_some_and(|beat| chain.time_of(beat) > paused + ms);
    node.wait_until(|| last_final().is_some_and(|it| begins_after(&it, 5_000)));
    let missed = rounds().into_iter().filter(|it| begins_after(it, 2_000) && !begins_after(it, 5_000));
    assert_eq!(Vec::from_iter(missed.filter(|it| it.finalized_ms.or(it.proposed_ms).is_some())), []);
}

#[test]
fn b776_an_init_that_could_not_write_the_record_can_be_run_again() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), 3_600);
    std::fs::remove_file(shell.path("v0/config.toml")).unwrap();
    std::fs::remove_dir_all(shell.path("v0/data")).unwrap();
    shell.write("v0/data", "in the way");
    shell.fails("init --home v0 --network net", "signing record");
    std::fs::remove_file(shell.path("v0/data")).unwrap();
    assert_eq!(shell.json("init --home v0 --network net")["marks"]["target"], 0);
}

/// A founder in its peers file is up, but only an upstream can show a newcomer the handover that seats it.
#[test]
fn b954_a_key_with_no_seat_is_not_told_that_it_approves_a_change() {
    let (shell, addresses) = (Shell::new(), free_addresses(2).unwrap());
    found(&shell, &addresses[..1], -5);
    let (own, [founder, url]) = (addresses[1], [0, 1].map(|it| format!("http://{}", addresses[it])));
    shell.ok(&format!("keys new --home new --name new --address {own}"));
    shell.ok(&format!(
        "init --home new --network net --udp {own} --address {own} --http {own} --follow {founder}"
    ));
    let mut nodes = ["v0", "new"].map(|home| shell.start(&format!("node --home {home}")));
    nodes[1].wait_until(|| shell.answers(&url) && shell.status(&url).1["phase"] == "running");
    shell.fails("upgrade approve --home new --blocks-per-slot 10", "has no seat");
}

#[test]
fn b955_an_export_that_cannot_write_to_the_record_says_how_to_move_without_one() {
    let shell = Shell::new();
    found(&shell, &free_addresses(1).unwrap(), -5);
    // Not even root can write to a folder.
    let record = shell.path("v0/data/signing-record");
    std::fs::remove_file(&record).and_then(|()| std::fs::create_dir(&record)).unwrap();
    shell.fails("signer export --home v0 history.json", "start the new one with no history");
}

#[test]
fn b1074_a_follower_whose_upstream_is_up_and_starting_says_that_such_a_node_gives_no_answer() {
    let (shell, addresses) = (Shell::new(), free_addresses(3).unwrap());
    found(&shell, &addresses[..1], -5);
    let urls = [0, 1, 2].map(|it| format!("http://{}", addresses[it]));
    let mut nodes = [1, 2].map(|it| {
        let (own, upstream) = (addresses[it], &urls[it - 1]);
        shell.ok(&format!("init --home f{it} --network net --http {own} --follow {upstream}"));
        shell.start(&format!("node --home f{it}"))
    });
    nodes[1].wait_until(|| shell.answers(&urls[1]) && shell.answers(&urls[2]));
    assert!(shell.status(&urls[2]).1["detail"].to_string().contains("itself starting or catching up"));
}

#[test]
fn known_b774_a_newcomer_with_an_empty_store_needs_an_upstream_and_says_so() {
    let (shell, addresses) = (Shell::new(), free_addresses(3).unwrap());
    found(&shell, &addresses[..1], -5);
    let (own, [founder, url, gone]) = (addresses[1], [0, 1, 2].map(|it| format!("http://{}", addresses[it])));
    shell.ok(&format!("keys new --home new --name new --address {own}"));
    shell.ok(&format!(
        "init --home new --network net --udp {own} --address {own} --http {own} --follow {gone}"
    ));
    let mut nodes = ["v0", "new"].map(|home| shell.start(&format!("node --home {home}")));
    nodes[1].wait_until(|| shell.answers(&url) && shell.status(&founder).1["height"].as_u64() > Some(5));
    assert!(shell.status(&url).1["detail"].to_string().contains("no upstream has answered"));
}
