//! Plays each `.txt` file here to the rules of one validator of 1,200, and compares what they do.
//!
//! A line that starts with `>` happens to the validator, and the indented lines after it are what it then does, with
//! the time in seconds. Blocks are named by their rounds. Every file begins with block 10 final and its beat just
//! over, in round 11. Unless it says otherwise, the validator has a mirror, and its keep and entry votes
//! have their certificate at once. `script` has all that can happen.
//!
//! After changing a rule, `TESSEL_REWRITE=1` writes the files anew. Read the difference, and mend the comments.

mod node;
mod offices;
mod script;
mod stage;
mod words;

use std::path::{Path, PathBuf};
use std::{env, fs};

use stage::{GENESIS, Stage};

fn files() -> Vec<PathBuf> {
    let folder = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/transcripts")).unwrap();
    let paths = folder.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "txt")).collect()
}

#[test]
fn the_rules_do_as_their_transcripts_say() {
    let mut differences = Vec::new();
    for path in files() {
        let (expected, mut stage) = (fs::read_to_string(&path).unwrap(), Stage::new(GENESIS.clone()));
        for line in expected.lines().filter(|line| !line.starts_with(' ')) {
            stage.transcript += &format!("{line}\n");
            line.strip_prefix('>').into_iter().for_each(|happening| stage.play(happening));
        }
        if env::var_os("TESSEL_REWRITE").is_some() {
            fs::write(&path, &stage.transcript).unwrap();
        } else if stage.transcript != expected {
            differences.push(format!("{} now reads:\n{}", path.display(), stage.transcript));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn each_rule_in_the_table_has_a_transcript() {
    let rules = include_str!("../../src/lib.rs").lines().filter_map(|line| line.strip_prefix("//! | L"));
    let numbers: Vec<_> = rules.filter_map(|row| row.split(' ').next()).collect();
    assert!(!numbers.is_empty());
    for number in numbers {
        let prefix = format!("l{number:0>2}_");
        let is_its = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(&prefix);
        assert!(files().iter().any(is_its), "L{number} has no transcript");
    }
}

/// A validator with a mirror restarts before its finalize vote. If the next round is skipped meanwhile, its floor bars that vote.
#[test]
fn known_b162_a_resumer_does_not_finalize_a_head_that_a_skip_has_followed() {
    let finalizes = |meanwhile: &[&str]| {
        let mut stage = Stage::new(GENESIS.clone());
        let (before, after) = (
            ["watch resume vote", "it starts", "justified 11"],
            ["validators 1 to 799 answer stalled at 11"],
        );
        before.iter().chain(meanwhile).chain(&after).for_each(|happening| stage.play(happening));
        assert!(stage.transcript.contains("resume with"), "{}", stage.transcript);
        stage.transcript.contains("vote finalize 11")
    };
    assert!(finalizes(&[]));
    assert!(!finalizes(&["skipped 12"]), "B162 is mended");
}

/// The draw is known in advance, so colluders could choose who rotates by the turns that it brings the others.
#[test]
fn b669_a_rotation_moves_turns_between_validators_that_stay_only_under_version_6() {
    use tessel_protocol::{Chain, Parameters, Round, Rules, fixture};
    let [before, now] = [Rules::V6, Rules::V7].map(|rules| {
        let genesis =
            fixture::genesis_with(30, Parameters { rules, ..fixture::PARAMETERS.with_seats(8, 100, 30) });
        let chain = Chain::with_scheme(genesis, Box::new(fixture::Credulous)).unwrap();
        let terms = fixture::terms(&chain, *chain.parameters(), &[0], &[30]);
        let next =
            chain.after(&fixture::handover(&chain, fixture::header(&chain, None, 8), terms, 0)).unwrap();
        let rosters = [&chain, &next].map(tessel_consensus::Roster::new);
        let leaders = (100..200).map(|round| rosters.each_ref().map(|it| it.leader(Round(round)).0));
        leaders.filter(|&[was, is]| is != if was == 0 { 30 } else { was }).count()
    });
    assert!(before > 50 && now == 0, "{before} and {now} of 100 turns moved");
}
