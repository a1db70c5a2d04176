//! Bodies outlive pruning, lost disks and liars, and no vote waits for them.

use std::ops::Range;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_lab::check::Promise;
use tessel_lab::record::{Fact, Record};
use tessel_lab::report::Report;
use tessel_lab::scenario::{Fault, Scenario};
use tessel_lab::sim::{self, Funds};
use tessel_protocol::{Height, ValidatorId};
use tessel_replica::Era;

/// A run in which every promise held that was not excused.
struct Outcome {
    record: Record,
    report: Report,
    /// Those of each era that was complete 20 blocks before the end.
    keepers: Vec<(Era, Vec<ValidatorId>)>,
}

fn fault(at_s: impl Into<f64>, action: &str, validators: &[u16]) -> Value {
    json!({"at_s": at_s.into(), "do": action, "validators": validators})
}

fn wipe(at_s: u32, validators: &[u16]) -> [Value; 3] {
    [fault(at_s, "kill", validators), fault(at_s, "wipe", validators), fault(at_s + 1, "restart", validators)]
}

fn with_faults(scenario: Value, faults: impl IntoIterator<Item = Value>) -> Scenario {
    let mut scenario: Scenario = serde_json::from_value(scenario).unwrap();
    scenario.faults.extend(faults.into_iter().map(|fault| serde_json::from_value::<Fault>(fault).unwrap()));
    scenario.faults.sort_by_key(Fault::at_ms);
    scenario
}

fn simulate(scenario: &Scenario, seed: u64) -> Outcome {
    simulate_but_for(&[], scenario, seed)
}

fn simulate_but_for(excused: &[Promise], scenario: &Scenario, seed: u64) -> Outcome {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(scenario, seed, &funds, None).unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    assert_eq!(report.violations.iter().find(|it| !excused.contains(&it.promise)), None, "seed {seed}");
    let tip = run.record.entries.iter().filter_map(|entry| final_height(&entry.fact)).max().unwrap();
    let limits = scenario.shared_limits();
    let eras = Era::covering(&limits, Height(1)..Era::of(&limits, tip - 20).start());
    Outcome { keepers: eras.map(|era| (era, era.keepers(&run.chain))).collect(), record: run.record, report }
}

fn final_height(fact: &Fact) -> Option<Height> {
    if let Fact::Finalized(block) = fact { Some(block.height) } else { None }
}

impl Outcome {
    fn facts(&self, validator: u16) -> impl Iterator<Item = (f64, &Fact)> {
        let own = self.record.entries.iter().filter(move |entry| entry.validator.0 == validator);
        own.map(|entry| (entry.at.since(self.record.start) as f64 / 1000.0, &entry.fact))
    }

    /// When a validator first did something, after a time.
    fn first_s(&self, validator: u16, after_s: f64, is_meant: impl Fn(&Fact) -> bool) -> f64 {
        self.facts(validator).find(|&(at_s, fact)| at_s > after_s && is_meant(fact)).unwrap().0
    }

    fn resumed_s(&self, validator: u16, after_s: f64) -> f64 {
        self.first_s(validator, after_s, |fact| final_height(fact).is_some())
    }

    fn runs(&self, validator: u16) -> &[Range<Height>] {
        let held =
            self.facts(validator).find_map(|(_, it)| if let Fact::Holds(it) = it { Some(it) } else { None });
        &held.unwrap().finals
    }

    fn holds(&self, validator: u16, era: Era) -> bool {
        self.runs(validator).iter().any(|run| run.start <= era.start() && era.heights().end <= run.end)
    }

    /// The archive has every body, though it passed over some and the `pruner` has dropped some.
    #[track_caller]
    fn assert_whole(&self, archive: u16, pruner: u16) {
        assert!(
            self.facts(archive).any(|(_, fact)| matches!(fact, Fact::Skipped(_))),
            "it passed over nothing"
        );
        assert!(
            self.facts(pruner).any(|(_, fact)| matches!(fact, Fact::Pruned { .. })),
            "nothing was pruned"
        );
        let runs = self.runs(archive);
        assert!(runs.len() == 1 && self.keepers.iter().all(|(era, _)| self.holds(archive, *era)), "{runs:?}");
    }

