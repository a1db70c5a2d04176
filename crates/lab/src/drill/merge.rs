//! `tessel-lab merge`: puts the hosts' records together, and has them checked.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tessel_node::devnet::Devnet;
use walkdir::WalkDir;

use super::archive::{Archive, PART_FILE, Part, SEALED};
use super::layout::digest;
use crate::record::{Entry, Fact, Record};
use crate::scenario::{Action, Scenario};
use crate::{report, wallets::Wallets};

/// How far apart the clocks of two hosts may be.
const CLOCK_SLACK_MS: u64 = 250;
/// What ails one host often ails hundreds.
const HOST_NOTES: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// The scenario that the hosts ran
    scenario: PathBuf,
    /// Folders in which the hosts' records lie, at any depth
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Where to write the report
    #[arg(long)]
    out: PathBuf,
}

/// Returns whether every promise held, and every host's record was there to show it.
pub fn run(options: Options) -> Result<bool> {
    let scenario = Scenario::read(&options.scenario)?;
    let (mut archives, mut notes) = (Vec::new(), Vec::new());
    for archive in find(&options.records)?.par_iter().map(|path| Archive::read(path)).collect::<Vec<_>>() {
        match archive {
            Ok(archive) => archives.push(archive),
            Err(error) => notes.push(format!("{error:#}")),
        }
    }
    let mut record = combine(&scenario, &mut archives, &options.out)?;
    record.notes.extend(notes);
    let devnet = Devnet::derive(archives[0].part.layout.plan(&scenario))?;
    let wallets = Wallets::new(devnet.accounts.iter().map(|account| account.address).collect())
        .with_payees(scenario.rows(record.seed));
    let held = report::write(&options.out, &scenario, &devnet.chain, &wallets, &record)?;
    if !record.unrecorded.is_empty() {
        println!("But the record is incomplete: see the notes.");
    }
    Ok(held && record.unrecorded.is_empty())
}

fn find(folders: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in folders.iter().flat_map(WalkDir::new) {
        let path = entry?.into_path();
        if path.extension().is_some_and(|extension| extension == SEALED) || path.join(PART_FILE).exists() {
            found.push(path);
        }
    }
    Ok(found)
}

/// Empties the archives into one record, and writes their traces out.
pub(super) fn combine(scenario: &Scenario, archives: &mut Vec<Archive>, out: &Path) -> Result<Record> {
    let Part { layout, start, .. } =
        archives.first().context("found no readable record of a drill")?.part.clone();
    ensure!(layout.scenario == digest(scenario), "the records are of another scenario");
    let alike = |archive: &Archive| archive.part.layout == layout && archive.part.start == start;
    ensure!(archives.iter().all(alike), "the records are of more than one drill");
    // A host's record may have been fetched more than once. The fullest copy counts.
    archives.sort_by_key(|archive| {
        (archive.part.host, archive.end.is_none(), usize::MAX - archive.entries.len())
    });
    archives.dedup_by_key(|archive| archive.part.host);

    let ends: BTreeMap<_, _> = archives.iter().map(|archive| (archive.part.host, archive.end)).collect();
    let last_entry = archives.iter().filter_map(|archive| Some(archive.entries.last()?.at)).max();
    let end = ends.values().flatten().copied().min().or(last_entry).unwrap_or(start);
    let clock_slack_ms = if layout.hosts.len() > 1 { CLOCK_SLACK_MS } else { 0 };
    let mut record = Record { seed: layout.seed, start, end, clock_slack_ms, ..Record::default() };
    fs::create_dir_all(out.join("traces"))?;
    record.hosts = scenario.ids().map(|node| layout.host_of(node) as u32).collect();
    record.entries.reserve(archives.iter().map(|archive| archive.entries.len()).sum());
    let calls = layout.calls(scenario, |_| true);
    for archive in archives {
        let (answers, resent) =
            archive.take_answers(calls.get(archive.part.host).context("a record is of no host")?)?;
        record.entries.extend(std::mem::take(&mut archive.entries));
        record.answers.extend(answers);
        record.resent.extend(resent);
        record.evidence.append(&mut archive.evidence);
        record.executions.append(&mut archive.executions);
        record.readings.append(&mut archive.readings);
        record.notes.append(&mut archive.notes);
        for (validator, trace) in archive.traces.drain(..) {
            fs::write(out.join(format!("traces/{validator}.jsonl")), trace)?;
        }
    }
    if record.notes.len() > HOST_NOTES {
        let more = record.notes.split_off(HOST_NOTES).len();
        record.notes.push(format!("hosts made {more} more such notes"));
    }
    note_method(scenario, layout.real_network, &mut record);

    let unfinished: Vec<_> =
        (0..layout.hosts.len()).filter(|host| ends.get(host).is_none_or(Option::is_none)).collect();
    if !unfinished.is_empty() {
        let (early, missing): (Vec<usize>, Vec<usize>) =
            unfinished.iter().partition(|host| ends.contains_key(host));
        record.notes.push(format!(
            "INCOMPLETE: hosts {missing:?} left no record, and the records of hosts {early:?} end early. Their \
             validators are judged only by what was recorded, and their clients' open transfers count as unanswered"
        ));
        record.unrecorded = unfinished.iter().flat_map(|&host| layout.validators_of(host)).collect();
        let answered: HashSet<_> = record.answers.iter().map(|answer| answer.row).collect();
        let clients = layout.client_hosts(scenario);
        record.unrecorded_rows = (0..)
            .zip(scenario.rows(layout.seed))
            .filter(|(number, row)| {
                unfinished.contains(&clients[layout.host_of(row.node)]) && !answered.contains(number)
            })
            .map(|(number, _)| number)
            .collect();
    }
    Ok(record)
}

/// Says what the drill could not do as the scenario has it.
fn note_method(scenario: &Scenario, real_network: bool, record: &mut Record) {
    let mut note = |applies: bool, text: &str| record.notes.extend(applies.then(|| text.to_owned()));
    let faults = || scenario.faults.iter();
    note(
        faults().any(|fault| !fault.outside && matches!(fault.action, Action::PowerLoss { .. })),
        "a drill cannot drop unsynced writes, so its power_loss was a SIGKILL. A simulation or a real power cut can",
    );
    note(
        faults().any(|fault| {
            fault.while_signing
                || fault.while_syncing
                || matches!(
                    fault.action,
                    Action::SlowDisk { .. } | Action::SlowJobs { .. } | Action::Mute { .. }
                )
        }),
        "a drill cannot slow a disk or a job, or aim a crash at the signer or a sync. A simulation can",
    );
    note(
        faults().any(|fault| fault.outside),
        "the faults marked `outside` were done by others, and their times are as declared",
    );
    note(!scenario.exchanges.is_empty(), "a drill runs no `exchanges`. A simulation does");
    note(real_network, "the delays between regions were those of the machines' own network");
    let live = |entry: &Entry| entry.at <= record.start && matches!(entry.fact, Fact::Finalized(_));
    note(
        !record.entries.iter().any(live),
        "the chain was not yet live when the load started; give the hosts more time",
    );
}
