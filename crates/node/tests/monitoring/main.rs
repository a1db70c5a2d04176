//! `deploy/alerts.yml` and `deploy/dashboard.json` in a real Prometheus, which scrapes real nodes.
//!
//! Several devnets run at once, each with one thing wrong. At every node exactly the listed alerts must fire.

mod net;
mod prometheus;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde_json::Value;
use tessel_client::{Outcome, RoundSummary};
use tessel_protocol::{Height, ValidatorId};
use tokio::time::sleep;

use net::Net;
use prometheus::{Prometheus, RULES};

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
/// The slowest rule waits ten minutes.
const WATCHED: Duration = Duration::from_secs(12 * 60);

/// A devnet, some of its nodes, and their alerts.
const EXPECTED: [(&str, &[u16], &[&str]); 18] = [
    ("healthy", &[0, 1, 2, 3, 4], &[]),
    ("stalled", &[0, 1], &["FewCopies", "NotFinalizing", "ValidatorsMissing"]),
    ("stalled", &[2, 3], &["Down"]),
    ("muted", &[0, 1, 2], &["SkippedRounds", "ValidatorsMissing"]),
    ("muted", &[3], &["SkippedRounds", "Unheard"]),
    ("alone", &[0], &["IncompatiblePeers", "NotCatchingUp", "NotVoting", "ValidatorsMissing"]),
    ("alone", &[1, 2], &["Down"]),
    ("slow", &[0, 1, 2, 3], &["SlowFinality"]),
    ("offender", &[0, 1, 2, 3], &["NewOffender"]),
    ("forked", &[0], &["Fork", "NewOffender"]),
    ("ailing", &[0], &["ApiFailing", "ApiOverloaded"]),
    ("filling", &[0], &["DiskFilling"]),
    ("lacking", &[0], &["HistoryLacking"]),
    ("unfit", &[0], &["HistoryCutShort"]),
    ("sync", &[0], &["SlowDisk"]),
    ("stolen", &[0], &["SlowProcessor"]),
    ("clock", &[0], &["WrongClock"]),
    ("loss", &[0], &["BadLink"]),
];

