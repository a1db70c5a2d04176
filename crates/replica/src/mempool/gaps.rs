//! The leader's end of mending a stream of transfers: it asks for the [numbers](super::serials) that a peer has skipped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use tessel_protocol::{Time, ValidatorId};

use crate::context::Context;
use crate::message::Request;

/// A longer gap means that one of the two has restarted.
const LONGEST_GAP: u32 = 1_024;
/// How long after it shows a gap is asked for. A link may only have reordered it. The second request does not wait for
/// a round trip, since the block would be cut by then.
const ASKING_MS: [u64; 2] = [15, 50];
/// A number that comes again any later is a restarted peer's, and no copy.
const COPIES_MS: u128 = 1_000;

#[derive(Default)]
struct Stream {
    next: u32,
    advanced: Time,
    missing: BTreeSet<u32>,
}

#[derive(Default)]
pub(super) struct Gaps {
    streams: BTreeMap<ValidatorId, Stream>,
    /// For each of [`ASKING_MS`], the gaps that are younger, each with when it showed.
    unasked: [VecDeque<(Time, ValidatorId, Range<u32>)>; ASKING_MS.len()],
}

impl Gaps {
    /// Says whether the datagram is new. Only one that `is_kept` by the peer shows a gap that is worth asking for.
    pub fn on_datagram(&mut self, now: Time, peer: ValidatorId, serial: u32, is_kept: bool) -> bool {
        let Stream { next, advanced, missing } = self.streams.entry(peer).or_default();
        let is_passed = serial > 0 && (next.saturating_sub(LONGEST_GAP)..*next).contains(&serial);
        if missing.remove(&serial) {
            return true;
        } else if is_passed && now.distance_to(*advanced).as_millis() < COPIES_MS {
            return false;
        } else if serial.checked_sub(*next).is_none_or(|skipped| skipped > LONGEST_GAP) {
            missing.clear();
        } else if serial > *next {
            *missing = missing.split_off(&serial.saturating_sub(LONGEST_GAP));
            missing.extend(*next..serial);
            let gap = is_kept.then_some((now, peer, *next..serial));
            self.unasked.iter_mut().for_each(|unasked| unasked.extend(gap.clone()));
        }
        (*next, *advanced) = (serial.wrapping_add(1), now);
        true
    }

    pub fn deadline(&self) -> Option<Time> {
        self.unasked.iter().zip(ASKING_MS).filter_map(|(unasked, ms)| Some(unasked.front()?.0 + ms)).min()
    }

    /// One request covers what is left of a gap, so a datagram earns its peer two at most.
    pub fn ask(&mut self, cx: &mut Context) {
        let now = cx.now;
        for (unasked, ms) in self.unasked.iter_mut().zip(ASKING_MS) {
            while let Some((_, peer, gap)) =
                unasked.pop_front_if(|(shown, ..)| !(*shown..*shown + ms).contains(&now))
            {
                let mut left = self.streams[&peer].missing.range(gap);
                if let Some(&first) = left.next() {
                    let count = left.next_back().map_or(1, |last| last - first + 1);
                    cx.ask(peer, Request::Transfers { first, count });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::interface::Recipients;
    use crate::message::Message;
    use crate::testing::Bench;

    const PEER: ValidatorId = ValidatorId(1);

    /// These come at so many milliseconds. Returns those that were new, and the requests that were then due.
    fn come(gaps: &mut Gaps, ms: u64, serials: &[u32]) -> (Vec<u32>, Vec<(u32, u32)>) {
        let mut bench = Bench::new();
        bench.at(0, ms);
        let new =
            serials.iter().copied().filter(|&it| gaps.on_datagram(bench.cx.now, PEER, it, true)).collect();
        gaps.ask(&mut bench.cx);
        let effects = bench.effects();
        let asked = effects.sent().into_iter().map(|sent| match sent {
            (&Recipients::One(PEER), &Message::Ask(Request::Transfers { first, count })) => (first, count),
            _ => panic!("{sent:?}"),
        });
        (new, asked.collect())
    }

    #[test]
    fn what_stays_missing_is_asked_for_twice_and_a_copy_is_dropped() {
        let gaps = &mut Gaps::default();
        assert_eq!(come(gaps, 0, &[1, 3, 2, 7, 3]), (vec![1, 3, 2, 7], vec![]));
        assert_eq!(come(gaps, 15, &[]).1, [(0, 1), (4, 3)]);
        assert_eq!(come(gaps, 50, &[0, 4, 4, 8]), (vec![0, 4, 8], vec![(5, 2)]));
        assert_eq!(gaps.deadline(), None);
    }

    #[test]
    fn a_restart_is_taken_neither_for_a_gap_nor_for_copies() {
        for (ms, serials) in [(1, [0, 1]), (1_000, [1, 2]), (1, [9_000, 9_001])] {
            let gaps = &mut Gaps::default();
            come(gaps, 0, &[0, 1, 2, 3]);
            assert_eq!((come(gaps, ms, &serials).0, gaps.deadline()), (serials.into(), None));
        }
    }
}
