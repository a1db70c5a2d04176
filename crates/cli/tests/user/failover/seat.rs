//! A seat's two nodes act as one validator, and each says how the seat is.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;

use nix::sys::signal::Signal;
use tessel_client::{Error, NodeStatus, Phase, SignerState, Upstream};
use tessel_protocol::fixture::finalize;
use tessel_protocol::{Evidence, Offence, Round};
use tessel_signer::remote::{Call, PULSE_GAP, Pulse, Report};

use super::{Site, call, certificate};
use crate::shell::until;

impl Site {
    fn is_in(&self, node: usize, state: SignerState) -> bool {
        self.status(node).is_some_and(|it| it.signer.unwrap().state == state)
    }

    fn ready(&self, node: usize) -> Result<NodeStatus, Error> {
        self.runtime.block_on(self.api(node).get("/ready"))
    }

    /// Waits until `/ready` and the status both give this reason.
    fn awaits(&self, node: usize, words: &str) {
        until(|| self.ready(node).is_err_and(|it| it.to_string().contains(words)));
        until(|| {
            self.status(node)
                .is_some_and(|it| it.phase == Phase::Waiting && it.detail.unwrap().contains(words))
        });
    }
}

#[test]
fn b2044_a_node_has_the_closing_certificate_from_its_signer_when_nobody_else_is_up() {
    let site = Site::new(1_000, 5);
    let (others, upstream) = (site.start_others(), Upstream::new(&site.url(1)).unwrap());
    let first = || site.runtime.block_on(upstream.handovers(0)).ok()?.into_iter().next();
    until(|| first().is_some());
    let (handover, _signer) = (first().unwrap(), site.serve());
    drop(others);
    let closed_in = handover.finality.certificate.vote.target().round;
    call(&mut site.dial(0), &Call::Follow(handover.into())).unwrap();
    let _node = site.start("b");
    until(|| site.status(1).is_some_and(|it| it.known_round == closed_in));
}

#[cfg(target_os = "linux")]
#[test]
fn b2045_a_standby_takes_over_from_a_node_whose_disk_hangs() {
    let site = Site::new(1_000, 20);
    site.shell.write("disks.c", include_str!("../disks.c"));
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-Dflock=unused", "-shared", "-fPIC", "-o", "disks.so", "disks.c"]);
    assert!(compiler.current_dir(site.shell.path("")).status().unwrap().success());
    let (_signer, mut others) = (site.serve(), site.start_others());
    let _first = site.shell.start("LD_PRELOAD=./disks.so HUNG=hung node --home net/a");
    until(|| site.is_counted(0));
    let _second = site.start("b");
    until(|| site.ready(1).is_ok());
    others.pop();
    site.shell.write("hung", "");
    until(|| site.is_in(1, SignerState::Active) && site.status(1).unwrap().signer.unwrap().standbys == 0);
    site.pay(0);
}

#[test]
fn b2047_no_node_is_ready_while_its_seat_does_not_vote() {
    let site = Site::new(1_000, 20);
    let (_others, _first) = (site.start_others(), site.start("a"));
    site.awaits(0, "signer does not answer");
    let _signer = site.serve();
    until(|| site.ready(0).is_ok());
    // In place of the other node, one that claims to be far ahead, and asks for nothing.
    let (mut link, far) = (site.dial(1), Round(u32::MAX));
    let report = Report {
        pulse: Pulse { epoch: u32::MAX, round: far, ..Pulse::default() },
        kept: far,
        ..Report::default()
    };
    let (stop, stopped) = mpsc::channel::<()>();
    let key = site.key(1);
    let (idle, signer) = (Call::Report(report.into()), site.signer.to_string());
    thread::spawn(move || {
        while stopped.recv_timeout(PULSE_GAP) == Err(RecvTimeoutError::Timeout) {
            if call(&mut link, &idle).is_none() {
                link = key.dial(&signer).unwrap();
            }
        }
    });
    site.awaits(0, "seen its seat vote");
    drop(stop);
    let _second = site.start("b");
    until(|| site.ready(0).is_ok() && site.ready(1).is_ok());
}

#[test]
fn b2052_a_distant_standby_that_takes_over_suspects_no_copy_of_its_key() {
    let site = Site::new(1_000, 20);
    let (_signer, _others, first) = (site.serve(), site.start_others(), site.start("a"));
    until(|| site.is_counted(0));
    site.cuts[1].is_far.store(true, SeqCst);
    let _second = site.start("b");
    until(|| site.is_in(1, SignerState::Standby));
    // For longer than a peer's last answer counts.
    let watch = |slots: u32| {
        let slot = || site.devnet.chain.slot_at(tessel_node::now());
        let end = slot() + slots;
        until(|| {
            assert_eq!(site.status(1).and_then(|it| it.seat_trouble), None);
            slot() >= end
        });
    };
    watch(12);
    first.stop(Signal::SIGTERM);
    watch(6);
    until(|| site.is_in(1, SignerState::Active));
}

#[test]
fn b2140_a_standby_halts_on_the_fork_that_its_active_node_alone_was_shown() {
    let site = Site::new(1_000, 20);
    let (_signer, _first, chain) = (site.serve(), site.start("a"), &site.devnet.chain);
    until(|| site.is_in(0, SignerState::Active));
    let [first, second] = [0, 1].map(|branch| certificate(&site.devnet.plan, chain, finalize(1, branch)));
    let (fork, upstream) = (
        Evidence::of(Offence::votes(first, second), chain),
        Upstream::new(&format!("http://{}", site.addresses[0])).unwrap(),
    );
    until(|| site.runtime.block_on(upstream.hand_in(&fork)).is_ok());
    let _second = site.start("b");
    until(|| site.status(1).is_some_and(|it| it.phase == Phase::Halted));
}
