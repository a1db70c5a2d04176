//! From the readings to the worst cause of slowness, and what to do about it. Distance is no cause.

use tessel_client::{Readings, Slowness};

pub struct Cause {
    pub name: &'static str,
    /// How large it is, in the unit of `limit`.
    size: fn(&Readings) -> Option<u32>,
    limit: u32,
    /// Causes that make this one's reading grow too. If one of them is over its limit, this is not named.
    follows_from: &'static [&'static str],
    advice: fn(&Readings, u32) -> String,
}

const PROCESSOR: &[&str] = &["stolen", "throttled", "crowded"];

pub const CAUSES: [Cause; 9] = [
    Cause {
        name: "sync",
        size: |it| it.sync_ms,
        limit: 30,
        follows_from: &[],
        advice: |_, ms| {
            format!(
                "it takes {ms} ms to sync a vote; give its signing record a local SSD that nothing else keeps busy, and keep any remote signer near"
            )
        },
    },
    Cause {
        name: "store",
        size: |it| it.write_ms,
        limit: 100,
        follows_from: &["sync"],
        advice: |_, ms| {
            format!(
                "its disk takes {ms} ms for a write of blocks; give its folder `data` a local SSD that nothing else keeps busy"
            )
        },
    },
    Cause {
        name: "stolen",
        size: |it| it.stolen_percent,
        limit: 10,
        follows_from: &[],
        advice: |_, percent| {
            format!(
                "the hypervisor steals {percent}% of its processor time; move it to a machine with dedicated cores"
            )
        },
    },
    Cause {
        name: "throttled",
        size: |it| it.throttled_percent,
        limit: 10,
        follows_from: &[],
        advice: |_, percent| {
            format!(
                "a processor quota throttles it for {percent}% of the time; raise or remove the CPU limit of its container or unit"
            )
        },
    },
    Cause {
        name: "crowded",
        size: |it| it.waiting_percent,
        limit: 10,
        follows_from: &["stolen", "throttled"],
        advice: |_, percent| {
            format!(
                "it waits for a free processor core for {percent}% of the time; stop other programs on its cores, or give it more"
            )
        },
    },
    Cause {
        name: "overloaded",
        size: |it| it.busy_percent,
        limit: 90,
        follows_from: PROCESSOR,
        advice: |_, percent| {
            format!(
                "its main thread is busy for {percent}% of the time; give it a faster processor, or send its clients to a follower"
            )
        },
    },
    Cause {
        name: "clock",
        size: |it| it.clock_ahead_ms.map(|ms| ms.unsigned_abs().try_into().unwrap_or(u32::MAX)),
        limit: 250,
        follows_from: &[],
        advice: |it, _| {
            let ms = it.clock_ahead_ms.unwrap_or(0);
            let way = if ms > 0 { "ahead of" } else { "behind" };
            format!("its clock is {} ms {way} its peers'; keep it by NTP", ms.unsigned_abs())
        },
    },
    Cause {
        name: "loss",
        size: |it| it.loss_percent,
        limit: 5,
        follows_from: &["congestion"],
        advice: |_, percent| {
            format!(
                "its network loses {percent}% of the round trips to its peers; check its link, its firewall's limits and net.core.rmem_max"
            )
        },
    },
    Cause {
        name: "congestion",
        size: |it| it.jitter_ms,
        limit: 50,
        follows_from: PROCESSOR,
        advice: |_, ms| {
            format!(
                "its network link is congested, and round trips vary by {ms} ms; give it more bandwidth, or set `pace_mbit_s` below what it has"
            )
        },
    },
];

/// The cause that is furthest over its limit.
pub fn worst(readings: &Readings) -> Option<Slowness> {
    let size = |cause: &Cause| (cause.size)(readings).filter(|&size| size >= cause.limit);
    let over = Vec::from_iter(CAUSES.iter().filter_map(|cause| Some((cause, size(cause)?))));
    let roots =
        over.iter().filter(|(cause, _)| over.iter().all(|(it, _)| !cause.follows_from.contains(&it.name)));
    let &(cause, size) =
        roots.max_by_key(|&&(cause, size)| 100 * u64::from(size) / u64::from(cause.limit))?;
    Some(Slowness { cause: cause.name.into(), advice: (cause.advice)(readings, size) })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_worst_cause_is_named_and_not_what_follows_from_it_nor_distance() {
        for (readings, cause) in [
            (json!({"round_trip_ms": 900, "vote_ms": 400, "sync_ms": 8, "jitter_ms": 20}), None),
            (json!({"sync_ms": 40, "write_ms": 900}), Some("sync")),
            (json!({"write_ms": 150}), Some("store")),
            (json!({"sync_ms": 40, "stolen_percent": 30, "waiting_percent": 50}), Some("stolen")),
            (json!({"throttled_percent": 20, "waiting_percent": 60, "jitter_ms": 500}), Some("throttled")),
            (json!({"waiting_percent": 60, "sync_ms": 150}), Some("crowded")),
            (json!({"waiting_percent": 20, "sync_ms": 150}), Some("sync")),
            (json!({"busy_percent": 99}), Some("overloaded")),
            (json!({"clock_ahead_ms": i64::MIN, "loss_percent": 100}), Some("clock")),
            (json!({"loss_percent": 20}), Some("loss")),
            (json!({"loss_percent": 20, "jitter_ms": 60}), Some("congestion")),
        ] {
            let named = worst(&serde_json::from_value(readings.clone()).unwrap());
            assert_eq!(named.as_ref().map(|it| &it.cause[..]), cause, "{readings}");
        }
    }
}
