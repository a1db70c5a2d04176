//! When the scenario leaves an honest quorum connected, and who is in it.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Time, ValidatorId};

use super::{Run, old_records, sets::Set, witnesses::Stages};
use crate::conditions::Conditions;
use crate::record::Fact;
use crate::scenario::{Action, Group, Network, REGIONS, Scenario};

/// With more loss than this, a validator does not count as connected.
const CONNECTED_LOSS_PERCENT: f64 = 10.0;
/// With more loss than this, repeats make its delay longer than promise 5 assumes.
const TIMELY_LOSS_PERCENT: f64 = 5.0;

/// A stretch between two faults, or changes of the validators.
pub(super) struct Epoch {
    pub from: Time,
    pub to: Time,
    /// A connected honest quorum, or nobody.
    pub quorum: BTreeSet<ValidatorId>,
    /// How many make a quorum of the set that those have come to.
    pub needed: usize,
    /// Whether its delays are under half a slot, so that promise 5 applies.
    pub timely: bool,
    /// Whether it is timely, and its links are no slower than `world`'s are with slots of 4 s.
    pub fast: bool,
    /// Whether there is no quorum only because it must wait for witnesses.
    pub must_wait: bool,
}

impl Epoch {
    pub fn shares_a_quorum_with(&self, next: &Self) -> bool {
        self.quorum.intersection(&next.quorum).count() >= self.needed.min(next.needed).max(1)
    }
}

/// Each time that an honest node first enters an epoch with other validators than its last, in order of time.
fn reseatings<'a>(run: &'a Run) -> Vec<(Time, ValidatorId, (u32, &'a Set))> {
    let mut reached = vec![(0, &run.sets.all()[0]); run.scenario.nodes()];
    let entries = run.honest_entries().filter_map(|entry| {
        let Fact::Entered { epoch, origin } = entry.fact else { return None };
        let (last, set) = (&mut reached[entry.validator.index()], run.sets.under(origin.hash));
        (epoch > last.0 && !std::ptr::eq(set, last.1)).then(|| {
            *last = (epoch, set);
            (entry.at.max(run.record.start), entry.validator, *last)
        })
    });
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|&(at, ..)| at);
    entries
}

pub(super) fn epochs(run: &Run) -> Vec<Epoch> {
    let (start, end) = (run.record.start, run.record.end);
    let mut times: Vec<_> = run.scenario.faults.iter().map(|fault| start + fault.at_ms()).collect();
    // A process that is ended and started again at one time is away for a millisecond.
    let endings = run.scenario.faults.iter().filter(|fault| fault.action.ends_process());
    times.extend(endings.map(|fault| start + fault.at_ms() + 1));
    let absences = old_records::absences(run);
    times.extend(absences.iter().flat_map(|absence| [absence.from, absence.until]));
    let reseatings = reseatings(run);
    times.extend(reseatings.iter().map(|&(at, ..)| at));
    let mut reseatings = reseatings.into_iter().peekable();
    let mut reached = vec![(0, &run.sets.all()[0]); run.scenario.nodes()];
    let stages = Stages::of(run);
    times.extend(stages.times().filter(|&time| time > start));
    times.retain(|&time| time < end);
    times.extend([start, end]);
    times.sort();
    times.dedup();
    let mut conditions = Conditions::new(run.scenario);
    let mut faults = run.scenario.faults.iter().peekable();
    // A validator with no signing record waits for a live chain, so it cannot help to revive one.
    let mut voteless_until = BTreeMap::new();
    let epoch = |pair: &[Time]| {
        let (from, to) = (pair[0], pair[1]);
        let mut away = BTreeSet::new();
        while let Some(fault) = faults.next_if(|fault| start + fault.at_ms() <= from) {
            let named = fault.action.groups().iter().flat_map(Group::iter);
            away.extend(named.filter(|&who| fault.action.ends_process() && !conditions.of(who).down));
            conditions.apply(&fault.action);
            if let Action::Wipe { validators } = &fault.action {
                voteless_until.extend(validators.iter().map(|who| (who, Time(u64::MAX))));
                for entry in run.honest_entries().filter(|entry| entry.at > from + run.slots_ms(1)) {
                    if let (Fact::Voted(_), true) = (&entry.fact, validators.contains(entry.validator)) {
                        voteless_until
                            .entry(entry.validator)
                            .and_modify(|until| *until = entry.at.min(*until));
                    }
                }
            }
        }
        let absent = absences.iter().filter(|absence| (absence.from..absence.until).contains(&from));
        away.extend(absent.map(|absence| absence.validator));
        while let Some((_, who, place)) = reseatings.next_if(|&(at, ..)| at <= from) {
            reached[who.index()] = place;
        }
        let quorum = |timely| {
            let sides = (0..conditions.sides().max(1)).map(|side| members(run, &conditions, side, timely));
            let voters = sides.map(|mut side| {
                side.retain(|who| voteless_until.get(who).is_none_or(|&until| until <= from));
                side.retain(|who| !away.contains(who));
                let (_, set) = side.iter().map(|who| reached[who.index()]).max_by_key(|&(epoch, _)| epoch)?;
                Some((&side & &set.nodes(), set))
            });
            voters
                .flatten()
                .filter(|(side, set)| side.len() >= set.quorum())
                .max_by_key(|(side, _)| side.len())
        };
        let (found, timely) =
            quorum(true).map_or_else(|| (quorum(false), false), |found| (Some(found), true));
        // A wait that ends with no further fault was no need, since those who seemed absent have answered.
        let must_wait = found
            .as_ref()
            .is_some_and(|(quorum, set)| [from, to - 1].iter().all(|&at| stages.must_wait(at, quorum, set)));
        match found.filter(|_| !must_wait) {
            Some((quorum, set)) => {
                let fast = timely && is_fast(run, &conditions, &quorum);
                Epoch { from, to, fast, quorum, needed: set.quorum(), timely, must_wait }
            }
            None => {
                Epoch { from, to, quorum: BTreeSet::new(), needed: 0, timely: false, fast: false, must_wait }
            }
        }
    };
    times.windows(2).map(epoch).collect()
}

