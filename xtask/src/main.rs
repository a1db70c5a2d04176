//! `cargo xtask`: everything that checks Tessel, behind one command.

mod checker;
mod fuzz;
mod mutants;
mod operate;
mod package;
mod proof;
mod refind;
mod replay;
mod shell;
mod spec;
mod steps;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::checker::Checker;
use crate::steps::Suite;

/// Checks Tessel's code and its specification, and that the two agree.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
struct Arguments {
    #[command(subcommand)]
    task: Task,
    /// Use this tla2tools.jar instead of fetching one.
    #[arg(long, global = true, env = "TESSEL_TLA_JAR")]
    jar: Option<PathBuf>,
    /// How many threads the model checker or the fuzzer may use [default: one for each core].
    #[arg(long, global = true, env = "TESSEL_THREADS")]
    threads: Option<NonZeroUsize>,
    /// For the steps: the lab and the examples are built. Building one alone would do it again, with other features.
    #[arg(long, global = true, hide = true)]
    built: bool,
}

#[derive(Subcommand)]
enum Task {
    /// Run the Rust tests but for the slowest, in about two minutes.
    Quick(steps::Options),
    /// Run the Rust and TypeScript tests, the proofs, the model checks and the trace replay.
    Test {
        /// Add the lints, the planted bugs, the black-box check, and the API under Chromium and nginx.
        // It gains those checks, which have no figure. Off, since they need programs that only root can install.
        // `.ci/run` turns it on. See journal/107.
        #[arg(long)]
        ci: bool,
        #[command(flatten)]
        options: steps::Options,
    },
    /// Run all that is too slow for CI, with fresh seeds: the stories, the soak, the siege and the large models. Hours.
    Slow(steps::Options),
    /// For the steps: builds every test program.
    #[command(hide = true)]
    Build,
    /// For the steps: runs one test program that is built.
    #[command(hide = true)]
    Program {
        name: String,
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Model-check the spec, and require every broken variant to fail.
    Spec {
        /// Check the larger scopes too.
        // They have more validators, rounds and plans: over three million states for `Timed`. Off, since
        // the longest takes 8 minutes on 8 cores. Turn it on after any change to a rule. See journal/77.
        #[arg(long)]
        large: bool,
        /// Run only the checks whose name contains this.
        filter: Option<String>,
    },
    /// Give the rules random inputs, and require the same outputs from spec/Validator.tla.
    Compare(replay::random::Options),
    /// Give the rules the inputs of behaviours that TLC generates, and require the same outputs.
    Behaviours,
    /// Replay the traces of a drill or a simulation against the spec.
    Replay {
        /// The run's --out folder.
        out: PathBuf,
    },
    /// Run scenarios on real processes and in the simulator, and replay their traces.
    Traces,
    /// Plant bugs in a scratch copy of the code, and require replay to catch each.
    Planted {
        /// Plant only the bugs whose name contains this.
        filter: Option<String>,
    },
    /// Measure how many of cargo-mutants' changes the spec catches, and the tests. Half an hour on four cores.
    Mutants(mutants::Options),
    /// Take the audits' fixes out one at a time, and see how soon `explore` finds each bug unscripted.
    Refind(refind::Options),
    /// Attack one real node of 1,200 with 399 colluders, and compare each figure with its target. Needs four idle cores.
    Siege {
        /// Run only these rows.
        rows: Vec<String>,
    },
    /// Upgrade chains under load: one by one through a change of the wire, and from what earlier releases stored.
    Operate(operate::Options),
    /// See each alert fire and stay quiet, and run the dashboard's queries, on real nodes. Needs Prometheus.
    Monitoring {
        /// Divide the slot, and every time in the rules, by this. With 1 the rules are used as they are.
        #[arg(long, default_value_t = 4)]
        speed: u32,
    },
    /// Build a Debian package and an OCI image, in target/package. Needs dpkg-dev and umoci.
    Package {
        /// Also run the package under systemd, and the image under runc. Needs root.
        // It shows that the unit and the image really run, which has no figure. Off, since it needs root.
        // Turn it on before a release, and after a change in deploy/. See journal/68.
        #[arg(long)]
        check: bool,
    },
    /// Check the proofs, and that their definitions are the spec's and the code's. Needs Coq.
    Proof {
        /// Without Coq, compare only the code and the spec.
        #[arg(long)]
        coq_if_installed: bool,
    },
    /// For `mutants`: has the signer follow these behaviours, and writes the small cases that `proof` compares.
    #[command(hide = true)]
    Cases { behaviours: PathBuf, out: PathBuf },
    /// Test the TypeScript SDK, against a running chain too. Needs Node.js.
    Sdk,
    /// Test the bridge's contract and relayer on a real EVM, against a running chain. Needs Node.js.
    Bridge,
    /// Run every client through nginx over TLS, as docs/use/api.md sets it up. Needs nginx, openssl and Node.js.
    Proxy,
    /// Fuzz every decoder with libFuzzer. Needs a C++ compiler.
    Fuzz {
        /// Run only these targets.
        targets: Vec<String>,
        /// How many inputs each target gets.
        #[arg(long, default_value_t = 10_000_000)]
        inputs: u64,
        /// The time limit of each target, however few inputs it has had. 0 sets no limit.
        #[arg(long, default_value_t = 0)]
        seconds: u64,
    },
}

fn main() -> Result<()> {
    let Arguments { task, jar, threads, built } = Arguments::parse();
    let checker = || Checker::fetch(jar, threads);
    match task {
        Task::Quick(options) => steps::run(Suite::Quick, &options),
        Task::Test { ci, options } => steps::run(if ci { Suite::Ci } else { Suite::Test }, &options),
        Task::Slow(options) => steps::run(Suite::Slow, &options),
        Task::Build => steps::programs::build(),
        Task::Program { name, arguments } => steps::programs::run(&name, &arguments),
        Task::Spec { large, filter } => spec::check(&checker()?, large, filter.as_deref()),
        Task::Fuzz { targets, inputs, seconds } => fuzz::run(&targets, inputs, seconds, threads),
        Task::Replay { out } => {
            let verdicts = replay::replay(&checker()?, &replay::Run::read(&out)?)?;
            verdicts.iter().for_each(|verdict| println!("{verdict}"));
            shell::conclude("replay", verdicts.iter().map(|verdict| verdict.rejection.is_none()))
        }
        Task::Compare(options) => replay::random::check(&checker()?, &options, built),
        Task::Behaviours => replay::generated::check(&checker()?),
        Task::Traces => replay::fresh::check(&checker()?, built),
        Task::Planted { filter } => replay::planted::check(&checker()?, filter.as_deref()),
        Task::Mutants(options) => mutants::run(&checker()?, &options),
        Task::Cases { behaviours, out } => {
            serde_json::from_slice::<proof::Generated>(&std::fs::read(behaviours)?)?.follow()?;
            proof::write_cases(&out)
        }
        Task::Refind(options) => refind::run(&options),
        Task::Siege { rows } => shell::run(
            shell::cargo().args(["bench", "-p", "tessel-node", "--bench", "siege", "--"]).args(rows),
        ),
        Task::Operate(options) => operate::run(&options),
        Task::Monitoring { speed } => shell::run(
            shell::cargo()
                .args(["test", "--workspace", "--test", "monitoring", "--", "--nocapture"])
                .env("TESSEL_SPEED", speed.to_string()),
        ),
        Task::Package { check } => package::build(check),
        Task::Sdk => steps::run_one("sdk"),
        Task::Bridge => steps::run_one("bridge"),
        Task::Proof { coq_if_installed } => proof::check(&checker()?, !coq_if_installed),
        Task::Proxy => steps::run_one("proxy"),
    }
}
