//! The API as outside tools see it: the status page in Chromium, and the OpenAPI description under
//! schemathesis and a generator of clients. `CHROMIUM`, `SCHEMATHESIS` and `PYTHON3` name the programs, if they are not on the path.
//! With `SCREENSHOTS` set, those are left in `target/tmp`. `SCHEMATHESIS_SEED` repeats a run, which is otherwise random.

#[expect(dead_code, reason = "the other tests use the rest of it")]
mod stage;

use std::process::Command;
use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tessel_client::Outcome;
use tessel_ledger::Refusal;
use tessel_node::api::Limits;
use tessel_protocol::{Beat, Height, Round, SignedTransfer, fixture};
use tessel_replica::Phase;
use tessel_store::SPAN_TRANSFERS;

use stage::Stage;

/// The exit status of `timeout` when the time is up.
const TIMED_OUT: i32 = 124;

/// Runs a tool, and returns what it printed, or `None` if it has not ended in so many seconds.
fn run(program: &str, arguments: &[&str], environment: &[(&str, &str)], seconds: u32) -> Option<String> {
    let path = std::env::var(program.to_uppercase()).unwrap_or(program.into());
    let output = Command::new("timeout")
        .args([seconds.to_string(), path])
        .args(arguments)
        .envs(environment.iter().copied())
        .current_dir(env!("CARGO_TARGET_TMPDIR"))
        .output();
    let output = output.expect("install coreutils to run this test");
    if output.status.code() == Some(TIMED_OUT) {
        return None;
    }
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{printed}\n{}", String::from_utf8_lossy(&output.stderr));
    Some(printed)
}

/// Opens a page, and returns the document as the script left it.
fn browse(stage: &Stage, path: &str, name: &str, size: &str) -> String {
    // On a busy machine Chromium can wait for a screenshot for ever, and no check needs one.
    let screenshot = std::env::var_os("SCREENSHOTS").map(|_| format!("--screenshot={name}.png"));
    let attempt = |seconds| {
        let profile = tempfile::tempdir().unwrap();
        let options = format!(
            "--headless --no-sandbox --disable-background-networking --disable-component-update --hide-scrollbars \
             --virtual-time-budget=1400 --dump-dom --window-size={size} --user-data-dir={} {}/{path}",
            profile.path().display(),
            stage.url
        );
        run("chromium", &Vec::from_iter(options.split(' ').chain(screenshot.as_deref())), &[], seconds)
    };
    // A browser that hangs is started again. The first page that it gives is judged.
    let page = [60, 120, 240, 480].into_iter().find_map(attempt).expect("Chromium never ends on this page");
    assert!(!page.contains("What is shown below is out of date"), "the script failed: {page}");
    page
}

#[track_caller]
fn assert_shows(page: &str, texts: &[&str]) {
    texts.iter().for_each(|text| assert!(page.contains(text), "{text} is missing from {page}"));
}

fn play(validators: u16, down: usize, rounds: u32) -> (Stage, SignedTransfer, Vec<u16>) {
    play_on(Stage::new(validators, Limits::default()), down, rounds)
}

/// A chain with a round in each beat, one of them skipped, and with `down` validators that never vote.
/// Returns its last transfer, and the other validators.
fn play_on(stage: Stage, down: usize, rounds: u32) -> (Stage, SignedTransfer, Vec<u16>) {
    let mut random = StdRng::seed_from_u64(1);
    let mut up: Vec<_> = stage.chain.validators().map(|validator| validator.0).collect();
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
        core.take_attendance(1, |peer| up.contains(&peer).then_some(true));
    }
    drop(transfers);
    stage.core().set_clock(stage.chain.time_of(beat_of(rounds)) + 600);
    (stage, last.unwrap(), up)
}

/// Slot 0 belongs to the genesis.
fn beat_of(round: u32) -> Beat {
    Beat(round + 3)
}

/// How many squares of the first grid are of each class.
fn cells<const N: usize>(page: &str, classes: [&str; N]) -> [usize; N] {
    let grid = page.split("class=\"grid").nth(1).unwrap().split("</div>").next().unwrap();
    classes.map(|class| grid.matches(&format!("class=\"{class}\"")).count())
}