    /// Each of these has all the eras that it keeps, and none of the others that ended `window` blocks before the last.
    #[track_caller]
    fn assert_shares(&self, validators: impl IntoIterator<Item = u16>, window: u32) {
        let old = self.keepers.last().unwrap().0.start() - window;
        for validator in validators {
            for (era, keepers) in &self.keepers {
                let (is_keeper, holds) =
                    (keepers.contains(&ValidatorId(validator)), self.holds(validator, *era));
                assert!(
                    holds == is_keeper || (holds && era.heights().end > old),
                    "{validator} and {era:?}: {holds}"
                );
            }
        }
    }
}

/// B137. It misses ten times what others keep, and meanwhile every other disk is lost, a third at a time.
#[test]
fn an_archive_that_is_away_while_every_other_disk_is_lost_in_turn_ends_with_every_body() {
    [(7, 1), (7, 2), (13, 3), (40, 4)].into_par_iter().for_each(|(size, seed): (u16, _)| {
        let (archive, others) = (size - 1, Vec::from_iter(0..size - 1));
        let scenario = json!({"validators": size, "duration_s": 500, "network": "world", "archives": [archive],
            "keep_bodies": 32, "limits": {"snapshot_gap_blocks": 16, "snapshot_interval_blocks": 8},
            "load": {"per_second": 10, "wallets": 100, "traffic": "scattered"}});
        let turns = others.chunks((usize::from(size) - 1) / 3 - 1);
        let pause_s = 360 / turns.len() as u32;
        let wipes = turns.zip(0..).flat_map(|(wiped, turn)| wipe(70 + turn * pause_s, wiped));
        let absence = [fault(10, "kill", &[archive]), fault(440, "restart", &[archive])];
        let outcome = simulate(&with_faults(scenario, wipes.chain(absence)), seed);
        let heights = Vec::from_iter(outcome.facts(archive).filter_map(|(_, fact)| final_height(fact)));
        assert!(heights.windows(2).any(|pair| pair[1] > pair[0] + 320), "it missed too little");
        outcome.assert_whole(archive, 0);
        outcome.assert_shares(others, 32);
    });
}

#[test]
fn a_new_archive_and_a_new_keeper_fill_their_disks_among_liars_who_offer_everything() {
    let scenario = json!({"validators": 10, "duration_s": 330, "network": "world", "archives": [9], "from_checkpoint": [8],
        "keep_bodies": 8, "limits": {"snapshot_gap_blocks": 16, "snapshot_interval_blocks": 8},
        "byzantine": [{"validators": [0, 1, 2], "behaviour": "false_history"}],
        "load": {"per_second": 30, "wallets": 100, "traffic": "scattered"}});
    let scenario = with_faults(scenario, wipe(100, &[9]).into_iter().chain(wipe(170, &[8])));
    (1..=3).into_par_iter().for_each(|seed| {
        let outcome = simulate(&scenario, seed);
        outcome.assert_whole(9, 3);
        outcome.assert_shares(3..9, 8);
    });
}

/// Among four, an era has three keepers, and needs two. Validator 3 is away, and validator 2 hears no request for history.
#[test]
fn an_era_stays_with_everybody_until_most_of_its_keepers_have_confirmed_it() {
    let scenario = |faults: &[Value]| {
        let scenario = json!({"validators": 4, "duration_s": 400, "network": "lan", "keep_bodies": 8,
            "limits": {"snapshot_interval_blocks": 8}, "load": {"per_second": 2, "wallets": 20}});
        let mute = json!({"at_s": 0, "do": "mute", "validators": [2], "kinds": ["segment"]});
        with_faults(scenario, [fault(0, "kill", &[3]), mute].into_iter().chain(faults.iter().cloned()))
    };
    let outcome = simulate(&scenario(&[]), 1);
    assert!(outcome.keepers.iter().all(|(era, _)| outcome.holds(0, *era) && outcome.holds(1, *era)));
    outcome.assert_shares([2], 8);
    simulate(&scenario(&[fault(100, "restart", &[3])]), 1).assert_shares(0..4, 8);
}

