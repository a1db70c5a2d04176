//! The least that a transfer can wait on a network, were processors, disks and links free.

use crate::scenario::{Network, REGIONS};

/// A transfer can arrive at so many evenly spaced moments of a round.
const ARRIVALS: usize = 100;

type ByRegion<T> = [T; REGIONS.len()];

/// Each is a median and a 99th percentile in ms, with transfers entering evenly at the validators that vote.
#[derive(Debug, PartialEq)]
pub(super) struct Limits {
    /// It goes straight to everyone, and each of three votes from all to all.
    pub any_three_votes: [u64; 2],
    /// It goes to the best place for a hub, waits for a round of two votes to end, takes three, and is reported back.
    pub through_a_hub: [u64; 2],
}

impl Limits {
    /// `None` if the voters are no quorum.
    pub fn of(network: Network, voters: ByRegion<usize>, quorum: usize) -> Option<Self> {
        let regions = || (0..REGIONS.len()).filter(|&region| voters[region] > 0);
        let direct = |a, b| network.one_way_ms(a, b);
        // A detour is sometimes shorter.
        let way = |a, b| regions().map(|via| direct(a, via) + direct(via, b)).fold(direct(a, b), f64::min);
        let by_quorum = |ms: &dyn Fn(usize) -> f64| nth(regions().map(|it| (ms(it), voters[it])), quorum);
        by_quorum(&|_| 0.0)?;

        let vote = |cast: ByRegion<f64>| -> ByRegion<f64> {
            std::array::from_fn(|to| by_quorum(&|from| cast[from] + way(from, to)).unwrap_or(0.0))
        };
        let sent = |origin| std::array::from_fn(|to| way(origin, to));
        let any = regions().map(|origin| (vote(vote(vote(sent(origin))))[origin], voters[origin]));

        let through = |hub| {
            let trip = by_quorum(&|voter| 2.0 * way(hub, voter))?;
            let trips = (0..ARRIVALS).map(|arrival| 3.0 + 2.0 * arrival as f64 / ARRIVALS as f64);
            let waits =
                |origin| trips.clone().map(move |n| (2.0 * way(origin, hub) + n * trip, voters[origin]));
            percentiles(regions().flat_map(waits).collect())
        };
        Some(Self {
            any_three_votes: percentiles(any.collect())?,
            through_a_hub: regions().filter_map(through).min_by_key(|[_, p99]| *p99)?,
        })
    }
}

/// The value of this rank, from 1, among values that each occur so many times.
fn nth(values: impl Iterator<Item = (f64, usize)>, rank: usize) -> Option<f64> {
    let (mut values, mut seen) = (Vec::from_iter(values), 0);
    values.sort_by(|a, b| a.0.total_cmp(&b.0));
    values.into_iter().find_map(|(value, times)| {
        seen += times;
        (seen >= rank).then_some(value)
    })
}

fn percentiles(values: Vec<(f64, usize)>) -> Option<[u64; 2]> {
    let count: usize = values.iter().map(|&(_, times)| times).sum();
    let at =
        |percent: usize| Some(nth(values.iter().copied(), (count * percent).div_ceil(100))?.round() as u64);
    Some([at(50)?, at(99)?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_regions_give_what_can_be_counted_by_hand() {
        // Frankfurt and New York are 41 ms apart, and a quorum needs both.
        let limits = Limits::of(Network::World, [1, 0, 1, 0, 0, 0, 0, 0], 2).unwrap();
        // Four crossings. Through a hub, three to five round trips of 82 ms, and 4 or 82 to reach it and return.
        assert_eq!(limits, Limits { any_three_votes: [164, 164], through_a_hub: [370, 487] });
        assert_eq!(Limits::of(Network::World, [1, 0, 1, 0, 0, 0, 0, 0], 3), None);
    }

    #[test]
    fn the_world_has_the_limits_of_journal_400() {
        let is_near =
            |ours: [u64; 2], given: [u64; 2]| ours.iter().zip(given).all(|(a, b)| a.abs_diff(b) <= 5);
        let mut voters = REGIONS.map(|(_, percent)| 12 * percent);
        let all = Limits::of(Network::World, voters, 800).unwrap();
        assert!(
            is_near(all.any_three_votes, [290, 390]) && is_near(all.through_a_hub, [410, 620]),
            "{all:?}"
        );
        voters[0] = 0;
        assert!(is_near(Limits::of(Network::World, voters, 800).unwrap().through_a_hub, [810, 1_040]));
    }
}
