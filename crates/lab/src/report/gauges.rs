//! The gauges of one stretch of a drill, over all validators or hosts, beside the busiest of them.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use tessel_protocol::Time;

use crate::gauges::{Histogram, Reading, Source};

/// A line of `gauges.csv`.
#[derive(Debug, Clone, Serialize)]
pub struct GaugeLine<'a> {
    phase: &'a str,
    gauge: &'a str,
    /// How many values a source added in a second, and their sum, on average.
    count_per_s: f64,
    sum_per_s: f64,
    p50: u32,
    p99: u32,
    max: u32,
    /// The number of the validator or host that had that value.
    max_at: u32,
    /// The one with the greatest sum in a second, and that sum.
    busiest: u32,
    busiest_sum_per_s: f64,
}

pub fn lines<'a>(phase: &'a str, readings: &'a [Reading], span: &Range<Time>) -> Vec<GaugeLine<'a>> {
    let mut seconds = BTreeMap::<Source, f64>::new();
    let mut gauges = BTreeMap::<&str, BTreeMap<Source, Histogram>>::new();
    for Reading { source, span: own, gauges: read } in readings {
        let length_ms = own.end.since(own.start);
        if span.contains(&(own.start + length_ms / 2)) {
            *seconds.entry(*source).or_default() += length_ms as f64 / 1e3;
            for (name, histogram) in read {
                gauges.entry(name).or_default().entry(*source).or_default().merge(histogram);
            }
        }
    }
    let line = |(gauge, sources): (_, BTreeMap<Source, Histogram>)| {
        let rates = sources.iter().map(|(source, own)| (source, own.total as f64 / seconds[source]));
        let (busiest, most) = rates.max_by(|a, b| a.1.total_cmp(&b.1))?;
        let is_alike = |it: &Source| std::mem::discriminant(it) == std::mem::discriminant(busiest);
        let all_seconds: f64 = seconds.iter().filter(|(it, _)| is_alike(it)).map(|(_, it)| it).sum();
        let mut all = Histogram::default();
        sources.values().for_each(|own| all.merge(own));
        Some(GaugeLine {
            phase,
            gauge,
            count_per_s: rounded(all.count() as f64 / all_seconds),
            sum_per_s: rounded(all.total as f64 / all_seconds),
            p50: all.percentile(50),
            p99: all.percentile(99),
            max: all.max,
            max_at: number(sources.iter().max_by_key(|(_, own)| own.max)?.0),
            busiest: number(busiest),
            busiest_sum_per_s: rounded(most),
        })
    };
    gauges.into_iter().filter_map(line).collect()
}

fn number(source: &Source) -> u32 {
    match *source {
        Source::Validator(validator) => validator.0.into(),
        Source::Host(host) => host,
    }
}

fn rounded(value: f64) -> f64 {
    (100.0 * value).round() / 100.0
}
