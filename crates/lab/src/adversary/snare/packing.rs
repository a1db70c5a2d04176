//! The colluders' lanes, if they do more there than swallow parcels.

use tessel_replica::Output;

use super::tactics;
use crate::adversary::lanes::SplitBatches;
use crate::adversary::{Hand, Tactic};

#[derive(Default)]
pub struct Pack(Option<SplitBatches>);

impl Tactic for Pack {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        match tactics(hand, hand.round()).batches {
            Some(show) => self.0.get_or_insert_with(|| SplitBatches::new(show)).alter(hand, output),
            None => Some(output),
        }
    }
}