/// What the faults have left when the run ends, and when the last of them came.
pub(super) fn at_the_end(run: &Run) -> (Conditions, Time) {
    let mut conditions = Conditions::new(run.scenario);
    let past = run.scenario.faults.iter().filter(|fault| run.record.start + fault.at_ms() <= run.record.end);
    let mut settled = run.record.start;
    for fault in past {
        conditions.apply(&fault.action);
        settled = run.record.start + fault.at_ms();
    }
    (conditions, settled)
}

fn farthest_ms(network: Network) -> f64 {
    let pairs = (0..REGIONS.len()).flat_map(|a| (0..REGIONS.len()).map(move |b| (a, b)));
    pairs.map(|(a, b)| network.one_way_ms(a, b)).fold(0.0, f64::max)
}

fn is_fast(run: &Run, conditions: &Conditions, quorum: &BTreeSet<ValidatorId>) -> bool {
    let scale = f64::from(run.scenario.slot_ms) / f64::from(Scenario::default().slot_ms);
    let (base_ms, limit_ms) = (farthest_ms(conditions.network), scale * farthest_ms(Network::World));
    quorum.iter().map(|&who| conditions.of(who).impairment).all(|link| {
        let base_ms = if link.exact { 0.0 } else { base_ms };
        base_ms + link.one_way_ms + link.jitter_ms <= limit_ms && link.loss_percent == 0.0
    })
}

/// The honest validators that run and are connected on one side.
pub(super) fn members(run: &Run, conditions: &Conditions, side: u8, timely: bool) -> BTreeSet<ValidatorId> {
    let slot_ms = run.slots_ms(1) as f64;
    let farthest = farthest_ms(conditions.network);
    let takes_part = |&who: &ValidatorId| {
        let lot = conditions.of(who);
        let (link, skew_ms) = (lot.impairment, lot.skew_ms.unsigned_abs() as f64);
        let runs = run.is_honest(who) && !lot.down && !lot.paused && lot.side.is_none_or(|own| own == side);
        // A clock that is off looks to the others like a slow link, and so does a slow disk, which a
        // vote may wait for twice, and so do slow jobs, of which it may wait for four.
        let base = if link.exact { 0.0 } else { farthest };
        let own_ms = 2.0 * (skew_ms + f64::from(lot.disk_ms)) + 4.0 * f64::from(lot.job_ms);
        let prompt = base + link.one_way_ms + link.jitter_ms + own_ms < slot_ms / 2.0
            && link.loss_percent <= TIMELY_LOSS_PERCENT;
        runs && lot.muted.is_empty()
            && link.loss_percent <= CONNECTED_LOSS_PERCENT
            && skew_ms < slot_ms
            && (prompt || !timely)
    };
    run.scenario.ids().filter(takes_part).collect()
}
