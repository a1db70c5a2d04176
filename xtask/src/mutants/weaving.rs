//! Puts every mutant that cargo-mutants lists into one copy of the source, each behind a switch.
//!
//! A function gets one changed copy of its body for each of its mutants. So one build serves for all, where
//! cargo-mutants itself would link the lab a thousand times.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;

use crate::replay::planted::copy_source_with;
use crate::shell;

const TOOL: &str = "cargo-mutants@27.1.0";
/// No node has these.
const FOR_TESTS: [&str; 2] = ["crates/signer/src/memory.rs", "crates/consensus/src/spying.rs"];
/// The variable with the number of the mutant to switch on.
pub const SWITCH: &str = "TESSEL_MUTANT";
/// The variable that names a file, to which each function adds its mutants' numbers when it is first called.
pub const REACHED: &str = "TESSEL_REACHED";

#[derive(Deserialize)]
pub struct Mutant {
    /// Its file, its change and its function. It has no line number, so that it outlasts most edits.
    pub name: String,
    pub file: PathBuf,
    function: Option<Function>,
    span: Span,
    replacement: String,
    #[serde(skip)]
    pub number: usize,
}

#[derive(Deserialize)]
struct Function {
    return_type: String,
    span: Span,
}

#[derive(Deserialize, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    start: Place,
    end: Place,
}

#[derive(Deserialize, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    line: usize,
    column: usize,
}

impl Span {
    fn within(self, source: &str) -> Range<usize> {
        let offset = |Place { line, column }| {
            let start: usize = source.split_inclusive('\n').take(line - 1).map(str::len).sum();
            start + source[start..].chars().take(column - 1).map(char::len_utf8).sum::<usize>()
        };
        offset(self.start)..offset(self.end)
    }
}

impl Mutant {
    pub fn line(&self) -> usize {
        self.span.start.line
    }

    /// One in a constant cannot be switched while the program runs.
    pub fn is_in_a_function(&self) -> bool {
        self.function.is_some()
    }
}

pub fn list(files: &[&String]) -> Result<Vec<Mutant>> {
    let tools = shell::target().join("tools");
    let program = tools.join("bin/cargo-mutants");
    if !program.exists() {
        shell::run(shell::cargo().args(["install", "--quiet", "--locked", TOOL, "--root"]).arg(&tools))?;
    }
    let mut command = Command::new(program);
    command.current_dir(shell::root()).args(["mutants", "--workspace", "--list", "--json"]);
    command.args(FOR_TESTS.iter().flat_map(|file| ["--exclude", file]));
    let output = command.args(files.iter().flat_map(|file| ["--file", file])).output()?;
    let mut mutants: Vec<Mutant> = serde_json::from_slice(&output.stdout)
        .with_context(|| format!("cargo-mutants failed:\n{}", String::from_utf8_lossy(&output.stderr)))?;
    let mut namesakes = HashMap::new();
    for (mutant, number) in mutants.iter_mut().zip(1..) {
        let change = mutant.name.split_once(": ").context("a mutant's name has no place in it")?.1;
        let name = format!("{}: {change}", mutant.file.display());
        let count = namesakes.entry(name.clone()).and_modify(|count| *count += 1).or_insert(1);
        mutant.name = if *count == 1 { name } else { format!("{name} #{count}") };
        mutant.number = number;
    }
    Ok(mutants)
}

