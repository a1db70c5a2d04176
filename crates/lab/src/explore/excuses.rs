//! How often `explore` may excuse a late recovery. Each excuse is sound for one seed, but a change that makes the chain
//! need them more often is a regression. `journal/433-bounding-the-excuses.md` has the rates that these rest on.

use serde::Serialize;

use super::Findings;

/// The highest rates that are usual, in percent. Being held up counts among the scenarios with Byzantine validators.
const HELD_UP_PERCENT: f64 = 0.5;
const SLOWED_PERCENT: f64 = 0.2;
const UNWITNESSED_PERCENT: f64 = 10.0;
/// With `--blackouts`, every scenario has a wide reboot.
const BLACKOUT_UNWITNESSED_PERCENT: f64 = 35.0;
/// A count may be so many standard deviations above its rate.
const DEVIATIONS: f64 = 3.0;

#[derive(Debug, Serialize)]
pub struct Excuse {
    pub what: &'static str,
    pub count: usize,
    pub most: usize,
}

impl Excuse {
    pub fn all(findings: &Findings, are_blackouts: bool) -> [Self; 3] {
        let excuse = |what, seeds: &[u64], among: u64, percent: f64| {
            let mean = among as f64 * percent / 100.0;
            Self { what, count: seeds.len(), most: (mean + DEVIATIONS * mean.sqrt()).ceil() as usize }
        };
        let Findings { scenarios, with_byzantine, held_up, slowed, unwitnessed, .. } = findings;
        let waits = if are_blackouts { BLACKOUT_UNWITNESSED_PERCENT } else { UNWITNESSED_PERCENT };
        [
            excuse("held up by Byzantine validators", held_up, *with_byzantine, HELD_UP_PERCENT),
            excuse("slowed by shrunk limits", slowed, *scenarios, SLOWED_PERCENT),
            excuse("waiting for witnesses", unwitnessed, *scenarios, waits),
        ]
    }

    pub fn is_within_bounds(&self) -> bool {
        self.count <= self.most
    }
}

impl std::fmt::Display for Excuse {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self { what, count, most }, verdict) =
            (self, if self.is_within_bounds() { "" } else { "TOO MANY: " });
        write!(f, "{verdict}{count} were excused as {what}, and {most} may be.")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_rates_pass_and_each_excuse_fails_a_run_that_needs_it_too_often() {
        let within = |[held_up, slowed, unwitnessed]: [usize; 3]| {
            let [held_up, slowed, unwitnessed] = [held_up, slowed, unwitnessed].map(|count| vec![0; count]);
            let findings = Findings {
                scenarios: 2_000,
                with_byzantine: 1_200,
                held_up,
                slowed,
                unwitnessed,
                ..Findings::default()
            };
            Excuse::all(&findings, false).map(|excuse| excuse.is_within_bounds())
        };
        assert_eq!(within([14, 10, 243]), [true; 3]);
        assert_eq!(within([15, 1, 140]), [false, true, true]);
        assert_eq!(within([3, 11, 140]), [true, false, true]);
        assert_eq!(within([3, 1, 244]), [true, true, false]);
    }
}
