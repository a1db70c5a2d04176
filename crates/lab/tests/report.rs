//! What a report makes of a record.

use serde_json::json;
use tessel_lab::record::{Entry, Fact, Sample};
use tessel_lab::report::Report;
use tessel_lab::sim::{self, Funds};
use tessel_protocol::ValidatorId;

#[test]
fn the_peak_of_memory_includes_the_drain() {
    let scenario = json!({"validators": 4, "duration_s": 8, "load": {"per_second": 2, "wallets": 100},
        "phases": [{"name": "first", "at_s": 0}, {"name": "last", "at_s": 4}]});
    let (scenario, funds) = (serde_json::from_value(scenario).unwrap(), Funds::new(100).unwrap());
    let mut run = sim::run(&scenario, 1, &funds, None).unwrap();
    let fact = Fact::Sampled(Sample { span_ms: 4_000, rss_mb: 300, ..Sample::default() });
    run.record.entries.push(Entry { at: run.record.start + 20_000, validator: ValidatorId(0), fact });
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    let peaks = [&report.whole, &report.phases[0].figures, &report.phases[1].figures];
    assert_eq!(peaks.map(|figures| figures.validator.rss_mb_max), [300, 0, 300]);
}

#[test]
fn the_legs_of_a_lone_transfer_add_up_to_its_wait() {
    let scenario = json!({"validators": 4, "duration_s": 4, "network": "world",
        "load": {"per_second": 0.25, "wallets": 100}});
    let (scenario, funds) = (serde_json::from_value(scenario).unwrap(), Funds::new(100).unwrap());
    let run = sim::run(&scenario, 1, &funds, None).unwrap();
    let figures = Report::new(&run.scenario, &run.chain, &run.record, &run.check()).whole;
    let legs = figures.breakdown.unwrap().transfers;
    let parts = [legs.due_to_cut_ms, legs.cut_to_reported_ms, legs.reported_to_verified_ms];
    assert!(parts.iter().all(|part| part.count == 1) && legs.cut_to_reported_ms.max > 0);
    assert_eq!(parts.iter().map(|part| part.max).sum::<u64>(), figures.wait_ms.max);
}