#[test]
fn each_alert_fires_where_it_should_and_nowhere_else_and_each_panel_has_data() {
    let speed = std::env::var("TESSEL_SPEED").map_or(4, |speed| speed.parse().unwrap());
    let (folder, slot) = (tempfile::tempdir().unwrap(), Duration::from_secs(4) / speed);
    let folder = folder.path();
    // Each starts before the next is founded, which might otherwise be given the same free ports.
    let launch = |name, validators, prepare: &dyn Fn(Net) -> Net| {
        let mut net = prepare(Net::found(folder, name, validators, slot));
        net.start(0..if name == "alone" { 1 } else { net.configs.len() });
        net
    };
    let mut nets = [
        launch("healthy", 4, &|net| net.with_follower(folder).with_short_eras()),
        launch("stalled", 4, &Net::with_short_eras),
        launch("muted", 4, &|net| net),
        launch("offender", 4, &|net| net),
        launch("forked", 1, &|net| net),
        launch("ailing", 1, &|mut net| {
            net.configs[0].api.waiting_per_client = Some(1);
            net
        }),
        launch("slow", 4, &|mut net| {
            net.delay = slot * 9 / 20;
            net
        }),
        launch("alone", 3, &|net| net),
    ];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // A forecast takes an hour, a lost era a day, and slowness another machine. So these are a healthy node's metrics, with one figure changed.
    let altered = [
        ("filling-0", "tessel_disk_days_left{", 13),
        ("lacking-0", "tessel_lacking_blocks ", 5),
        ("unfit-0", "tessel_unfit_blocks ", 5),
        ("sync-0", r#"tessel_slow{cause="sync"}"#, 1),
        ("stolen-0", r#"tessel_slow{cause="stolen"}"#, 1),
        ("clock-0", r#"tessel_slow{cause="clock"}"#, 1),
        ("loss-0", r#"tessel_slow{cause="loss"}"#, 1),
    ]
    .map(|(name, series, value)| (name.into(), runtime.block_on(nets[0].altered(series, value))));
    let targets = Vec::from_iter(nets.iter().flat_map(Net::targets).chain(altered));
    let prometheus = Prometheus::start(folder, speed, &targets);
    runtime.block_on(async {
        misbehave(&mut nets, slot, WATCHED / speed).await;
        let failures = check_alerts(&prometheus).await + check_dashboard(&prometheus, slot).await;
        assert_eq!(failures, 0, "the lines marked FAILED say where");
    });
}

async fn misbehave(
    [healthy, stalled, muted, offender, forked, ailing, slow, alone]: &mut [Net; 8],
    slot: Duration,
    time: Duration,
) {
    // Prometheus must first see all of them well.
    sleep(15 * slot).await;
    let rounds: Vec<RoundSummary> = slow.client().endpoint().get("/v1/rounds").await.unwrap();
    let times = Vec::from_iter(rounds.iter().filter_map(|round| round.finalized_ms));
    let late = times.iter().filter(|&&ms| ms > slot.as_millis() as i64).count();
    assert!(2 * late > times.len(), "the slow chain is not slow: its blocks took {times:?} ms");
    let end = Instant::now() + time;
    [2, 3].into_iter().for_each(|number| stalled.stop(number));
    muted.mute(3);
    alone.play_later_release(ValidatorId(2));
    offender.client().hand_in(&offender.double_vote(ValidatorId(1))).await.unwrap();
    assert!(forked.client().hand_in(&forked.double_vote(ValidatorId(0))).await.unwrap().halted);
    // A single failure must be enough.
    ailing.damage(Height(1));
    sleep(3 * slot).await;
    let error = ailing.client().block(Height(1)).await.unwrap_err();
    assert!(error.to_string().contains("the node failed"), "{error}");
    // A restart is no cause for alarm.
    healthy.stop(3);
    healthy.start([3]);

    let (payer, crowd, crowded) =
        (healthy.client(), Vec::from_iter((1..40).map(|it| ailing.payment(it))), ailing.client());
    for nonce in (0..).take_while(|_| Instant::now() < end) {
        let paid = payer.submit(&healthy.payment(nonce), 10 * slot).await.unwrap();
        assert!(matches!(paid, Outcome::Finalized { .. }), "{paid:?}");
        crowded.submit_batch(&crowd, Duration::ZERO).await.unwrap();
        sleep(slot / 2).await;
    }
}

/// Prints a line, and counts a failure.
fn verdict(passed: bool, line: String) -> usize {
    println!("{} {line}", if passed { "ok    " } else { "FAILED" });
    (!passed).into()
}

async fn check_alerts(prometheus: &Prometheus) -> usize {
    let mut fired = BTreeMap::<_, BTreeSet<_>>::new();
    for (labels, _) in prometheus.query(r#"max_over_time(ALERTS{alertstate="firing"}[1h])"#).await {
        let [node, alert] = ["instance", "alertname"].map(|label| labels[label].as_str().unwrap());
        fired.entry(node.to_owned()).or_default().insert(alert.trim_start_matches("Tessel").to_owned());
    }
    let mut failures = 0;
    for (net, numbers, alerts) in EXPECTED {
        for node in numbers.iter().map(|number| format!("{net}-{number}")) {
            let fired = fired.remove(&node).unwrap_or_default();
            failures += verdict(fired.iter().eq(alerts), format!("{node:<11} fired {fired:?}"));
        }
    }
    failures += verdict(fired.is_empty(), format!("others      fired {fired:?}"));
    let rules = RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: Tessel"));
    let untried: Vec<_> = rules.filter(|rule| !EXPECTED.iter().any(|it| it.2.contains(rule))).collect();
    failures += verdict(untried.is_empty(), format!("rules that nothing here sets off: {untried:?}"));
    // A template that fails to expand leaves its error in the text.
    let alerts = prometheus.get("alerts", &[]).await["alerts"].take();
    let is_filled = |alert: &Value| {
        let summary = alert["annotations"]["summary"].as_str().unwrap();
        summary.contains(alert["labels"]["instance"].as_str().unwrap()) && !summary.contains(['<', '{'])
    };
    failures + verdict(alerts.as_array().unwrap().iter().all(is_filled), "each summary names its node".into())
}

async fn check_dashboard(prometheus: &Prometheus, slot: Duration) -> usize {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let values = async |target: &Value, node| {
        let window = format!("{}ms", 15 * slot.as_millis());
        let query =
            target["expr"].as_str().unwrap().replace("$instance", node).replace("$__rate_interval", &window);
        let legend = target["legendFormat"].as_str().unwrap();
        let series = prometheus.query(&query).await;
        for label in legend.split("{{").skip(1).filter_map(|rest| rest.split("}}").next()) {
            assert!(series.iter().all(|it| it.0[label].is_string()), "{query} has no label {label}");
        }
        Vec::from_iter(series.into_iter().map(|(_, value)| value))
    };
    let mut failures = 0;
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let shown = values(target, "healthy-0").await;
            let has_data = !shown.is_empty() && shown.iter().all(|value| value.is_finite());
            failures += verdict(has_data, format!("{} {}: {shown:.2?}", panel["title"], target["refId"]));
        }
        if panel["title"] == "Validators to spare" {
            for (node, spare) in
                [("healthy-0", &[1.0][..]), ("muted-0", &[0.0]), ("stalled-0", &[-1.0]), ("healthy-4", &[])]
            {
                let shown = values(&panel["targets"][0], node).await;
                failures += verdict(shown == spare, format!("{} at {node}: {shown:?}", panel["title"]));
            }
        }
    }
    failures
}
