//! A host's record laid out so that it compresses well: field by field, as differences, with like bytes together.
//! `journal/431-records-that-come-home.md` says what each part takes.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Time, ValidatorId, encode};

use crate::gauges::{Histogram, Reading, Source};
use crate::record::{Answer, Entry, Fact, Reply, Resent};

/// Numbers as rows of bytes, the lowest bytes first, and as many rows as the greatest needs.
#[derive(BorshSerialize, BorshDeserialize)]
struct Column(Vec<Vec<u8>>);

impl Column {
    fn new(values: impl Iterator<Item = u64>) -> Self {
        let values: Vec<_> = values.collect();
        let width = values.iter().max().map_or(0, |most| most.max(&1).ilog2() as usize / 8 + 1);
        Self((0..width).map(|byte| values.iter().map(|value| value.to_le_bytes()[byte]).collect()).collect())
    }

    fn values(&self) -> impl Iterator<Item = u64> {
        let count = self.0.iter().map(Vec::len).min().unwrap_or(0);
        (0..count).map(|i| self.0.iter().rfold(0, |value, row| value << 8 | u64::from(row[i])))
    }

    /// Stores each value's distance from the last, with the sign in the lowest bit.
    fn of_steps(values: impl Iterator<Item = u64>) -> Self {
        let steps = values
            .scan(0, |last, value: u64| Some(value.wrapping_sub(std::mem::replace(last, value)) as i64));
        Self::new(steps.map(|step| ((step << 1) ^ (step >> 63)) as u64))
    }

    fn sums(&self) -> impl Iterator<Item = u64> {
        self.values().scan(0u64, |sum, step| {
            *sum = sum.wrapping_add((step >> 1) ^ (step & 1).wrapping_neg());
            Some(*sum)
        })
    }
}

/// Values that repeat, each written once.
#[derive(BorshSerialize, BorshDeserialize)]
struct Repeats<T> {
    distinct: Vec<T>,
    places: Column,
}

impl<T: BorshSerialize + Clone> Repeats<T> {
    /// They are numbered in the order of `rank`, so values that follow each other should be near in that.
    fn new<R: Ord>(values: impl Iterator<Item = T>, rank: impl Fn(&T) -> R) -> Self {
        let (mut distinct, mut known) = (Vec::new(), HashMap::new());
        let first_place = |value: T| {
            *known.entry(encode(&value)).or_insert_with(|| {
                distinct.push((distinct.len(), value));
                distinct.len() - 1
            })
        };
        let first_places = Vec::from_iter(values.map(first_place));
        distinct.sort_by_key(|(_, value)| rank(value));
        let mut places = vec![0; distinct.len()];
        (0..).zip(&distinct).for_each(|(place, &(first, _))| places[first] = place);
        Self {
            places: Column::of_steps(first_places.into_iter().map(|first| places[first])),
            distinct: distinct.into_iter().map(|(_, value)| value).collect(),
        }
    }

    fn values(&self) -> impl Iterator<Item = Option<T>> {
        self.places.sums().map(|place| self.distinct.get(place as usize).cloned())
    }
}

/// Validator by validator, since each goes through much the same facts in the same order.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Entries {
    times: Column,
    validators: Column,
    facts: Repeats<Fact>,
}

impl From<Vec<Entry>> for Entries {
    fn from(mut entries: Vec<Entry>) -> Self {
        entries.sort_by_key(|entry| entry.validator);
        let round = |fact: &Fact| match fact {
            Fact::Reached(round, _) | Fact::VotedToSkip(round) => Some(*round),
            Fact::Voted(vote) => Some(vote.target().round),
            Fact::Finalized(block) => Some(block.checkpoint.round),
            _ => None,
        };
        Self {
            times: Column::of_steps(entries.iter().map(|entry| entry.at.0)),
            validators: Column::of_steps(entries.iter().map(|entry| entry.validator.0.into())),
            facts: Repeats::new(entries.into_iter().map(|entry| entry.fact), round),
        }
    }
}

impl Entries {
    /// In order of time.
    pub fn unpack(&self) -> Option<Vec<Entry>> {
        let entry = |((at, validator), fact): ((u64, u64), Option<Fact>)| {
            Some(Entry { at: Time(at), validator: ValidatorId(validator.try_into().ok()?), fact: fact? })
        };
        let entries = self.times.sums().zip(self.validators.sums()).zip(self.facts.values());
        let mut entries: Vec<_> = entries.map(entry).collect::<Option<_>>()?;
        entries.sort_by_key(|entry| entry.at);
        Some(entries)
    }
}

