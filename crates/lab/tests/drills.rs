//! Quick drills, through the `tessel-lab` program, on real processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tessel_lab::clock;
use tessel_node::devnet::{Devnet, Plan};
use tessel_node::{Hooks, Node};
use tessel_protocol::{Chain, Evidence};

/// Promise 5 counts slots, so drills take turns rather than slow each other down.
static MACHINE: Mutex<()> = Mutex::new(());

struct Drill {
    folder: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Drill {
    fn new(mut scenario: Value) -> Self {
        let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
        let folder = tempfile::tempdir().unwrap();
        (scenario["slot_ms"], scenario["wallets"]) = (json!(1000), json!(100));
        fs::write(folder.path().join("scenario.json"), scenario.to_string()).unwrap();
        Self { folder, _turn }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, verb: &str, out: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tessel-lab"));
        command.arg(verb).arg(self.folder.path()).arg("--out").arg(self.path(out));
        command
    }

    /// Runs a command that writes a report in `out`, and returns its exit code and that report.
    fn report(&self, command: &mut Command) -> (i32, Value) {
        let output = command.output().unwrap();
        println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
        let report = serde_json::from_slice(&fs::read(self.path("out/report.json")).unwrap()).unwrap();
        (output.status.code().unwrap(), report)
    }

    fn run(&self) -> Value {
        let (code, report) = self.report(self.command("drill", "out").args(["--seed", "1"]));
        assert_eq!((code, &report["violations"]), (0, &json!([])));
        assert_eq!(processes_in(self.folder.path()), 0);
        report
    }
}

/// The folders in `/proc` of the validator processes that name this folder.
fn validators_in(folder: &Path) -> Vec<PathBuf> {
    let is_ours = |line: String| line.contains("\0validator\0") && line.contains(folder.to_str().unwrap());
    let all = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    all.filter(|it| fs::read_to_string(it.join("cmdline")).is_ok_and(is_ours)).collect()
}

fn processes_in(folder: &Path) -> usize {
    validators_in(folder).len()
}

/// A row of `time.md`, with a cell for each phase.
fn cells<'a>(time: &'a str, label: &str) -> Vec<&'a str> {
    let row = time.lines().find_map(|line| line.strip_prefix(&format!("| {label} | "))?.strip_suffix(" |"));
    row.unwrap_or_else(|| panic!("{label} is not in {time}")).split(" | ").collect()
}

fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let deadline = clock::now() + 120_000;
    while !condition() {
        assert!(clock::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn every_kind_of_row_gets_its_right_answer() {
    let drill = Drill::new(json!({"validators": 4, "duration_s": 8,
        "faults": [{"at_s": 0.5, "do": "kill", "validators": [3]}]}));
    let rows = [
        ("0,0,1,5,0,0,ok", Some("finalized")),
        ("0,0,1,5,0,1,ok", None),
        ("10,1,2,5,1,1,ok", Some("finalized")),
        ("20,1,2,5,0,2,ok", Some("finalized")),
        ("30,2,3,2000000000,0,0,ok", Some("refused")),
        ("40,3,4,5,0,0,badsig", Some("refused")),
        ("50,,,-1,,1,garbage", Some("refused")),
        ("60,5,6,5,0,2,badsig", None),
        ("70,5,6,5,0,2,ok", Some("finalized")),
        ("80,6,500000,100,0,0,ok", Some("finalized")),
        ("90,7,8,5,9,1,ok", Some("expired")),
        ("100,8,9,18446744073709551615,0,1,ok", Some("refused")),
        ("110,9,9,0,0,2,ok", Some("finalized")),
        ("1500,10,11,5,0,3,ok", Some("finalized")),
        ("7000,500000,500001,50,0,1,ok", Some("finalized")),
        ("7000,0,2,7,0,2,ok", Some("refused")),
        ("7000,0,1,5,0,2,ok", None),
    ];
    let table: Vec<_> = rows.iter().map(|(row, _)| *row).collect();
    fs::write(
        drill.path("transfers.csv"),
        format!("at_ms,from,to,amount,nonce,node,kind\n{}\n", table.join("\n")),
    )
    .unwrap();
    let report = drill.run();

    let outcomes = fs::read_to_string(drill.path("out/outcomes.csv")).unwrap();
    let fields: Vec<Vec<_>> = outcomes.lines().map(|line| line.split(',').collect()).collect();
    assert_eq!(fields[0], ["row", "due_ms", "answered_ms", "outcome", "slot"]);
    let got: Vec<_> = fields[1..].iter().map(|line| (line[0].parse().unwrap(), line[3])).collect();
    let expected: Vec<_> =
        rows.iter().enumerate().filter_map(|(row, (_, fate))| Some((row, (*fate)?))).collect();
    assert_eq!(got, expected);
    let counts = json!({"submitted": 14, "finalized": 8, "refused": 5, "expired": 1, "unanswered": 0});
    assert_eq!((&report["transfers"], &report["wait_ms"]["count"]), (&counts, &json!(8)));
    let notes = report["notes"].as_array().unwrap();
    assert!(notes.iter().all(|note| note.as_str().unwrap().contains("was strained")), "{notes:?}");

    assert_eq!(report["breakdown"]["transfers"]["due_to_cut_ms"]["count"], 8);
    let gauges = fs::read_to_string(drill.path("out/gauges.csv")).unwrap();
    for gauge in
        ["step_us.JustifyVote", "queue_us.core", "job_us.spread", "sync_us.store", "from_due_ms.sent"]
    {
        assert!(gauges.contains(&format!(",{gauge},")), "{gauge} is not in {gauges}");
    }
}

#[test]
fn nothing_is_lost_through_every_kind_of_fault() {
    let drill = Drill::new(
        json!({"validators": 4, "duration_s": 42, "load": {"per_second": 20, "wallets": 100, "traffic": "scattered"},
        "faults": [
            {"at_s": 0.2, "do": "snapshot_disk", "validators": [0]},
            {"at_s": 1.2, "do": "pause", "validators": [1]},
            {"at_s": 3, "do": "resume", "validators": [1]},
            {"at_s": 3, "do": "clock_skew", "validators": [2], "ms": -100},
            {"at_s": 5.02, "do": "power_loss", "validators": [0, 1, 2, 3]},
            {"at_s": 6, "do": "restart", "validators": [0, 1, 2, 3]},
            {"at_s": 14, "do": "partition", "sides": [[0, 1], [2, 3]]},
            {"at_s": 17, "do": "heal"},
            {"at_s": 24, "do": "restore_disk", "validators": [0]},
            {"at_s": 31, "do": "wipe", "validators": [3]},
            {"at_s": 37, "do": "delay", "one_way_ms": 30, "jitter_ms": 10, "loss_percent": 2}]}),
    );
    let report = drill.run();
    assert_eq!(report["transfers"]["finalized"], 840);
    assert_eq!(report["recoveries_ms"].as_array().unwrap().len(), 2);
    // A leader may date its block back into a slot that had none, so the partition shows in the wait.
    assert!(report["wait_ms"]["max"].as_u64().unwrap() >= 2_900, "the faults must bite");
    assert!(report["notes"].to_string().contains("cannot drop unsynced writes"));
    assert!(fs::read_to_string(drill.path("out/traces/3.jsonl")).unwrap().contains("disk_replaced"));
}

#[test]
fn twins_fork_the_chain_and_are_convicted() {
    let drill = Drill::new(
        json!({"validators": 4, "duration_s": 20, "load": {"per_second": 5, "wallets": 100, "traffic": "scattered"},
        "byzantine": [{"validators": [2, 3], "behaviour": "twins"}],
        "faults": [
            {"at_s": 0.5, "do": "partition", "sides": [[0], [1]]},
            {"at_s": 18, "do": "kill", "validators": [0, 1, 2, 3]},
            {"at_s": 18.5, "do": "restart", "validators": [0, 1]},
            {"at_s": 20, "do": "heal"}]}),
    );
    let report = drill.run();
    assert_eq!((&report["forked"], &report["culprits"]), (&json!(true), &json!([2, 3])));
    assert!(drill.path("out/evidence/0.json").exists() && drill.path("out/evidence/1.json").exists());
}

/// The command lines of a drill's validators that are stopped.
fn stopped(validators: &[PathBuf]) -> Vec<String> {
    let is_stopped = |it: &&PathBuf| fs::read_to_string(it.join("stat")).unwrap().contains(") T ");
    validators.iter().filter(is_stopped).map(|it| fs::read_to_string(it.join("cmdline")).unwrap()).collect()
}

#[test]
fn a_slow_validator_is_stopped_and_continued_by_turns() {
    let drill = Drill::new(json!({"validators": 4, "duration_s": 600,
        "faults": [{"at_s": 0, "do": "slow", "validators": [2], "factor": 2}]}));
    let mut process = drill.command("drill", "out").stderr(Stdio::piped()).spawn().unwrap();
    let mut said = std::io::BufRead::lines(std::io::BufReader::new(process.stderr.take().unwrap()));
    assert!(said.any(|line| line.unwrap().ends_with("slow")));
    let validators = validators_in(drill.folder.path());
    for _ in 0..3 {
        let is_alone = || matches!(&stopped(&validators)[..], [it] if it.contains("site.json\x002\0"));
        wait_until("it alone is stopped", is_alone);
        wait_until("it runs", || stopped(&validators).is_empty());
    }
    process.kill().unwrap();
    process.wait().unwrap();
    wait_until("the validators are gone", || processes_in(drill.folder.path()) == 0);
}

fn slow_for_a_while(duration_s: u32) -> Drill {
    Drill::new(json!({"validators": 4, "duration_s": duration_s, "load": {"per_second": 20, "wallets": 100},
        "faults": [{"at_s": 0, "do": "slow", "validators": [2], "factor": 2},
            {"at_s": 6, "do": "slow", "validators": [2], "factor": 1}]}))
}

#[test]
fn a_drill_with_a_slow_validator_keeps_every_promise() {
    assert!(slow_for_a_while(12).command("drill", "out").status().unwrap().success());
}

#[test]
fn a_validator_that_is_no_longer_slow_is_never_stopped() {
    let drill = slow_for_a_while(600);
    let mut process = drill.command("drill", "out").stderr(Stdio::piped()).spawn().unwrap();
    let mut said = std::io::BufRead::lines(std::io::BufReader::new(process.stderr.take().unwrap()));
    (0..2).for_each(|_| assert!(said.any(|line| line.unwrap().ends_with("slow"))));
    let validators = validators_in(drill.folder.path());
    assert_eq!(validators.len(), 4);
    wait_until("it runs", || stopped(&validators).is_empty());
    for _ in 0..40 {
        std::thread::sleep(Duration::from_millis(7));
        assert!(stopped(&validators).is_empty());
    }
    process.kill().unwrap();
    process.wait().unwrap();
    wait_until("the validators are gone", || processes_in(drill.folder.path()) == 0);
}

#[test]
fn a_drill_that_is_killed_leaves_nothing_running() {
    let drill = Drill::new(json!({"validators": 4, "duration_s": 600,
        "faults": [{"at_s": 0, "do": "pause", "validators": [0]}]}));
    let mut process = drill.command("drill", "out").stderr(Stdio::piped()).spawn().unwrap();
    let said = std::io::BufRead::lines(std::io::BufReader::new(process.stderr.as_mut().unwrap()));
    assert!(said.map_while(Result::ok).any(|line| line.contains("transfers sent")));
    assert_eq!(processes_in(drill.folder.path()), 4);
    process.kill().unwrap();
    process.wait().unwrap();
    wait_until("the validators are gone", || processes_in(drill.folder.path()) == 0);
}

#[test]
fn hosts_need_no_controller_and_one_can_lose_power() {
    let drill = Drill::new(
        json!({"validators": 4, "duration_s": 14, "load": {"per_second": 20, "wallets": 100, "traffic": "scattered"},
        "faults": [
            {"at_s": 3, "do": "power_loss", "validators": [3], "outside": true},
            {"at_s": 6, "do": "restart", "validators": [3], "outside": true}]}),
    );
    let [.., a, b] = std::process::id().to_be_bytes();
    let hosts: Vec<_> = (1..=4).map(|host| format!("127.{host}.{a}.{b}")).collect();
    let start = clock::now().0 / 1000 + 10;
    let launch = |host: usize| -> Child {
        let mut command = drill.command("drill", &format!("hosts/{host}"));
        command.args([
            "--hosts",
            &hosts.join(","),
            "--host-index",
            &host.to_string(),
            "--start",
            &start.to_string(),
        ]);
        command.args(["--seed", "1", "--data"]).arg(drill.path(&format!("data/{host}"))).spawn().unwrap()
    };
    let mut processes: Vec<_> = (0..4).map(launch).collect();
    wait_until("the power cut is due", || clock::now().0 >= (start + 3) * 1000);
    processes[3].kill().unwrap();
    processes[3].wait().unwrap();
    processes[3] = launch(3);
    assert!(processes.iter_mut().all(|process| process.wait().unwrap().success()));

    let merge = || drill.report(drill.command("merge", "out").arg(drill.path("hosts")));
    let (code, report) = merge();
    assert_eq!((code, &report["transfers"]["finalized"]), (0, &json!(280)));
    assert_eq!(report["rejoin_ms"]["count"], 1);
    let time = fs::read_to_string(drill.path("out/time.md")).unwrap();
    assert!(time.contains("Hosts: 4.") && cells(&time, "1")[0].starts_with("Host "), "{time}");
    assert_eq!(cells(&time, "Offered a second"), ["20"]);
    assert_eq!(
        cells(&time, "**The wait**"),
        [format!("**{} / {}**", report["wait_ms"]["p50"], report["wait_ms"]["p99"])]
    );
    for row in
        ["Reported", "idle", "stolen", "**All threads run**", "Mbit/s sent", "Datagrams received a second"]
    {
        assert!(cells(&time, row)[0].starts_with(char::is_numeric), "{row} in {time}");
    }

    fs::remove_dir_all(drill.path("hosts/1")).unwrap();
    let (code, report) = merge();
    assert_eq!((code, &report["violations"]), (1, &json!([])));
    assert!(report["notes"].to_string().contains("hosts [1] left no record"));
    assert!(report["transfers"]["unanswered"].as_u64().unwrap() > 0);
}

#[test]
fn b280_a_drill_with_a_start_time_can_be_run_again_on_the_same_machine() {
    let drill =
        Drill::new(json!({"validators": 1, "duration_s": 1, "load": {"per_second": 5, "wallets": 100}}));
    let [.., a, b] = std::process::id().to_be_bytes();
    for out in ["first", "out"] {
        let (host, start) = (format!("127.5.{a}.{b}"), (clock::now().0 / 1000 + 8).to_string());
        let mut command = drill.command("drill", out);
        command.args(["--hosts", &host, "--host-index", "0", "--start", &start, "--seed", "2", "--data"]);
        assert!(command.arg(drill.path("data")).status().unwrap().success());
        fs::remove_dir_all(drill.path("data")).unwrap();
    }
    assert_eq!(fs::read_to_string(drill.path("out/outcomes.csv")).unwrap().matches("finalized").count(), 5);
}

#[test]
fn load_carries_on_from_the_nonces_that_it_finds() {
    let drill = Drill::new(json!({}));
    let plan = Plan {
        seed: 1,
        validators: 4,
        wallets: 100,
        start: clock::now(),
        slot_ms: 1000,
        parameters: tessel_protocol::fixture::PARAMETERS,
    };
    let configs = Devnet::derive(plan).unwrap().write_local(&drill.path("devnet")).unwrap();
    let urls: Vec<_> = configs.iter().map(|config| format!("http://{}", config.http)).collect();
    fs::write(drill.path("nodes.json"), json!(urls).to_string()).unwrap();
    let _nodes: Vec<_> =
        configs.into_iter().map(|config| Node::start(config, Hooks::default()).unwrap()).collect();
    for seed in ["1", "2"] {
        let mut load = Command::new(env!("CARGO_BIN_EXE_tessel-lab"));
        load.args([
            "load",
            "--traffic",
            "scattered",
            "--per-second",
            "50",
            "--duration-s",
            "2",
            "--json",
            "--seed",
            seed,
            "--nodes",
        ]);
        let output = load.arg(drill.path("nodes.json")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["transfers"]["finalized"], 100);
    }
}

#[test]
fn validators_join_rotate_and_are_ejected() {
    let report = Drill::new(json!({"name": "seats", "validators": 4, "standby": 1, "epoch_slots": 3, "duration_s": 24,
        "load": {"per_second": 50, "wallets": 100},
        "byzantine": [{"validators": [3], "behaviour": "double_vote", "from_s": 10}],
        "expect": {"members_at_end": [0, 1, 2, 4], "burned": [3]},
        "faults": [{"at_s": 0, "do": "claim", "validators": [3]}, {"at_s": 0, "do": "join", "validators": [4]},
            {"at_s": 0, "do": "rotate", "validators": [0]}]}))
    .run();
    assert_eq!(report["transfers"]["finalized"], report["transfers"]["submitted"]);
}

#[test]
fn evidence_of_a_fork_across_handovers_verifies_from_the_genesis() {
    let scenario = include_str!("../../../scenarios/seats/fork-across-a-handover/scenario.json");
    let drill = Drill::new(serde_json::from_str(scenario).unwrap());
    assert_eq!(drill.run()["culprits"], json!([0, 1, 6]));
    let read = |name| fs::read(drill.path(name)).unwrap();
    let mut evidence: Evidence = serde_json::from_slice(&read("out/evidence/2.json")).unwrap();
    let chain = Chain::new(serde_json::from_slice(&read("out/genesis.json")).unwrap()).unwrap();
    let chain = chain.following(&mut evidence.handovers).unwrap();
    assert!(evidence.verify(&chain).unwrap().count() == 3 && evidence.proves_fork(&chain));
}