/// Writes the copy, and returns those of the mutants that compile, which alone are left in it.
pub fn weave(mut mutants: Vec<Mutant>, copy: &Path, target: &Path) -> Result<Vec<Mutant>> {
    loop {
        let (mut files, mut places) = (BTreeMap::new(), Vec::new());
        for file in BTreeSet::from_iter(mutants.iter().map(|mutant| &mutant.file)) {
            let here: Vec<_> = mutants.iter().filter(|mutant| mutant.file == *file).collect();
            let (text, ranges) = weave_file(&fs::read_to_string(shell::root().join(file))?, &here)?;
            places.extend(ranges.into_iter().map(|(number, range)| (number, file.clone(), range)));
            files.insert(shell::root().join(file), text);
        }
        copy_source_with(copy, &files)?;
        let mut cargo = shell::cargo();
        cargo.current_dir(copy).args(["check", "--package", "tessel-lab", "--message-format", "json"]);
        let output = cargo.arg("--target-dir").arg(target).output()?;
        if output.status.success() {
            return Ok(mutants);
        }
        let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().flatten();
        let errors: Vec<_> =
            messages.map(|it| it["message"].clone()).filter(|it| it["level"] == "error").collect();
        let spans = errors.iter().flat_map(|error| error["spans"].as_array().into_iter().flatten());
        let blamed = spans.filter(|span| span["is_primary"] == true).filter_map(|span| {
            let (file, start) =
                (Path::new(span["file_name"].as_str()?), span["byte_start"].as_u64()? as usize);
            places.iter().find(|place| place.1 == file && place.2.contains(&start)).map(|place| place.0)
        });
        let blamed = BTreeSet::from_iter(blamed);
        let said = String::from_iter(errors.iter().filter_map(|error| error["rendered"].as_str()));
        ensure!(
            !blamed.is_empty(),
            "{} does not compile, and no mutant is to blame:\n{said}",
            copy.display()
        );
        mutants.retain(|mutant| !blamed.contains(&mutant.number));
    }
}

/// The file's new text, and where in it each mutant is.
fn weave_file(source: &str, mutants: &[&Mutant]) -> Result<(String, BTreeMap<usize, Range<usize>>)> {
    let functions = BTreeMap::from_iter(mutants.iter().flat_map(|it| &it.function).map(|it| (it.span, it)));
    let (mut text, mut done, mut ranges) = (String::from("#![allow(warnings)] "), 0, BTreeMap::new());
    for (span, function) in functions {
        let whole = span.within(source);
        let body = whole.start + body_start(&source[whole.clone()]).context("a function has no body")?
            ..whole.end - 1;
        ensure!(done <= body.start, "functions with mutants are nested, at line {}", span.start.line);
        let own: Vec<_> =
            mutants.iter().filter(|it| it.function.as_ref().is_some_and(|it| it.span == span)).collect();
        // Each copy of a closure has a type of its own.
        let returned = |body: &str| match function.return_type.contains("impl Iterator") {
            true => format!("return Box::new({{ {body} }}) as Box<dyn Iterator<Item = _>>,\n"),
            false => format!("return {{ {body} }},\n"),
        };
        text += &source[done..body.start];
        text += &switch(own.iter().map(|mutant| format!("{} ", mutant.number)).collect());
        for mutant in own {
            let (change, start) = (mutant.span.within(source), text.len());
            let changed =
                [&source[body.start..change.start], &mutant.replacement, &source[change.end..body.end]];
            text += &format!("{} => {}", mutant.number, returned(&changed.concat()));
            ranges.insert(mutant.number, start..text.len());
        }
        text += &format!("_ => {} }}", returned(&source[body.clone()]));
        done = body.end;
    }
    Ok((text + &source[done..], ranges))
}

/// A parameter's pattern may have braces too.
fn body_start(function: &str) -> Option<usize> {
    let signature = function.find("fn ")?;
    let is_outside = |before: &str| before.matches('(').count() == before.matches(')').count();
    let mut braces = function.match_indices('{').map(|(place, _)| place).filter(|&place| place > signature);
    Some(braces.find(|&place| is_outside(&function[signature..place]))? + 1)
}

fn switch(numbers: String) -> String {
    format!(
        "static ON: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
        match *ON.get_or_init(|| {{
            if let Ok(path) = std::env::var({REACHED:?}) {{
                let mut file = std::fs::File::options().append(true).open(path).unwrap();
                std::io::Write::write_all(&mut file, b{numbers:?}).unwrap();
            }}
            std::env::var({SWITCH:?}).map_or(0, |number| number.parse().unwrap())
        }}) {{\n"
    )
}
