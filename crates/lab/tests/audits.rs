//! The attacks of the first audits do no harm. Each test also checks that its attack was mounted.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Weak};

use rayon::prelude::*;
use serde_json::json;
use tessel_consensus::Signal;
use tessel_lab::check::{Promise, Violation};
use tessel_lab::report::Report;
use tessel_lab::scenario::{Behaviour, Scenario};
use tessel_lab::sim::{Funds, Simulation};
use tessel_protocol::{Header, Round, Time, ValidatorId};
use tessel_replica::{Best, Event, Message, Output, Recipients, Request};

/// Something that a node did.
struct Deed<'a> {
    at: Time,
    by: ValidatorId,
    is_honest: bool,
    output: &'a Output,
}

impl Deed<'_> {
    fn message(&self) -> Option<&Message> {
        if let Output::Send { message, .. } = self.output { Some(message) } else { None }
    }

    fn attack(&self) -> Option<&Message> {
        self.message().filter(|_| !self.is_honest)
    }

    fn attacking_header(&self) -> Option<&Header> {
        let Some(Message::Proposal { proposal, .. }) = self.attack() else { return None };
        Some(&proposal.header).filter(|header| header.proposer == self.by)
    }

    fn honest_event(&self) -> Option<&Event> {
        if let Output::Event(event) = self.output { Some(event).filter(|_| self.is_honest) } else { None }
    }
}

fn scenario(attack: &str) -> Scenario {
    let folder = format!("{}/../../scenarios/audits/audit-{attack}", env!("CARGO_MANIFEST_DIR"));
    Scenario::read(Path::new(&folder)).unwrap()
}

fn run(scenario: &Scenario, seed: u64, mut see: impl FnMut(Deed)) -> Report {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let mut simulation = Simulation::new(scenario, seed, &funds, None).unwrap();
    simulation.listen(|at, by, output| see(Deed { at, by, is_honest: scenario.is_honest(by), output }));
    simulation.run_until(scenario.end_ms());
    let run = simulation.finish().unwrap();
    Report::new(&run.scenario, &run.chain, &run.record, &run.check())
}

/// Colluders that lead several rounds in a row can stall them, which the rules do not promise to prevent.
fn but_for_stalls(report: &Report) -> Vec<&Violation> {
    report.violations.iter().filter(|violation| violation.promise != Promise::Recovery).collect()
}

fn on_three_seeds(test: impl Fn(u64) + Send + Sync) {
    (1..=3).into_par_iter().for_each(test);
}

#[test]
fn validators_that_hold_junk_still_fetch_a_justified_block() {
    on_three_seeds(|seed| {
        let (mut withheld, mut junk_bytes) = (BTreeSet::new(), BTreeMap::new());
        let (victim, mut fetched) = (ValidatorId(15), 0);
        let report = run(&scenario("starve"), seed, |deed| {
            match deed.attacking_header() {
                Some(header) if header.transfers > 0 => drop(withheld.insert(header.checkpoint())),
                Some(header) => drop(junk_bytes.insert(header.checkpoint(), u64::from(header.body.bytes))),
                None => {}
            }
            if let Some(Event::Executed { checkpoint, .. }) =
                deed.honest_event().filter(|_| deed.by == victim)
            {
                fetched += usize::from(withheld.contains(checkpoint));
            }
        });
        let mut stalling = scenario("starve");
        stalling.byzantine[0].behaviour = Behaviour::Stall;
        let [missed, led] = [&report, &run(&stalling, seed, |_| {})].map(|report| report.whole.missed_slots);
        assert!(missed <= led, "seed {seed}: {missed} slots were missed, and the colluders led only {led}");
        assert!(but_for_stalls(&report).is_empty(), "seed {seed}: {:?}", report.violations);
        assert!(junk_bytes.values().sum::<u64>() > 80_000_000, "seed {seed}: too little junk was sent");
        assert!(fetched >= 2, "seed {seed}: the victim fetched {fetched} of {} blocks", withheld.len());
    });
}

