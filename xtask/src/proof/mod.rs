//! `cargo xtask proof`: has Coq check the proofs, and that they rest on no axiom or admitted step.
//!
//! A proof is only as good as its definitions, which are written three times. So the Rust is run on some small
//! `cases`, and both the TLA+ and the Coq must give the same answers. And TLC generates behaviours of the spec's
//! signer, which both the real one (`signing`) and Coq's must follow.

mod cases;
mod headers;
mod signing;

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use self::cases::{Language, VALIDATORS};
pub use self::signing::Generated;
use crate::checker::{self, Checker, Model};
use crate::shell;

/// In the order in which they need each other, each with how many theorems it prints the assumptions of.
const FILES: [(&str, usize); 5] =
    [("Accountability", 4), ("Signing", 3), ("Cases", 0), ("Behaviours", 0), ("Definitions", 1)];
pub const TLA_CASES: &str = "Cases.tla";
const IMPORTS: &str =
    "From Coq Require Import List. Require Import Accountability Signing. Import ListNotations.";

/// Without Coq, the Rust is still compared with the TLA+.
pub fn check(checker: &Checker, needs_coq: bool) -> Result<()> {
    let (scratch, generated) = (tempfile::tempdir()?, Generated::by(checker)?);
    write_cases(scratch.path())?;
    ensure!(
        agrees(checker, scratch.path())?,
        "the TLA+ and the Rust differ; see target/spec/Definitions.log"
    );
    println!("ok      the signer follows {} behaviours of Signer.tla", generated.follow()?);
    let mut passed = 2;
    if needs_coq || Command::new("coqc").arg("--version").output().is_ok() {
        fs::write(scratch.path().join("Behaviours.v"), format!("{IMPORTS}\n{}", generated.for_coq()))?;
        for (name, theorems) in FILES {
            prove(scratch.path(), &format!("{name}.v"), theorems)?;
            passed += theorems;
        }
    } else {
        println!("NOT RUN: the proofs, which need Coq.");
    }
    println!("proof: {passed} passed, 0 failed");
    Ok(())
}

fn prove(scratch: &Path, file: &str, theorems: usize) -> Result<()> {
    if !scratch.join(file).exists() {
        fs::copy(shell::root().join("spec/proof").join(file), scratch.join(file))?;
    }
    let output = Command::new("coqc").current_dir(scratch).arg(file).output();
    let output = output.context("could not start coqc; install Coq 8.16 (Debian's package is coq)")?;
    let [assumptions, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(output.status.success(), "Coq rejected {file}:\n{errors:.2000}");
    let closed = assumptions.matches("Closed under the global context").count();
    ensure!(closed == theorems, "a theorem of {file} rests on something unproved:\n{assumptions}");
    Ok(())
}

pub fn write_cases(out: &Path) -> Result<()> {
    fs::create_dir_all(out)?;
    fs::write(out.join("Cases.v"), format!("{IMPORTS}\n{}", Language::Coq.cases()?))?;
    let module = format!("---- MODULE Cases ----\nEXTENDS Rules\n{}====\n", Language::Tla.cases()?);
    Ok(fs::write(out.join(TLA_CASES), module)?)
}

/// Whether the TLA+ gives the answers that were written to this folder.
pub fn agrees(checker: &Checker, cases: &Path) -> Result<bool> {
    let cases = fs::read_to_string(cases.join(TLA_CASES))?;
    let config = &format!(
        "CONSTANTS N = {VALIDATORS} Epoch = 0 SlotLength = 4000 BeatsPerSlot = 4 None = None Dropped = {{}}"
    );
    let output = checker.run(&Model {
        module: "Definitions",
        config,
        generated: Some(("Cases", &cases)),
        workers: 1,
    })?;
    checker::save_log("Definitions", &output)?;
    Ok(checker::completed(&output))
}
