//! `cargo xtask operate`: does what docs/operators.md tells operators to, with the `tessel` program, to a chain under load.

mod builds;
mod network;

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use serde_json::json;

use self::builds::Builds;
use self::network::{Network, VALIDATORS, wait_until};
use crate::shell;

/// What the load allows for one validator to stop, start and vote again.
const RESTART_S: usize = 15;

#[derive(clap::Args)]
pub struct Options {
    /// Run only these drills.
    #[arg(value_enum)]
    drills: Vec<Drill>,
    /// Begin the upgrade with the build of this commit or tag.
    #[arg(long, value_name = "COMMIT")]
    from: Option<String>,
    /// Transfers a second.
    #[arg(long, default_value_t = 500)]
    per_second: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
enum Drill {
    /// A rolling upgrade through a change of the wire.
    Upgrade,
    /// A validator moves to a new address.
    Move,
    /// A validator's key is started a second time.
    Double,
}

pub fn run(options: &Options) -> Result<()> {
    let (scratch, mut passed) = (shell::target().join("operate"), Vec::new());
    let builds = Builds::new(&scratch);
    let (present, lab) = builds.present()?;
    for drill in [Drill::Upgrade, Drill::Move, Drill::Double] {
        if !options.drills.is_empty() && !options.drills.contains(&drill) {
            continue;
        }
        let folder = scratch.join(format!("{drill:?}").to_lowercase());
        let found =
            |program: &Path, seconds| Network::found(&folder, program, &lab, options.per_second, seconds);
        let outcome = match drill {
            Drill::Upgrade => {
                let mut programs =
                    Vec::from_iter(options.from.as_ref().map(|it| builds.of_commit(it)).transpose()?);
                programs.extend([present.clone(), builds.next(false)?, builds.next(true)?]);
                let seconds = (programs.len() - 1) * VALIDATORS * RESTART_S;
                found(&programs[0], seconds).and_then(|network| upgrade(network, &programs[1..], &present))
            }
            Drill::Move => found(&present, 75).and_then(|network| relocate(network, &present)),
            Drill::Double => found(&present, 100).and_then(|network| double(network, &present)),
        };
        match &outcome {
            Ok(()) => println!("ok      {drill:?}"),
            Err(error) => println!("FAILED  {drill:?}: {error:#}; the logs are in {}", folder.display()),
        }
        passed.push(outcome.is_ok() && fs::remove_dir_all(folder).is_ok());
    }
    shell::conclude("operate", passed)
}

fn upgrade(mut network: Network, programs: &[impl AsRef<Path>], too_old: &Path) -> Result<()> {
    for program in programs.iter().map(AsRef::as_ref) {
        for validator in 0..VALIDATORS {
            network.restart(validator, program)?;
        }
        let known = network.validators(0)?;
        ensure!(known.iter().all(|it| it["release"] == known[0]["release"]), "validator 0 sees {known:?}");
        println!("        all run {}", known[0]["release"]);
    }
    network.finish()?;

    // One that has missed both steps cannot take part, and both sides must say why.
    network.stop(1)?;
    network.start(1, too_old)?;
    for (validator, incompatible) in [(0, json!([1])), (1, json!([0, 2, 3, 4, 5, 6]))] {
        wait_until("the incompatible validators to be named", || {
            Ok(network.status(validator)?["incompatible"] == incompatible
                && network.log(validator)?.contains("is incompatible"))
        })?;
    }
    ensure!(network.status(1)?["phase"] == "starting", "the old build read the new wire");
    Ok(())
}

fn relocate(mut network: Network, program: &Path) -> Result<()> {
    let (mover, absent, restarted, wiped) = (0, 1, 2, 3);
    network.stop(absent)?;
    let began = Instant::now();
    network.stop(mover)?;
    let history = network.folder.join("history.json");
    network.ask(&["signer", "export"], mover, &history)?;
    ensure!(network.refusal(mover)?.contains("was exported"), "the old copy does not say why it refuses");
    let (moved, address) = network.second_home(mover, true)?;
    network.ask(&["signer", "import"], moved, &history)?;
    network.start(moved, program)?;
    network.await_vote(moved)?;
    println!("        its vote counted again {:.1?} after it stopped", began.elapsed());
    ensure!(began.elapsed().as_secs() < 60, "that is over a minute");

    for peer in [absent, wiped] {
        if peer == wiped {
            network.stop(peer)?;
            fs::remove_dir_all(network.home(peer).join("data"))?;
        }
        let began = Instant::now();
        network.start(peer, program)?;
        wait_until("a peer to learn it", || Ok(network.validators(peer)?[mover]["moved_to"] == address))?;
        println!(
            "        a peer that was {} knew {:.1?} after its start",
            if peer == wiped { "wiped" } else { "down" },
            began.elapsed()
        );
        network.await_vote(peer)?;
    }

    // The mover is frozen, so that it cannot bear out what anyone says of it.
    network.stop(restarted)?;
    network.signal(moved, Signal::SIGSTOP)?;
    network.start(restarted, program)?;
    wait_until("a peer to remember it", || Ok(network.validators(restarted)?[mover]["moved_to"] == address))?;
    network.signal(moved, Signal::SIGCONT)?;
    network.finish()
}

fn double(mut network: Network, program: &Path) -> Result<()> {
    let (first, last) = (0, VALIDATORS - 1);
    network.restart(first, program)?;
    let (second, address) = network.second_home(first, false)?;
    network.start(second, program)?;
    wait_until("the second copy to complain", || {
        Ok(network.log(second)?.contains("send to another address"))
    })?;
    ensure!(network.status(second)?["phase"] == "starting", "the second copy got going beside the first");
    ensure!(network.validators(1)?[first]["moved_to"].is_null(), "a peer left the first copy");
    println!("        beside a first copy that answers, the second gets nowhere and says why");

    // The first machine hangs, and the second takes over. One peer misses that, and stays with the first.
    network.stop(last)?;
    network.signal(first, Signal::SIGSTOP)?;
    network.await_vote(second)?;
    ensure!(network.validators(1)?[first]["moved_to"] == address, "a peer did not follow the second copy");
    network.signal(first, Signal::SIGCONT)?;
    network.start(last, program)?;
    let began = Instant::now();
    wait_until("the first copy to stop", || network.has_failed(first))?;
    println!("        the first copy woke, and stopped itself after {:.1?}", began.elapsed());
    for words in [network.log(first)?, network.refusal(first)?] {
        ensure!(words.contains("on another machine"), "the first copy does not say why");
    }
    network.finish()
}
