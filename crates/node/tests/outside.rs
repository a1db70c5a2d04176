//! The API as outside tools see it: the status page in Chromium, and the OpenAPI description under
//! schemathesis. `CHROMIUM` and `SCHEMATHESIS` name the programs, if they are not on the path.
//! Screenshots are left in `target/tmp`.

#[expect(dead_code, reason = "the other tests use the rest of it")]
mod stage;

use std::process::Command;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tessel_node::api::Limits;
use tessel_protocol::{Beat, Round, SignedTransfer};
use tessel_replica::Phase;

use stage::Stage;

/// Runs a tool, and returns what it printed.
fn run(program: &str, arguments: &[&str], environment: &[(&str, &str)]) -> String {
    let path = std::env::var(program.to_uppercase()).unwrap_or(program.into());
    let output = Command::new(path)
        .args(arguments)
        .envs(environment.iter().copied())
        .current_dir(env!("CARGO_TARGET_TMPDIR"))
        .output();
    let output = output.unwrap_or_else(|error| panic!("install {program} to run this test: {error}"));
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{printed}\n{}", String::from_utf8_lossy(&output.stderr));
    printed
}

/// Opens the page, saves a screenshot, and returns the document as the script left it.
fn browse(stage: &Stage, fragment: &str, name: &str, size: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let options = format!(
        "--headless --no-sandbox --hide-scrollbars --virtual-time-budget=1400 --dump-dom --window-size={size} \
         --screenshot={name}.png --user-data-dir={} {}/#{fragment}",
        profile.path().display(),
        stage.url
    );
    run("chromium", &options.split(' ').collect::<Vec<_>>(), &[])
}

/// A chain with a round in each beat, one of them skipped, and with `down` validators that never vote. Returns its last transfer.
fn play(validators: u16, down: usize, rounds: u32) -> (Stage, SignedTransfer) {
    let (stage, mut random) = (Stage::new(validators, Limits::default()), StdRng::seed_from_u64(1));
    let mut up: Vec<_> = (0..validators).collect();
    up[1..].shuffle(&mut random);
    up.truncate(up.len() - down);
    let mut transfers = (0..).map(|nonce| stage.payment(0, nonce));
    let mut last = None;
    for round in (1..=rounds).filter(|round| round + 6 != rounds) {
        let mut core = stage.core();
        for signed in transfers.by_ref().take(random.random_range(200..300)) {
            core.receive(*last.insert(signed));
        }
        up.shuffle(&mut random);
        core.voters = up[..stage.chain.quorum()].to_vec();
        let (proposed, justified) = (random.random_range(20..120), random.random_range(200..300));
        core.finalize_in(
            Round(round),
            beat_of(round),
            [proposed, justified, justified + random.random_range(100..220)],
        );
    }
    drop(transfers);
    stage.core().set_clock(stage.chain.time_of(beat_of(rounds)) + 600);
    (stage, last.unwrap())
}

/// Slot 0 belongs to the genesis.
fn beat_of(round: u32) -> Beat {
    Beat(round + 3)
}

fn cells(page: &str, class: &str) -> usize {
    let grid = page.split("id=\"validators\"").nth(1).unwrap().split("</div>").next().unwrap();
    grid.matches(&format!("class=\"{class}\"")).count()
}

fn shows_alarm(page: &str) -> bool {
    page.contains(r#"<section id="alarm" role="alert">"#)
}

#[test]
fn the_page_shows_a_small_chain_and_looks_things_up() {
    let (stage, paid) = play(7, 1, 20);
    let page = browse(&stage, &paid.transfer.id().to_string(), "page-7", "1320,860");
    assert_eq!([cells(&page, "voted"), cells(&page, "recent"), cells(&page, "absent")], [5, 1, 1]);
    for text in [">running<", ">no block<", "starts in 0.4 s", "6 of 7", "Download the receipt"] {
        assert!(page.contains(text), "{text} is missing from {page}");
    }
    assert!(!shows_alarm(&page));
    assert!(browse(&stage, &paid.transfer.from.to_string(), "page-phone", "500,1500").contains("Next nonce"));
    assert!(browse(&stage, "tsl1mistake", "page-mistake", "1320,860").contains("typing mistake"));

    stage.core().convict([2], [2]);
    let page = browse(&stage, "", "page-offender", "1320,900");
    assert!(page.contains("without causing a fork") && cells(&page, "culprit") == 1 && !shows_alarm(&page));
    stage.core().set_clock(stage.chain.time_of(beat_of(20)) + 7 * stage.chain.slot_ms());
    assert!(browse(&stage, "", "page-stalled", "1320,900").contains("Nothing has been final for 7 slots"));
    stage.core().enter(Phase::CatchingUp);
    assert!(browse(&stage, "", "page-behind", "1320,900").contains("answers for no transfers yet"));
}

#[test]
fn the_page_shows_1200_validators_and_their_fork() {
    let (stage, paid) = play(1_200, 60, 50);
    let page = browse(&stage, &paid.transfer.id().to_string(), "page-1200", "1320,900");
    assert_eq!([cells(&page, "voted"), cells(&page, "recent"), cells(&page, "absent")], [800, 340, 60]);
    assert!(!shows_alarm(&page));

    stage.core().convict(0..800, 400..1_200);
    let page = browse(&stage, "", "page-fork", "1320,1120");
    assert!(shows_alarm(&page) && page.contains("400 of the 1,200 validators"), "{page}");
    assert_eq!(cells(&page, "culprit"), 400);
}

#[test]
fn schemathesis_finds_no_error_and_no_mismatch() {
    let (stage, paid) = play(4, 0, 8);
    stage.core().convict([1], [1]);
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/schemathesis");
    let (settings, description) =
        (format!("{folder}/schemathesis.toml"), format!("{}/openapi.json", stage.url));
    let environment = [
        ("SCHEMATHESIS_HOOKS", &*format!("{folder}/hooks.py")),
        ("PYTHONDONTWRITEBYTECODE", "1"),
        ("PAID", &serde_json::to_string(&paid).unwrap()),
        ("PAID_ID", &paid.transfer.id().to_string()),
    ];
    println!("{}", run("schemathesis", &["--config-file", &settings, "run", &description], &environment));
}
