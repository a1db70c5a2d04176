//! Everything that the nodes of a run put out, a line each, to show that a change altered none of it.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tessel_protocol::{Hash, Time, ValidatorId};
use tessel_replica::Output;

use super::{Funds, Simulation, jobs};
use crate::explore::{WALLETS, draw};

#[derive(clap::Args)]
pub struct Options {
    /// How many of `explore`'s scenarios to run
    #[arg(long, default_value_t = 500)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Also write each seed's whole transcript in this folder, to find where two builds part
    #[arg(long)]
    out: Option<PathBuf>,
}

/// Prints the hash of each seed's transcript.
pub fn fingerprint(&Options { seeds, first_seed, ref out }: &Options) -> Result<bool> {
    let funds = Funds::new(WALLETS)?;
    let line = |seed| {
        let scenario = draw(seed);
        let mut simulation = Simulation::new(&scenario, seed, &funds, None)?;
        simulation.transcript = Some(Transcript::default());
        simulation.run_until(scenario.end_ms());
        let Transcript(text) = simulation.transcript.unwrap_or_default();
        if let Some(out) = out {
            std::fs::create_dir_all(out)
                .and_then(|()| std::fs::write(out.join(format!("{seed}.txt")), &text))
                .with_context(|| format!("cannot write in {}", out.display()))?;
        }
        Ok(format!("{seed} {}\n", Hash::of("tessel/lab/transcript", &text)))
    };
    let lines = (first_seed..first_seed.saturating_add(seeds)).into_par_iter().map(line);
    print!("{}", lines.collect::<Result<String>>()?);
    Ok(true)
}

#[derive(Default)]
pub struct Transcript(String);

impl Transcript {
    pub fn note(&mut self, at: Time, node: ValidatorId, output: &Output) {
        let what = match output {
            Output::Send { to, message } => format!("send {to:?} {}", Hash::of("tessel/lab/sent", message)),
            Output::Linked(number) => format!("linked {number:?}"),
            Output::Farewell(message) => format!("farewell {}", Hash::of("tessel/lab/sent", message)),
            Output::Forward { to, serial, transfers } => {
                format!("forward {to} {serial} {}", Hash::of("tessel/lab/sent", transfers))
            }
            Output::Work(job) => format!("work {} {}", job.is_urgent(), jobs::cost_us(job)),
            Output::Lanes(_) => "lanes".into(),
            Output::Write(batch) => format!("{batch:?}"),
            Output::Admitted { ticket, results, .. } => format!("admitted {ticket} {results:?}"),
            Output::Reported(block) => format!("reported {:?}", block.proof.header.checkpoint()),
            Output::Skipped { header, .. } => format!("skipped {:?}", header.checkpoint()),
            Output::Lacking(lack) => format!("{lack:?}"),
            Output::Damaged(heights) => format!("damaged {heights:?}"),
            Output::Errand { ticket, .. } => format!("errand {ticket}"),
            Output::Failed(failed) => format!("failed {failed:?}"),
            Output::Evidence(evidence) => format!("evidence {}", evidence.charges.len()),
            Output::SignedElsewhere(vote) => format!("signed elsewhere {vote:?}"),
            Output::Event(event) => format!("{event:?}"),
        };
        // Writing to a string cannot fail.
        _ = writeln!(self.0, "{} {node} {what}", at.0);
    }
}