/// The rows that a host's clients send, each with its node. A record names a row by its place here, and a node only
/// if it is another, since whoever reads the record can work this list out too.
pub(super) type Calls = [(u32, ValidatorId)];

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Answers {
    calls: Column,
    times: Column,
    nodes: Column,
    /// With each receipt's index taken out, so that a block's receipts are all alike.
    replies: Repeats<Reply>,
    indexes: Column,
    resent_calls: Column,
    /// Twice the times, and one more if any was withheld.
    resent: Column,
}

impl Answers {
    /// `None` if a row is not among the calls.
    pub fn pack(answers: &[Answer], resent: &[Resent], calls: &Calls) -> Option<Self> {
        let places: HashMap<u32, usize> = calls.iter().map(|&(row, _)| row).zip(0..).collect();
        let mut answers: Vec<_> =
            answers.iter().map(|it| Some((*places.get(&it.row)?, it))).collect::<Option<_>>()?;
        let mut resent: Vec<_> =
            resent.iter().map(|it| Some((*places.get(&it.row)?, it))).collect::<Option<_>>()?;
        // Receipts first, so that nothing comes between two of one block.
        answers.sort_by_key(|&(place, answer)| (!matches!(answer.reply, Reply::Receipt { .. }), place));
        resent.sort_by_key(|&(place, _)| place);
        let split = |&(_, answer): &(usize, &Answer)| match answer.reply {
            Reply::Receipt { block, index } => (Reply::Receipt { block, index: 0 }, index),
            reply => (reply, 0),
        };
        let round =
            |reply: &Reply| if let Reply::Receipt { block, .. } = reply { Some(block.round) } else { None };
        Some(Self {
            calls: Column::of_steps(answers.iter().map(|&(place, _)| place as u64)),
            times: Column::of_steps(answers.iter().map(|(_, answer)| answer.at.0)),
            nodes: Column::new(answers.iter().map(|&(place, it)| (it.node.0 ^ calls[place].1.0).into())),
            replies: Repeats::new(answers.iter().map(|it| split(it).0), round),
            indexes: Column::of_steps(answers.iter().map(|it| split(it).1.into())),
            resent_calls: Column::of_steps(resent.iter().map(|&(place, _)| place as u64)),
            resent: Column::new(
                resent.iter().map(|(_, it)| 2 * u64::from(it.times) + u64::from(it.withheld)),
            ),
        })
    }

    /// In no order.
    pub fn unpack(&self, calls: &Calls) -> Option<(Vec<Answer>, Vec<Resent>)> {
        let (mut times, mut nodes) = (self.times.sums(), self.nodes.values());
        let mut replies = self.replies.values().zip(self.indexes.sums());
        let answer = |place: u64| {
            let reply = match replies.next()? {
                (Some(Reply::Receipt { block, .. }), index) => {
                    Reply::Receipt { block, index: index.try_into().ok()? }
                }
                (reply, _) => reply?,
            };
            let &(row, first) = calls.get(place as usize)?;
            let node = ValidatorId(first.0 ^ u16::try_from(nodes.next()?).ok()?);
            Some(Answer { row, at: Time(times.next()?), node, reply })
        };
        let resent = |(place, both): (u64, u64)| {
            let (row, times) = (calls.get(place as usize)?.0, (both / 2).try_into().ok()?);
            Some(Resent { row, times, withheld: both % 2 == 1 })
        };
        let answers = self.calls.sums().map(answer).collect::<Option<_>>()?;
        Some((
            answers,
            self.resent_calls.sums().zip(self.resent.values()).map(resent).collect::<Option<_>>()?,
        ))
    }
}

/// Gauge by gauge, since one gauge is much the same in every reading.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Readings {
    heads: Vec<(Source, std::ops::Range<Time>)>,
    names: Repeats<String>,
    readings: Column,
    totals: Column,
    maxima: Column,
    lengths: Column,
    buckets: Column,
    counts: Column,
}

