//! `cargo xtask proof`: has Coq check the proofs, and that they rest on no axiom or admitted step.
//!
//! A proof is only as good as its definitions, which are written three times. So the Rust is run on some small
//! cases, and both the TLA+ and the Coq must give the same answers.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tessel_protocol::fixture::{self, Credulous, checkpoint};
use tessel_protocol::{Chain, Checkpoint, Genesis, Marks, Round, Vote};

use crate::checker::{self, Checker, Model};
use crate::shell;

/// In the order in which they need each other, each with how many theorems it prints the assumptions of.
const FILES: [(&str, usize); 4] = [("Accountability", 3), ("Signing", 1), ("Cases", 0), ("Definitions", 1)];
pub const TLA_CASES: &str = "Cases.tla";
const LAST_ROUND: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Language {
    Tla,
    Coq,
}

pub fn check_if_possible(checker: &Checker) -> Result<()> {
    if Command::new("coqc").arg("--version").output().is_err() {
        println!("NOT RUN: the proofs, which need Coq.");
        return Ok(());
    }
    check(checker)
}

pub fn check(checker: &Checker) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    write_cases(scratch.path())?;
    for (name, theorems) in FILES {
        let file = format!("{name}.v");
        if name != "Cases" {
            fs::copy(shell::root().join("spec/proof").join(&file), scratch.path().join(&file))?;
        }
        let output = Command::new("coqc").current_dir(scratch.path()).arg(&file).output();
        let output = output.context("could not start coqc; install Coq 8.16 (Debian's package is coq)")?;
        let [assumptions, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(output.status.success(), "Coq rejected {file}:\n{errors:.2000}");
        let closed = assumptions.matches("Closed under the global context").count();
        ensure!(closed == theorems, "a theorem of {file} rests on something unproved:\n{assumptions}");
    }
    ensure!(
        agrees(checker, scratch.path())?,
        "the TLA+ and the Rust differ; see target/spec/Definitions.log"
    );
    println!("proof: {} passed, 0 failed", FILES.iter().map(|(_, theorems)| theorems).sum::<usize>() + 1);
    Ok(())
}

pub fn write_cases(out: &Path) -> Result<()> {
    let imports =
        "From Coq Require Import List. Require Import Accountability Signing. Import ListNotations.";
    fs::create_dir_all(out)?;
    fs::write(out.join("Cases.v"), format!("{imports}\n{}", Language::Coq.cases()?))?;
    let module = format!("---- MODULE Cases ----\nEXTENDS Rules\n{}====\n", Language::Tla.cases()?);
    Ok(fs::write(out.join(TLA_CASES), module)?)
}

/// Whether the TLA+ gives the answers that were written to this folder.
pub fn agrees(checker: &Checker, cases: &Path) -> Result<bool> {
    let cases = fs::read_to_string(cases.join(TLA_CASES))?;
    let config = "CONSTANTS N = 4 None = None Dropped = {}";
    let output = checker.run(&Model {
        module: "Definitions",
        config,
        generated: Some(("Cases", &cases)),
        workers: 1,
    })?;
    checker::save_log("Definitions", &output)?;
    Ok(checker::completed(&output))
}

impl Language {
    fn cases(self) -> Result<String> {
        let largest = fixture::genesis(1_201);
        let sizes = Vec::from_iter((1..=13).chain(1_199..=1_201));
        let chains = sizes.iter().map(|&size| {
            let genesis = Genesis { validators: largest.validators[..size].to_vec(), ..largest.clone() };
            Chain::with_scheme(genesis, Box::new(Credulous))
        });
        let chains = chains.collect::<Result<Vec<_>, _>>()?;
        let blocks = || (0..=LAST_ROUND).flat_map(|round| [0, 1].map(|branch| checkpoint(round, branch)));
        let links = blocks().flat_map(|source| blocks().map(move |target| Vote::Justify { source, target }));
        let votes =
            blocks().map(|target| Vote::Finalize { target }).chain(links.filter(Vote::is_well_formed));
        let votes = Vec::from_iter(votes);
        let numbers = || 0..u64::from(2 * LAST_ROUND);
        let marks = numbers()
            .flat_map(|source| numbers().map(move |target| Marks { source, target, proposal: Round(1) }));
        let marks = Vec::from_iter(marks);

        let row = |cell: &dyn Fn(&Vote) -> String| self.list(&votes, cell);
        let tables = [
            ("Sizes", self.list(&sizes, usize::to_string)),
            ("Quorums", self.list(&chains, |it| self.list(&[it.quorum(), it.overlap()], usize::to_string))),
            ("Votes", self.list(&votes, |vote| self.vote(vote))),
            ("SomeMarks", self.list(&marks, |marks| self.marks(*marks))),
            ("Conflicts", self.list(&votes, |a| row(&|b| self.truth(a.conflict(b).is_some())))),
            ("Permitted", self.list(&marks, |marks| row(&|vote| self.truth(marks.permit(vote))))),
            ("Raised", self.list(&marks, |marks| row(&|vote| self.marks(marks.after(vote))))),
        ];
        let define = |(name, value): (&str, String)| match self {
            Self::Tla => format!("{name} == {value}\n"),
            Self::Coq => format!("Definition {name} := {value}.\n"),
        };
        Ok(tables.map(define).concat())
    }

    fn list<T>(self, items: &[T], spell: impl Fn(&T) -> String) -> String {
        let items = Vec::from_iter(items.iter().map(spell));
        match self {
            Self::Tla => format!("<<{}>>", items.join(", ")),
            Self::Coq => format!("[{}]", items.join("; ")),
        }
    }

    fn apply(self, name: &str, arguments: &[String]) -> String {
        match self {
            Self::Tla => format!("{name}({})", arguments.join(", ")),
            Self::Coq => format!("({name} {})", arguments.join(" ")),
        }
    }

    fn truth(self, value: bool) -> String {
        if self == Self::Tla { value.to_string().to_uppercase() } else { value.to_string() }
    }

    fn marks(self, Marks { source, target, proposal }: Marks) -> String {
        self.apply("Marks", &[source, target, proposal.0.into()].map(|number| number.to_string()))
    }

    fn vote(self, vote: &Vote) -> String {
        let spell = |block: Checkpoint| {
            let branch = u32::from(block != checkpoint(block.round.0, 0));
            self.apply("Checkpoint", &[block.round.0, branch].map(|number| number.to_string()))
        };
        match *vote {
            Vote::Justify { source, target } => self.apply("JustifyVote", &[source, target].map(spell)),
            Vote::Finalize { target } => self.apply("FinalizeVote", &[spell(target)]),
        }
    }
}
