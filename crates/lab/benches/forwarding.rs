//! How near a transfer's way to a leader comes to what the links allow, and at what cost, in the simulator.
//!
//! `cargo bench -p tessel-lab --bench forwarding -- FOLDER...` runs each scenario with seeds 1 to 3. A transfer is late by
//! each final block that was cut after it and its sender's earlier ones could have reached the leader, and that lacks it.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use rayon::prelude::*;
use tessel_lab::messages::Kind;
use tessel_lab::report::Report;
use tessel_lab::scenario::{Network, Scenario};
use tessel_lab::sim::{Funds, Simulation};
use tessel_protocol::{Round, Time, ValidatorId};
use tessel_replica::{Description, Event, Output};

/// Leaders are first timed meanwhile.
const WARM_UP_MS: u32 = 2_000;

#[derive(Default)]
struct Seen {
    datagrams: usize,
    bytes: usize,
    checks: usize,
    last_cut: HashMap<ValidatorId, Time>,
    cuts: HashMap<Round, (ValidatorId, Time)>,
    /// The senders and nonces in each final block.
    blocks: BTreeMap<Round, Vec<(u32, u64)>>,
}

impl Seen {
    fn note(&mut self, at: Time, by: ValidatorId, output: &Output) {
        match output {
            Output::Send { message, .. } if matches!(Kind::of(message), Kind::Transfers | Kind::Received) => {
                self.datagrams += 1;
                self.bytes += tessel_protocol::encode(message).len();
            }
            Output::Work(job) => match job.describe() {
                Description::Lanes { transfers } => self.checks += transfers,
                Description::Outline { bytes: 1.., .. } => _ = self.last_cut.entry(by).or_insert(at),
                _ => {}
            },
            Output::Event(Event::Proposed { checkpoint, .. }) => {
                self.cuts.insert(checkpoint.round, (by, self.last_cut.remove(&by).unwrap_or(at)));
            }
            Output::Reported(block) => {
                let senders = block.transfers.list().iter();
                let senders = senders.filter_map(|it| Some((block.state.find(&it.from)?.0, it.nonce)));
                self.blocks.entry(block.proof.header.round).or_insert_with(|| senders.collect());
            }
            _ => {}
        }
    }
}

fn run(scenario: &Scenario, funds: &Funds, seed: u64) -> anyhow::Result<String> {
    let seen = RefCell::new(Seen::default());
    let mut simulation = Simulation::new(scenario, seed, funds, None)?;
    simulation.listen(|at, by, output| seen.borrow_mut().note(at, by, output));
    simulation.run_until(scenario.end_ms());
    let (run, seen) = (simulation.finish()?, seen.take());
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    let rows: HashMap<_, _> = scenario.rows(seed).map(|row| ((row.from, row.nonce), row)).collect();
    let cuts = Vec::from_iter(seen.blocks.keys().map(|round| seen.cuts.get(round)));
    let region = |validator| Network::region(validator, scenario.validators);
    let (mut late, mut earliest) = ([0.0; 3], HashMap::new());
    for (place, paid) in seen.blocks.values().enumerate() {
        for row in paid.iter().filter_map(|it| rows.get(it)).filter(|row| row.at_ms >= WARM_UP_MS) {
            let is_in_reach = |&(leader, cut): &(ValidatorId, Time)| {
                let way_ms = scenario.network.one_way_ms(region(row.node), region(leader));
                run.record.start + u64::from(row.at_ms) + (way_ms.ceil() as u64) < cut
            };
            let first = earliest.entry(row.from).or_insert(0);
            *first = (*first..place).find(|&it| cuts[it].is_some_and(is_in_reach)).unwrap_or(place);
            late[(place - *first).min(2)] += 1.0;
        }
    }
    let [_, one, more] = late.map(|count| 100.0 * count / late.iter().sum::<f64>());
    let [datagrams, bytes, checks] =
        [seen.datagrams, seen.bytes, seen.checks].map(|it| it as f64 / rows.len() as f64);
    let wait = &report.whole.wait_ms;
    Ok(format!(
        "{} of {} paid in {} blocks; waits of {} / {} / {} ms; {one:.1}% a block late, {more:.2}% more; \
         each cost {datagrams:.2} datagrams, {bytes:.0} bytes, {checks:.2} checks; {} violations",
        wait.count,
        rows.len(),
        cuts.len(),
        wait.p50,
        wait.p99,
        wait.max,
        report.violations.len()
    ) + &String::from_iter(
        report.whole.clients.iter().map(|(client, it)| format!("; client {client}: p99 {}", it.wait_ms.p99)),
    ))
}

fn main() -> anyhow::Result<()> {
    for folder in std::env::args().skip(1).filter(|it| !it.starts_with("--")) {
        let scenario = Scenario::read(Path::new(&folder))?;
        let funds = Funds::new(scenario.funded_wallets())?;
        let lines: anyhow::Result<Vec<_>> =
            (1..=3).into_par_iter().map(|seed| run(&scenario, &funds, seed)).collect();
        lines?.iter().for_each(|line| println!("{}: {line}", scenario.name));
    }
    Ok(())
}