impl From<Vec<Reading>> for Readings {
    fn from(readings: Vec<Reading>) -> Self {
        let numbered = readings.iter().zip(0..);
        let all =
            numbered.flat_map(|(it, number)| it.gauges.iter().map(move |(name, own)| (name, number, own)));
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|&(name, ..)| name);
        let buckets = || all.iter().flat_map(|(.., own)| &own.counts);
        Self {
            heads: readings.iter().map(|it| (it.source, it.span.clone())).collect(),
            names: Repeats::new(all.iter().map(|&(name, ..)| name.clone()), |_| ()),
            readings: Column::of_steps(all.iter().map(|&(_, number, _)| number)),
            totals: Column::of_steps(all.iter().map(|(.., own)| own.total)),
            maxima: Column::of_steps(all.iter().map(|(.., own)| own.max.into())),
            lengths: Column::new(all.iter().map(|(.., own)| own.counts.len() as u64)),
            buckets: Column::of_steps(buckets().map(|(&bucket, _)| bucket.into())),
            counts: Column::new(buckets().map(|(_, &count)| count.into())),
        }
    }
}

impl Readings {
    pub fn unpack(&self) -> Option<Vec<Reading>> {
        let empty = |(source, span)| Reading { source, span, gauges: BTreeMap::new() };
        let mut readings = Vec::from_iter(self.heads.iter().cloned().map(empty));
        let buckets = self.buckets.sums().zip(self.counts.values());
        let mut buckets = buckets.map(|(bucket, count)| u8::try_from(bucket).ok().zip(count.try_into().ok()));
        let figures = self.totals.sums().zip(self.maxima.sums()).zip(self.lengths.values());
        for ((name, number), ((total, max), length)) in
            self.names.values().zip(self.readings.sums()).zip(figures)
        {
            let counts = buckets.by_ref().take(length as usize).collect::<Option<_>>()?;
            let histogram = Histogram { counts, total, max: max.try_into().ok()? };
            readings.get_mut(number as usize)?.gauges.insert(name?, histogram);
        }
        Some(readings)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
    use tessel_protocol::{Checkpoint, Hash, Round};

    use super::*;
    use crate::record::{Reason, Stage};

    fn block(round: u32) -> Checkpoint {
        Checkpoint { round: Round(round), hash: Hash::of("test", &round) }
    }

    #[test]
    fn answers_come_back_whole_whoever_gave_them() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let calls = Vec::from_iter((0..500).rev().map(|row| (7 * row, ValidatorId(row as u16 % 5))));
        let answer = |_| Answer {
            row: 7 * rng.random_range(0..500),
            at: Time(rng.random()),
            node: ValidatorId(rng.random()),
            reply: match rng.random_range(0..4) {
                0 => Reply::Pending,
                1 => Reply::Refused(Reason::Expired),
                _ => Reply::Receipt { block: block(rng.random_range(0..9)), index: rng.random() },
            },
        };
        let mut answers = Vec::from_iter((0..2_000).map(answer));
        let resent = [
            Resent { row: 14, times: u32::MAX, withheld: false },
            Resent { row: 0, times: 0, withheld: true },
        ];
        let packed = Answers::pack(&answers, &resent, &calls).unwrap();
        let (mut unpacked, again) = packed.unpack(&calls).unwrap();
        [&mut answers, &mut unpacked].into_iter().for_each(|it| it.sort_by_key(|answer| answer.at));
        assert_eq!((unpacked, &again[..]), (answers.clone(), &resent[..]));
        assert!(
            packed.unpack(&calls[..400]).is_none() && Answers::pack(&answers, &[], &calls[..400]).is_none()
        );
    }

    #[test]
    fn a_validators_entries_of_one_millisecond_keep_their_order() {
        let entry = |(at, validator, round)| Entry {
            at: Time(at),
            validator: ValidatorId(validator),
            fact: Fact::Reached(Round(round), Stage::Kept),
        };
        let entries =
            [(1, 300, 5), (2, 0, 9), (2, 0, 3), (2, 300, 3), (2, 300, 9), (1 << 40, 0, 5)].map(entry);
        assert_eq!(Entries::from(entries.to_vec()).unpack().unwrap(), entries);
        assert_eq!(Entries::from(Vec::new()).unpack().unwrap(), []);
    }

    #[test]
    fn readings_come_back_whole() {
        let gauges = crate::gauges::Gauges::default();
        let reading = |host: u32| {
            (0..40).for_each(|power| gauges.add("us", &format!("{}", power % (host + 2)), (1 << power) - 1));
            Reading { source: Source::Host(host), span: Time(5)..Time(9), gauges: gauges.take() }
        };
        let readings = Vec::from_iter((0..4).map(reading));
        assert_eq!(Readings::from(readings.clone()).unpack().unwrap(), readings);
    }
}
