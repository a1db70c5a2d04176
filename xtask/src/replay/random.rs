//! `cargo xtask compare`: gives the rules random inputs, and requires the same outputs from spec/Validator.tla.
//! The rules of seats get random operations, and are held to spec/Seats.tla.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::fresh::Lab;
use super::judging::{Judge, Verdict};
use super::run::Run;
use crate::checker::Checker;
use crate::shell;

const INPUTS: usize = 1_500;
const DRIVER: &str = "debug/examples/random_inputs";

#[derive(clap::Args)]
pub struct Options {
    /// How many seeds. Each gives 28,500 inputs, on chains of seven shapes, and about 350 epochs of operations on seats.
    #[arg(long, default_value_t = Self::USUAL.seeds)]
    seeds: u64,
    #[arg(long, default_value_t = Self::USUAL.first_seed)]
    first_seed: u64,
}

impl Options {
    pub const USUAL: Self = Self { seeds: 4, first_seed: 0 };

    pub fn seeds(&self) -> Range<u64> {
        self.first_seed..self.first_seed + self.seeds
    }

    pub fn arguments(&self) -> [String; 3] {
        [self.first_seed, self.seeds, INPUTS as u64].map(|it| it.to_string())
    }
}

/// Builds the driver, and returns where it is.
pub fn build(source: &Path, target: &Path) -> Result<PathBuf> {
    let mut cargo = shell::cargo();
    cargo.current_dir(source).args(["build", "--quiet", "--package", "tessel-consensus"]);
    shell::run(cargo.args(["--example", "random_inputs", "--target-dir"]).arg(target))?;
    Ok(target.join(DRIVER))
}

/// Runs the driver, and reads what it wrote.
pub fn record(driver: &mut Command, out: &Path, options: &Options) -> Result<Vec<Run>> {
    if out.exists() {
        fs::remove_dir_all(out)?;
    }
    shell::run(driver.args(options.arguments()).arg(out))?;
    let mut folders = fs::read_dir(out)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    folders.sort();
    folders.iter().map(|folder| Run::read(folder)).collect()
}

pub fn judge(checker: &Checker, runs: &[Run]) -> Result<Vec<Verdict>> {
    Ok(checker.each(runs, |run| Judge::Equal.judge(checker, run))?.into_iter().flatten().collect())
}

pub fn check(checker: &Checker, options: &Options, is_built: bool) -> Result<()> {
    let driver =
        if is_built { shell::target().join(DRIVER) } else { build(&shell::root(), &shell::target())? };
    let runs = record(&mut Command::new(driver), &shell::target().join("spec/random"), options)?;
    let mut verdicts = judge(checker, &runs)?;
    let (lab, seeds) = (Lab::at_hand(is_built)?, Vec::from_iter(options.seeds()));
    let orders = checker.each(&seeds, |&seed| {
        let out = shell::target().join(format!("spec/orders/{seed}"));
        Judge::Seats.judge(checker, &Lab::record_orders(lab.program(), seed, &out)?)
    })?;
    verdicts.extend(orders.into_iter().flatten());
    verdicts.iter().filter(|verdict| verdict.rejection.is_some()).for_each(|verdict| println!("{verdict}"));
    println!("{} inputs", verdicts.iter().map(|verdict| verdict.lines).sum::<usize>());
    shell::conclude("compare", verdicts.iter().map(|verdict| verdict.rejection.is_none()))
}
