//! Where validators are, and how far apart.

use serde::{Deserialize, Serialize};
use tessel_protocol::ValidatorId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Network {
    Lan,
    World,
}

/// The machines that the simulator stands for. A drill has the ones that it runs on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hosts {
    /// One for each validator, which executes on one core without AVX-512.
    Modest,
    /// Five validators on four virtual cores, behind tunnels. It comes near the waits of a drill on such hosts. It is
    /// not the default, since no operator would run a chain so. Use it to predict such a drill (journal/129).
    Shared,
}

impl Hosts {
    pub(super) fn is_modest(&self) -> bool {
        *self == Self::Modest
    }
}

/// The regions of `world`, each with its percentage of the validators.
pub const REGIONS: [(&str, usize); 8] = [
    ("Frankfurt", 25),
    ("London", 15),
    ("New York", 20),
    ("Los Angeles", 10),
    ("São Paulo", 5),
    ("Singapore", 10),
    ("Tokyo", 10),
    ("Sydney", 5),
];

/// WonderNetwork's pings, from each region to itself and to those after it.
const ROUND_TRIPS_MS: [&[u16]; 8] = [
    &[4, 13, 82, 148, 192, 150, 222, 274],
    &[4, 71, 130, 178, 169, 217, 278],
    &[4, 68, 127, 231, 176, 199],
    &[4, 165, 178, 115, 138],
    &[4, 374, 280, 305],
    &[4, 75, 92],
    &[4, 113],
    &[4],
];

impl Network {
    /// A validator's place in [`REGIONS`]. Each stands for the middle of its share of the whole, so
    /// that a small chain is spread as widely as a large one.
    pub fn region(validator: ValidatorId, validators: usize) -> usize {
        let mut percent = 0;
        let reaches = |&(_, share): &(&str, usize)| {
            percent += share;
            (2 * validator.index() + 1) * 100 < 2 * validators * percent
        };
        REGIONS.iter().position(reaches).unwrap_or(REGIONS.len() - 1)
    }

    /// The delay between two regions.
    pub fn one_way_ms(self, a: usize, b: usize) -> f64 {
        match self {
            Self::Lan => 0.0,
            Self::World => f64::from(ROUND_TRIPS_MS[a.min(b)][a.abs_diff(b)]) / 2.0,
        }
    }
}