fn thin_archive(duration_s: u32, keep_bodies: u32, per_second: u32) -> Value {
    json!({"validators": 4, "duration_s": duration_s, "network": "lan", "archives": [3], "keep_bodies": keep_bodies,
        "limits": {"prefetch_bytes": 100_000, "snapshot_gap_blocks": 40, "snapshot_interval_blocks": 16},
        "thin_links": {"validators": [3], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
        "load": {"per_second": per_second, "wallets": 100, "traffic": "scattered"}})
}

/// B52, B114 and B137. It returns to a chain that waits for it. As soon as it has voted it is away again, for longer than
/// its peers keep what they are not keepers of.
#[test]
fn a_needed_archive_votes_at_once_and_loses_no_body_by_that() {
    [("kill", "restart"), ("pause", "resume")].into_par_iter().for_each(|(leave, come_back)| {
        let mut faults = vec![fault(10, leave, &[3]), fault(160, "kill", &[0]), fault(170, come_back, &[3])];
        let resumed_s =
            simulate(&with_faults(thin_archive(200, 60, 20), faults.clone()), 1).resumed_s(1, 170.0);
        assert!(resumed_s < 180.0, "{leave}: finality resumed at {resumed_s}");

        let left_s = resumed_s + 0.1;
        faults.extend([
            fault(left_s, "kill", &[3]),
            fault(left_s, "restart", &[0]),
            fault(320, "restart", &[3]),
        ]);
        simulate(&with_faults(thin_archive(400, 60, 20), faults), 1).assert_whole(3, 1);
    });
}

/// It and another are killed just after its snapshot, and it alone returns. The load ends at `quiet_s`.
fn restart_after_a_snapshot(quiet_s: u32, duration_s: u32, excused: &[Promise], seed: u64) -> Outcome {
    let mut faults = vec![fault(10, "kill", &[3]), fault(110, "restart", &[3])];
    let mut scenario = thin_archive(duration_s, 80, 100);
    scenario["phases"] = json!([{"name": "quiet", "at_s": quiet_s, "per_second": 1}]);
    let first = simulate(&with_faults(scenario.clone(), faults.clone()), seed);
    let at_s = first.first_s(3, 110.0, |fact| matches!(fact, Fact::Skipped(_))) + 0.05;
    faults.extend([fault(at_s, "kill", &[0, 3]), fault(at_s + 15.0, "restart", &[3])]);
    simulate_but_for(excused, &with_faults(scenario, faults), seed)
}

/// B168.
#[test]
fn an_archive_that_restarts_just_after_its_snapshot_goes_on_with_its_bodies() {
    restart_after_a_snapshot(110, 240, &[], 1).assert_whole(3, 1);
}

/// The same under a load that lasts through the stall. That may cost time, but no body.
#[test]
fn known_b245_a_needed_validator_on_a_thin_link_is_late_after_a_stall_under_load() {
    let is_late = |seed| {
        let outcome = restart_after_a_snapshot(240, 340, &[Promise::Recovery, Promise::Inclusion], seed);
        outcome.assert_whole(3, 1);
        !outcome.report.violations.is_empty()
    };
    // Three at a time, and all three to their end, so that the same seeds are played on any machine.
    let has_late = |seeds: &[u64]| seeds.par_iter().filter(|&&seed| is_late(seed)).count() > 0;
    assert!(
        Vec::from_iter(1..=30).chunks(3).any(has_late),
        "B245 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

/// Each body takes several requests.
#[test]
fn an_archive_puts_large_bodies_together_though_a_third_of_its_datagrams_are_lost() {
    let scenario = json!({"validators": 4, "duration_s": 300, "network": "lan", "archives": [3], "keep_bodies": 8,
        "limits": {"snapshot_gap_blocks": 8, "snapshot_interval_blocks": 8},
        "load": {"per_second": 1_000, "wallets": 1_000, "traffic": "scattered"},
        "phases": [{"name": "quiet", "at_s": 15, "per_second": 1}]});
    let loss = json!({"at_s": 60, "do": "delay", "validators": [3], "loss_percent": 33});
    let faults = [fault(1, "kill", &[3]), loss, fault(60, "restart", &[3])];
    simulate(&with_faults(scenario, faults), 1).assert_whole(3, 1);
}

/// B163. One of those that give it bodies dies for good, or it is restarted itself just then, and the chain needs it.
#[test]
fn an_archive_that_lacks_bodies_never_holds_the_chain_up() {
    let deaths = [92, 96, 100, 102, 104].map(|at_s| vec![fault(at_s, "kill", &[0])]);
    let restart = vec![fault(100, "kill", &[0, 3]), fault(101, "restart", &[3])];
    deaths.into_par_iter().chain([restart]).for_each(|later| {
        let mut scenario = thin_archive(200, 40, 400);
        scenario["phases"] = json!([{"name": "quiet", "at_s": 80, "per_second": 1}]);
        let faults = [fault(10, "kill", &[3]), fault(90, "restart", &[3])].into_iter().chain(later);
        let outcome = simulate(&with_faults(scenario, faults), 1);
        assert!(
            outcome.report.recoveries_ms.iter().all(|&ms| ms <= 8_000),
            "{:?}",
            outcome.report.recoveries_ms
        );
        outcome.assert_whole(3, 1);
    });
}

/// B137. Up to four of seven have lost their disks lately, and the two that have not are away as it returns.
#[test]
fn an_archive_gets_bodies_whose_only_holders_are_away_while_a_quorum_goes_on() {
    let cases = [
        (&[132, 132, 100, 116][..], 150, [164, 164]),
        (&[132, 132, 100, 116], 150, [164, 194]),
        (&[132, 132, 100, 116], 150, [160, 190]),
        (&[140, 152, 116, 128], 170, [165, 200]),
    ];
    cases.into_par_iter().for_each(|(wiped_at_s, returns_at_s, [away_at_s, back_at_s])| {
        let scenario = json!({"validators": 7, "duration_s": 300, "network": "lan", "archives": [6], "keep_bodies": 60,
            "limits": {"snapshot_gap_blocks": 8, "snapshot_interval_blocks": 4},
            "thin_links": {"validators": [6], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
            "load": {"per_second": 200, "wallets": 100, "traffic": "scattered"},
            "phases": [{"name": "quiet", "at_s": 120, "per_second": 1}]});
        let wipes = wiped_at_s.iter().zip(0..).flat_map(|(&at_s, validator)| wipe(at_s, &[validator]));
        let absences = [fault(10, "kill", &[6]), fault(returns_at_s, "restart", &[6])];
        let pause = [fault(away_at_s, "pause", &[4, 5]), fault(back_at_s, "resume", &[4, 5])];
        simulate(&with_faults(scenario, wipes.chain(absences).chain(pause)), 1).assert_whole(6, 4);
    });
}

/// The chain needs it while it fetches 2 MB over a link of 1 Mbit/s, whose queue takes 64 kB.
#[test]
fn fetching_history_over_a_thin_link_does_not_slow_the_chain() {
    (1..=3).into_par_iter().for_each(|seed| {
        let mut scenario = thin_archive(150, 40, 400);
        scenario["phases"] = json!([{"name": "quiet", "at_s": 80, "per_second": 1}]);
        let faults = [fault(10, "kill", &[3]), fault(100, "kill", &[0]), fault(100, "restart", &[3])];
        let outcome = simulate(&with_faults(scenario, faults), seed);
        let resumed_s = outcome.resumed_s(1, 101.0);
        let finals =
            outcome.facts(1).filter(|(at_s, fact)| *at_s >= resumed_s && final_height(fact).is_some());
        let blocks = finals.take_while(|&(at_s, _)| at_s < resumed_s + 15.0).count();
        assert!(resumed_s < 110.0 && blocks >= 14, "seed {seed}: {blocks} blocks from {resumed_s} s");
        outcome.assert_whole(3, 1);
    });
}

/// `cargo xtask planted` runs the same with bugs of pruning, each of which the checker must notice.
#[test]
fn an_era_whose_keepers_have_lost_it_and_cannot_fetch_it_stays_with_the_others() {
    let scenario: Scenario = serde_json::from_str(include_str!("../../../spec/replay/pruning.json")).unwrap();
    let outcome = simulate(&scenario, 1);
    let is_lost = |(era, keepers): &&(Era, Vec<ValidatorId>)| {
        (4..7).all(|wiped| keepers.contains(&ValidatorId(wiped)) && !outcome.holds(wiped, *era))
    };
    let lost = Vec::from_iter(outcome.keepers.iter().filter(is_lost));
    assert!(!lost.is_empty());
    for (era, _) in lost {
        assert!((0..4).all(|other| outcome.holds(other, *era)), "{era:?}");
    }
}
