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