#[test]
fn colluders_cannot_keep_the_lead_by_denying_the_next_leaders_a_block() {
    [1, 2].into_par_iter().for_each(|seed| {
        let mut filled = BTreeSet::new();
        let report = run(&scenario("capture"), seed, |deed| {
            // The honest load makes blocks of about two transfers.
            let is_filled = |header: &&Header| header.transfers >= 1_000;
            filled.extend(deed.attacking_header().filter(is_filled).map(|header| header.round));
        });
        assert!(filled.len() >= 2, "seed {seed}: the colluders filled only {} blocks", filled.len());
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
        assert_eq!(report.whole.missed_slots, 0, "seed {seed}");
    });
}

#[test]
fn colluders_cannot_keep_the_lead_by_showing_each_block_a_round_later() {
    let (mut called, mut late) = (Round(0), BTreeSet::new());
    let report = run(&scenario("late-capture"), 7, |deed| match deed.message() {
        Some(Message::Signal { signal: Signal::Call { round, .. }, .. }) => called = called.max(*round),
        Some(Message::Signal { signal: Signal::Certified, best: Some(best) }) if !deed.is_honest => {
            let shown = best.justified.as_ref().map(|certificate| certificate.vote.target().round);
            late.extend(shown.filter(|&round| round < called));
        }
        _ => {}
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    assert!(!late.is_empty(), "no block was shown late");
}

#[test]
fn a_leader_that_is_asked_for_a_proposal_without_end_is_not_delayed() {
    on_three_seeds(|seed| {
        let (mut requests, mut answers) = (0, 0);
        let scenario = scenario("echo");
        let report = run(&scenario, seed, |deed| match (deed.message(), deed.output) {
            (Some(Message::Ask(Request::Proposal { .. })), _) => requests += usize::from(!deed.is_honest),
            (Some(Message::Proposal { .. }), Output::Send { to: Recipients::One(to), .. }) => {
                answers += usize::from(deed.is_honest && !scenario.is_honest(*to));
            }
            _ => {}
        });
        assert!(requests > 100_000 && answers > 0, "seed {seed}: {requests} requests, {answers} answers");
        assert!(answers < requests / 100, "seed {seed}: {answers} answers to {requests} requests");
        assert_eq!((report.violations, report.whole.missed_slots), (vec![], 0), "seed {seed}");
    });
}

#[test]
fn a_vote_that_is_sent_to_everyone_does_not_make_everyone_answer() {
    on_three_seeds(|seed| {
        let attacked = scenario("amplify");
        let mut broadcasts = 0;
        let report = run(&attacked, seed, |deed| {
            if let Some(Message::Signal { signal: Signal::Vote { .. }, .. }) = deed.attack()
                && let Output::Send { to: Recipients::Some(to), .. } = deed.output
            {
                broadcasts += to.len();
            }
        });
        let calm = run(&Scenario { byzantine: Vec::new(), ..attacked.clone() }, seed, |_| {});
        let [under_attack, usual] = [&report, &calm].map(|report| report.whole.vote_deliveries_per_slot);
        assert!(
            broadcasts >= report.whole.slots * (attacked.validators - 1),
            "seed {seed}: {broadcasts} votes"
        );
        assert!(under_attack < usual * 5 / 4, "seed {seed}: {under_attack} deliveries a slot, not {usual}");
        assert_eq!(report.violations, [], "seed {seed}");
    });
}

#[test]
fn nothing_of_a_padded_vote_is_kept() {
    /// Long enough for a message to be paced out and handled.
    const DELIVERY_MS: u64 = 2_000;
    on_three_seeds(|seed| {
        let (mut paddings, mut kept) = (Vec::<(Time, Weak<Best>)>::new(), 0);
        let report = run(&scenario("hoard"), seed, |deed| {
            if let Some(Message::Signal { best: Some(best), .. }) = deed.attack()
                && borsh::object_length(&**best).unwrap() > 4_000
            {
                paddings.push((deed.at, Arc::downgrade(best)));
            }
            let delivered = paddings.iter().filter(|(sent, _)| *sent + DELIVERY_MS < deed.at);
            kept = kept.max(delivered.filter(|(_, padding)| padding.strong_count() > 0).count());
        });
        assert!(paddings.len() >= 10, "seed {seed}: only {} padded votes were sent", paddings.len());
        assert_eq!(kept, 0, "seed {seed}: padded votes were kept");
        assert_eq!(report.violations, [], "seed {seed}");
    });
}

#[test]
fn junk_that_waits_does_not_delay_an_honest_leaders_block() {
    on_three_seeds(|seed| {
        let (mut junk, mut most_junk) = (BTreeSet::new(), 0);
        let (mut proposed, mut slowest_ms) = (BTreeMap::new(), 0);
        let report = run(&scenario("backlog"), seed, |deed| {
            junk.extend(deed.attacking_header().map(Header::checkpoint));
            match deed.honest_event() {
                Some(Event::Reported { checkpoint, .. }) => junk.retain(|junk| junk.round > checkpoint.round),
                Some(Event::Proposed { checkpoint, .. }) => {
                    proposed.insert(*checkpoint, deed.at);
                    most_junk = most_junk.max(junk.len());
                }
                Some(Event::Executed { checkpoint, .. }) => {
                    slowest_ms = proposed.get(checkpoint).map_or(0, |&at| deed.at.since(at)).max(slowest_ms);
                }
                _ => {}
            }
        });
        assert!(
            most_junk >= 5,
            "seed {seed}: no honest block was proposed amid more than {most_junk} of junk"
        );
        assert!(slowest_ms < 600, "seed {seed}: an honest block took {slowest_ms} ms to be found valid");
        assert!(but_for_stalls(&report).is_empty(), "seed {seed}: {:?}", report.violations);
    });
}

/// Two rules that were safe among like links each held up a round that only the slow validators' timers could end.
#[test]
fn neither_a_blocks_date_nor_a_restart_makes_quick_validators_wait_for_slow_timers() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/audits");
    let runs = [("slow-leaders", 1), ("quick-resumer", 1), ("quick-resumer", 2), ("ended-twice", 1308)];
    runs.into_par_iter().for_each(|(name, seed)| {
        let report = run(&Scenario::read(&folder.join(name)).unwrap(), seed, |_| {});
        assert_eq!(report.violations, [], "{name}, seed {seed}");
    });
}

/// Ten validators that check 5,000 signatures a second, of which a wallet that starts with the attack needs 500. When the
/// highest claims were checked first it waited 6.6 s, or for ever.
#[test]
fn fees_that_are_never_paid_do_not_starve_a_busy_wallet() {
    let busy = json!({"client": 1, "first_wallet": 100, "per_second": 500, "fee": 100, "nodes": [0]});
    let parked = json!({"client": 9, "first_wallet": 110, "wallets": 10, "per_second": 8000, "fee": 1000, "first_nonce": 1});
    let claimants = json!([{"validators": ["7-9"], "behaviour": "claim"}]);
    for (crowds, byzantine) in [(json!([busy, parked]), json!([])), (json!([busy]), claimants)] {
        let scenario = json!({"validators": 10, "duration_s": 8, "drain_s": 8, "slowdown": 8, "network": "world",
            "second_node": "never", "wallets": 200, "load": {"per_second": 20, "wallets": 100},
            "crowds": crowds, "byzantine": byzantine});
        let mut claims = 0;
        let report = run(&serde_json::from_value(scenario).unwrap(), 1, |deed| {
            if let Some(Message::Lane(tessel_lanes::Message::Parcel(parcel))) = deed.message()
                && parcel.bid.is_none_or(|fee| fee == 1_000)
            {
                claims += parcel.entries.len() / 80;
            }
            // Among so few, a node packs its own clients' transfers. The busy wallet's are at node 0.
            if let Output::Admitted { results, .. } = deed.output
                && deed.by != ValidatorId(0)
            {
                claims += results.iter().flatten().count();
            }
        });
        let waits = &report.whole.clients[&1].wait_ms;
        assert!(claims > 8 * 5_000, "only {claims} claims were made");
        assert!(waits.count == 4_000 && waits.max < 4_000 && report.violations.is_empty(), "{waits:?}");
    }
}

/// A partition leaves a backlog that would fill a block, on processors that are slower by `slowdown`.
fn slow_backlog(slowdown: u16) -> Scenario {
    let scenario = json!({"validators": 7, "duration_s": 30, "drain_s": 12, "network": "world", "second_node": "never",
        "slowdown": slowdown, "transfer_ns": 1, "load": {"per_second": 40_000 / slowdown, "wallets": 3000},
        "faults": [{"at_s": 6, "do": "partition", "sides": [["0-3"], ["4-6"]]}, {"at_s": 16, "do": "heal"}]});
    serde_json::from_value(scenario).unwrap()
}

/// A full block takes these processors 5 s to execute.
#[test]
fn slow_leaders_cut_blocks_that_can_be_executed_in_time() {
    let mut bounded = 0;
    let report = run(&slow_backlog(20), 1, |deed| {
        bounded +=
            usize::from(matches!(deed.honest_event(), Some(Event::Proposed { most_bytes: Some(_), .. })));
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    assert!(bounded > 0, "no leader was slow");
}

/// These seeds once showed B59.
#[test]
fn slow_leaders_pay_all_that_was_accepted_with_seeds_6_and_15() {
    [6, 15].into_par_iter().for_each(|seed| assert_eq!(run(&slow_backlog(20), seed, |_| {}).violations, []));
}

/// So did these, while a block's signatures were checked in its round.
#[test]
fn b59_leaders_that_are_80_times_slower_keep_up() {
    [50, 100].into_par_iter().for_each(|seconds| assert_eq!(broken_in_overload(80, 700, seconds, 1), []));
}

/// Clients send more than is paid.
#[test]
fn b59_slow_leaders_pay_what_was_accepted_in_an_overload() {
    assert_eq!(broken_in_overload(80, 2_000, 100, 1), []);
}

/// The promises that break while clients keep sending more than processors that are slower by `slowdown` can pay.
fn broken_in_overload(slowdown: u16, per_second: u32, duration_s: u32, seed: u64) -> Vec<Promise> {
    let scenario = json!({"validators": 4, "duration_s": duration_s, "drain_s": 4, "network": "world", "second_node": "never",
        "slowdown": slowdown, "transfer_ns": 1, "load": {"per_second": per_second, "wallets": 3000}});
    let report = run(&serde_json::from_value(scenario).unwrap(), seed, |_| {});
    report.violations.iter().map(|it| it.promise).collect()
}

/// A full block takes these 3 s, which the timer allows. Only full blocks excuse a transfer's wait.
#[test]
fn leaders_fill_their_blocks_if_those_can_be_executed_in_time() {
    assert_eq!(broken_in_overload(12, 6_000, 30, 1), []);
}

/// A full block takes these 6 s, so they keep up only if no round is lost.
#[test]
fn slow_leaders_that_lose_no_rounds_keep_no_transfer_waiting() {
    assert_eq!(broken_in_overload(24, 1_500, 70, 1), []);
}

/// B59. Until the partition every block was small. The backlog's first, if full, held every worker for 16 s.
#[test]
fn leaders_that_have_timed_no_block_do_not_begin_with_a_full_one() {
    let scenario = json!({"validators": 7, "duration_s": 60, "drain_s": 10, "network": "world", "second_node": "never",
        "slowdown": 80, "transfer_ns": 1, "load": {"per_second": 1, "wallets": 3000},
        "phases": [{"name": "busy", "at_s": 7, "per_second": 1000}, {"name": "quiet", "at_s": 30, "per_second": 1}],
        "faults": [{"at_s": 6, "do": "partition", "sides": [["0-3"], ["4-6"]]}, {"at_s": 40, "do": "heal"}]});
    let scenario = serde_json::from_value(scenario).unwrap();
    (1..=3).into_par_iter().for_each(|seed| {
        let report = run(&scenario, seed, |_| {});
        assert!(
            report.violations.iter().all(|it| it.promise != Promise::Recovery),
            "seed {seed}: {:?}",
            report.violations
        );
    });
}

/// A full block takes these many slots. So it is either lost or not made.
#[test]
fn known_b59_transfers_stay_unpaid_behind_blocks_that_are_not_full() {
    assert!(
        (1..=8).any(|seed| broken_in_overload(320, 1_500, 100, seed).contains(&Promise::NotLost)),
        "B59 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

/// A batch of transfers takes these a second to check. When a block was made only after it, no round was in time until
/// the timers grew, which is after eight lost ones.
#[test]
fn very_slow_leaders_do_not_wait_for_transfers_to_be_checked() {
    let mut most_lost = 0;
    run(&slow_backlog(40), 1, |deed| {
        if let Some(Event::Proposed { checkpoint, parent, .. }) = deed.honest_event() {
            // A new chain begins by skipping nine rounds, which no leader loses.
            most_lost = most_lost.max(checkpoint.round.0.saturating_sub(parent.round.0.max(9) + 1));
        }
    });
    assert!(most_lost < 8, "{most_lost} rounds were lost in a row");
}
