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

/// The readings of one stretch, added up.
pub struct Stretch<'a> {
    /// How long each source measured.
    seconds: BTreeMap<Source, f64>,
    gauges: BTreeMap<&'a str, BTreeMap<Source, Histogram>>,
}

impl<'a> Stretch<'a> {
    pub fn of(readings: &'a [Reading], span: &Range<Time>) -> Self {
        let mut stretch = Self { seconds: BTreeMap::new(), gauges: BTreeMap::new() };
        for Reading { source, span: own, gauges } in readings.iter().filter(|it| span.contains(&it.middle()))
        {
            *stretch.seconds.entry(*source).or_default() += own.end.since(own.start) as f64 / 1e3;
            for (name, histogram) in gauges {
                stretch.gauges.entry(name).or_default().entry(*source).or_default().merge(histogram);
            }
        }
        stretch
    }

    /// What follows `prefix` in the names that have it.
    pub fn members(&self, prefix: &str) -> impl Iterator<Item = &'a str> {
        self.gauges.keys().filter_map(move |name| name.strip_prefix(prefix))
    }

    /// The sum in a second, for every source of the kind that has this gauge.
    pub fn rates(&self, gauge: &str) -> impl Iterator<Item = (Source, f64)> {
        self.alike(gauge)
            .map(|(source, seconds, own)| (source, own.map_or(0, |it| it.total) as f64 / seconds))
    }

    pub fn all(&self, gauge: &str) -> Option<Histogram> {
        let mut all = Histogram::default();
        self.gauges.get(gauge)?.values().for_each(|own| all.merge(own));
        Some(all)
    }

    fn alike(&self, gauge: &str) -> impl Iterator<Item = (Source, f64, Option<&Histogram>)> {
        let sources = self.gauges.get(gauge);
        let kind = sources.and_then(|it| it.keys().next()).map(std::mem::discriminant);
        let alike = self.seconds.iter().filter(move |(it, _)| Some(std::mem::discriminant(*it)) == kind);
        alike.map(move |(source, &seconds)| (*source, seconds, sources.and_then(|it| it.get(source))))
    }

    pub fn lines(&self, phase: &'a str) -> impl Iterator<Item = GaugeLine<'a>> {
        self.gauges.iter().filter_map(move |(&gauge, sources)| {
            let (busiest, most) = self.rates(gauge).max_by(|a, b| a.1.total_cmp(&b.1))?;
            let (all, seconds) = (self.all(gauge)?, self.alike(gauge).map(|it| it.1).sum::<f64>());
            Some(GaugeLine {
                phase,
                gauge,
                count_per_s: rounded(all.count() as f64 / seconds),
                sum_per_s: rounded(all.total as f64 / seconds),
                p50: all.percentile(50),
                p99: all.percentile(99),
                max: all.max,
                max_at: sources.iter().max_by_key(|(_, own)| own.max)?.0.number(),
                busiest: busiest.number(),
                busiest_sum_per_s: rounded(most),
            })
        })
    }
}

fn rounded(value: f64) -> f64 {
    (100.0 * value).round() / 100.0
}