fn shows_alarm(page: &str) -> bool {
    page.contains(r#"<section id="alarm" role="alert">"#)
}

#[test]
fn the_page_shows_a_small_chain_and_who_is_missing_when_it_stalls() {
    let (stage, _, up) = play(7, 1, 20);
    let page = browse(&stage, "", "page-7", "1320,860");
    assert_eq!(cells(&page, ["voting", "silent"]), [6, 1]);
    assert_shows(
        &page,
        &[">running<", ">no block<", "starts in 0.4 s", "6 of 7", ">counted<", "/block/19\""],
    );
    assert!(!shows_alarm(&page));

    stage.core().convict([2], [2]);
    let page = browse(&stage, "", "page-offender", "1320,900");
    assert!(
        page.contains("without causing a fork") && cells(&page, ["culprit"]) == [1] && !shows_alarm(&page)
    );
    assert_shows(
        &browse(&stage, "validator/2", "validator-convicted", "1320,700"),
        &[">convicted<", "votes that conflict"],
    );

    let others: Vec<_> = up.into_iter().filter(|peer| ![0, 2].contains(peer)).collect();
    stage.core().set_clock(stage.chain.time_of(beat_of(20)) + 7 * stage.chain.slot_ms());
    stage
        .core()
        .take_attendance(4, |peer| (peer == 2 || others[1..].contains(&peer)).then_some(peer != others[1]));
    let page = browse(&stage, "", "page-stalled", "1320,900");
    assert_shows(&page, &["Nothing has been final for 7 slots", "4 of 7", ">no quorum<"]);
    assert_eq!(cells(&page, ["silent", "up"]), [2, 1]);
    stage.core().enter(Phase::CatchingUp);
    assert_shows(&browse(&stage, "", "page-behind", "1320,900"), &["answers for no transfers yet"]);
}

#[test]
fn a_block_a_transfer_and_an_account_each_have_a_page_that_links_to_the_others() {
    let (stage, paid, _) = play(7, 1, 20);
    let (transfer, account) =
        (format!("transfer/{}", paid.transfer.id()), format!("account/{}", paid.transfer.from));
    let header = stage.handle.store().final_header(Height(19)).unwrap().unwrap();
    let (hash, proposer) =
        (header.checkpoint().hash.to_string(), format!("/validator/{}\"", header.proposer));

    let page = browse(&stage, "block/19", "block", "1320,900");
    assert_shows(&page, &[&hash, &proposer, &account, "/block/18\"", "1 to 50 of", "/block/19?from=50"]);
    assert!(
        cells(&page, ["final", "absent"]) == [5, 2]
            && !page.contains(&transfer)
            && !page.contains("/block/20")
    );
    let page = browse(&stage, &format!("block/19?from={}", header.transfers - 1), "block-end", "500,1200");
    assert!(page.contains(&transfer) && !page.contains("Later"));
    assert_shows(
        &browse(&stage, &transfer, "transfer", "1320,600"),
        &["Download the receipt", &account, "/block/19\""],
    );
    let nonce = format!("Next nonce</dt><dd>{}<", paid.transfer.nonce + 1);
    assert_shows(&browse(&stage, &account, "account", "500,900"), &[&nonce, "/proof\""]);

    let pending = stage.payment(1, 0);
    stage.run(stage.client.submit(&pending, Duration::ZERO)).unwrap();
    let page = browse(&stage, &format!("transfer/{}", pending.transfer.id()), "transfer-pending", "1320,400");
    assert!(page.contains(">pending<") && !page.contains("Download the receipt"));
    // B1321
    stage.core().give_back(&pending, Refusal::Expired);
    while stage.run(stage.client.transfer(pending.transfer.id(), Duration::from_secs(1)))
        == Ok(Some(Outcome::Pending))
    {}
    assert_shows(
        &browse(&stage, &format!("transfer/{}", pending.transfer.id()), "transfer-expired", "1320,500"),
        &["under another id", &format!("account/{}", pending.transfer.from), "Nonce</dt><dd>0<"],
    );
    assert_shows(&browse(&stage, "account/tsl1mistake", "account-mistake", "1320,400"), &["typing mistake"]);
    assert_shows(
        &browse(&stage, "block/20", "block-missing", "1320,400"),
        &["no final block at that height"],
    );
    stage.core().prune();
    assert_shows(
        &browse(&stage, "block/3", "block-pruned", "1320,700"),
        &["no longer holds them", "Who signed"],
    );
}

#[test]
fn an_accounts_page_lists_its_transfers_or_says_why_not() {
    let (stage, paid, _) = play(4, 0, 8);
    let (account, latest) =
        (format!("account/{}", paid.transfer.from), format!("number\">{}<", paid.transfer.nonce));
    assert_shows(&browse(&stage, &account, "account-bare", "1320,600"), &["keeps no statements"]);
    stage.handle.store().keep_statements(&stage.chain, SPAN_TRANSFERS).unwrap();
    let page = browse(&stage, &account, "account-transfers", "1320,1000");
    assert_shows(&page, &[&latest, "/transfers.csv", "−5"]);
    assert_eq!(page.matches(&format!("account/{}", paid.transfer.to)).count(), 50);
    let cursor = page.split("?cursor=").nth(1).unwrap().split('"').next().unwrap();
    let page = browse(&stage, &format!("{account}?cursor={cursor}"), "account-earlier", "500,1000");
    assert!(page.contains(&format!(">{}<", paid.transfer.nonce - 50)) && !page.contains(&latest));
    stage.core().prune();
    assert_shows(
        &browse(&stage, &account, "account-pruned", "1320,1000"),
        &[&latest, "lacks the blocks before"],
    );
}

#[test]
fn hostile_names_and_addresses_stay_text() {
    let (mut genesis, markup) = (fixture::genesis(7), "<img src=x onerror=alert(1)></a></bdi>");
    let names = [
        markup.into(),
        "\u{202e}gnitov\n\u{7}".into(),
        "W".repeat(10_000),
        format!("a{}", "\u{35b}".repeat(300)),
        String::new(),
        "مدقق".into(),
    ];
    genesis.validators.iter_mut().zip(names).for_each(|(entry, name)| entry.name = name);
    genesis.name = markup.repeat(99);
    let (stage, ..) = play_on(Stage::of(genesis, Limits::default()), 2, 12);
    let attack = "%3Cimg%20src=x%3E%E2%80%AE";
    let paths = [
        "".into(),
        "validators".into(),
        "validator/2".into(),
        "validator/0".into(),
        format!("block/{attack}?from={attack}"),
        format!("account/{attack}"),
        "transfer/..%2Fstatus".into(),
        "validator/length".into(),
    ];
    for (number, path) in paths.iter().enumerate() {
        let page = browse(&stage, path, &format!("hostile-{number}"), "1320,860");
        // A title attribute holds a name as it is, and is no markup.
        let outside_quotes: String = page.split('"').step_by(2).collect();
        assert!(page.contains("&lt;img") && !outside_quotes.contains("<img"), "{page}");
        assert!(
            !page.contains('\u{202e}')
                && !page.contains(&"W".repeat(49))
                && !page.contains(&"\u{35b}".repeat(3)),
            "{page}"
        );
    }
}

#[test]
fn the_pages_show_1200_validators_and_their_fork() {
    let (stage, _, up) = play(1_200, 60, 50);
    let page = browse(&stage, "", "page-1200", "1320,860");
    assert_eq!(cells(&page, ["voting", "silent"]), [1_140, 60]);
    assert!(!shows_alarm(&page));
    assert_eq!(cells(&browse(&stage, "block/49", "block-1200", "1320,900"), ["final", "absent"]), [800, 400]);
    assert_eq!(browse(&stage, "validators", "validators-1200", "1320,700").matches(">silent<").count(), 60);
    assert_shows(
        &browse(&stage, &format!("validator/{}", up[0]), "validator-1200", "1320,640"),
        &[">voting<", "of the last 64"],
    );

    stage.core().convict(0..800, 400..1_200);
    stage.core().enter(Phase::Halted);
    stage.core().take_attendance(1, |_| None);
    let page = browse(&stage, "", "page-fork", "1320,1120");
    assert!(shows_alarm(&page) && page.contains("400 of the 1,200 validators"), "{page}");
    assert_eq!(cells(&page, ["culprit"]), [400]);
    let page = browse(&stage, "block/49", "block-fork", "1320,600");
    assert!(shows_alarm(&page) && !page.contains(">final<"), "{page}");
}

#[test]
fn b1320_a_generated_client_returns_every_answer_whole() {
    let (stage, paid, _) = play(4, 0, 8);
    stage.handle.store().keep_statements(&stage.chain, SPAN_TRANSFERS).unwrap();
    stage.core().convict([1], [1]);
    let transfers = [paid, stage.payment(1, 0), stage.transfer(2, 0, |it| it.amount = u64::MAX / 2)];
    let [paid, payable, overdraft] = transfers.map(|it| serde_json::to_string(&it).unwrap());
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/generated/calls.py");
    run("python3", &[script, &stage.url, &paid, &payable, &overdraft], &[], 3_600).expect("the client hangs");
}

#[test]
fn schemathesis_finds_no_error_and_no_mismatch() {
    let (stage, paid, _) = play(4, 0, 8);
    stage.handle.store().keep_statements(&stage.chain, SPAN_TRANSFERS).unwrap();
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
    let seed = std::env::var("SCHEMATHESIS_SEED").unwrap_or_else(|_| rand::random::<u64>().to_string());
    let arguments = ["--config-file", &settings, "run", "--seed", &seed, &description];
    println!("{}", run("schemathesis", &arguments, &environment, 3_600).expect("schemathesis hangs"));
}
