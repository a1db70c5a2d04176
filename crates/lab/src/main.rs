//! The `tessel-lab` program.

use std::{path::PathBuf, process::ExitCode};

use clap::Parser;
use tessel_lab::{
    drill, explore, growth, load, orders, recovery,
    scenario::{DEFAULT_WALLETS, Scenario},
    sim, workload,
};

/// Attacks a Tessel chain and checks every promise. Exits 0 only if everything held, 1 if
/// something did not, and 2 if the run could not be made.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a scenario in the deterministic simulator, and check every promise
    Sim {
        /// A folder with scenario.json
        scenario: PathBuf,
        /// The same seed replays the same run
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// Where the report and the traces go
        #[arg(long)]
        out: PathBuf,
    },
    /// Measure in the simulator how soon finality resumes, after each kind of trouble
    Recovery(recovery::Options),
    /// Simulate many small random scenarios, and check every promise in each
    Explore(explore::Options),
    /// Print a hash of all that the nodes put out in each random scenario, to compare two builds
    Fingerprint(sim::transcript::Options),
    /// Write the random scenario that `explore` draws from a seed, so that `sim` can record it
    Draw {
        #[arg(long)]
        seed: u64,
        /// The scenario's folder
        #[arg(long)]
        out: PathBuf,
    },
    /// Run a scenario on real processes, sockets, disks and signatures, and check every promise
    Drill(drill::Options),
    /// Check the records of a drill that ran on many hosts
    Merge(drill::merge::Options),
    /// Write the funded wallets' accounts, so that each host of a drill need not derive them
    Accounts {
        file: PathBuf,
        #[arg(long, default_value_t = DEFAULT_WALLETS)]
        wallets: u32,
    },
    /// Send the generator's traffic to a development chain that is running, and verify every receipt
    Load(load::Options),
    /// Measure what millions of accounts cost real nodes: waits, blocks, a restart and writes. Takes 14 minutes
    Growth(growth::Options),
    /// One validator of a drill
    #[command(hide = true)]
    Validator(drill::validator::Options),
    /// Trace what the rules of seats make of random operations, for the spec to judge
    #[command(hide = true)]
    Orders {
        #[arg(long)]
        seed: u64,
        #[arg(long)]
        out: PathBuf,
    },
    /// Print the transfers that a scenario sends, as a transfers.csv
    Workload {
        /// A folder with scenario.json
        scenario: PathBuf,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

/// Runs a command, and says whether everything held.
fn run(command: Command) -> anyhow::Result<bool> {
    match command {
        Command::Sim { scenario, seed, out } => sim::command(&Scenario::read(&scenario)?, seed, &out),
        Command::Fingerprint(options) => sim::transcript::fingerprint(&options),
        Command::Explore(options) => explore::run(&options),
        Command::Draw { seed, out } => explore::scenario(seed, false).write(&out).map(|()| true),
        Command::Recovery(options) => recovery::run(&options),
        Command::Drill(options) => drill::run(options),
        Command::Merge(options) => drill::merge::run(options),
        Command::Accounts { file, wallets } => drill::write_accounts(&file, wallets).map(|()| true),
        Command::Load(options) => load::run(options),
        Command::Growth(options) => growth::run(&options),
        Command::Validator(options) => drill::validator::run(options).map(|()| true),
        Command::Orders { seed, out } => orders::write(seed, &out).map(|()| true),
        Command::Workload { scenario, seed } => {
            workload::write_csv(Scenario::read(&scenario)?.rows(seed), std::io::stdout().lock())?;
            Ok(true)
        }
    }
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
