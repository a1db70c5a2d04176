//! The sparse table of accounts' records, whose versions share all that they agree on.
//!
//! Every untagged transfer asks it about its recipient, and every rehashed group about its accounts. So "none" takes at
//! most two reads, and only a comparison on a chain that has no settings at all.

use std::ops::Range;
use std::sync::Arc;

use tessel_protocol::{AccountNumber, Settings, Slot};

use super::Record;

const ROW_ACCOUNTS: u32 = u64::BITS;
const SEGMENT_ROWS: u32 = 64;

/// A clone costs a pointer.
#[derive(Clone, Default)]
pub struct Records(Arc<Table>);

#[derive(Clone, Default)]
struct Table {
    segments: Vec<Option<Arc<Segment>>>,
    /// How many accounts have a record, and how many pieces those have.
    accounts: u64,
    pieces: u64,
}

type Segment = [Row; SEGMENT_ROWS as usize];

#[derive(Clone, Default)]
struct Row {
    /// A bit for each account that is in `records`.
    places: u64,
    /// A bit for each that requires tags, so that a payment to any other reads no record.
    tagged: u64,
    records: Option<Arc<Vec<Arc<Record>>>>,
}

/// An account's segment, its row in that, and its bit in the row.
fn place_of(number: AccountNumber) -> (usize, usize, u64) {
    let row = number / ROW_ACCOUNTS;
    ((row / SEGMENT_ROWS) as usize, (row % SEGMENT_ROWS) as usize, 1 << (number % ROW_ACCOUNTS))
}

impl Row {
    fn count_below(&self, bit: u64) -> usize {
        (self.places & (bit - 1)).count_ones() as usize
    }
}

impl Records {
    pub fn count(&self) -> u64 {
        self.0.accounts
    }

    pub fn count_pieces(&self) -> u64 {
        self.0.pieces
    }

    #[inline]
    fn row(&self, number: AccountNumber) -> Option<&Row> {
        let (segment, row, _) = place_of(number);
        Some(&self.0.segments.get(segment)?.as_ref()?[row])
    }

    #[inline]
    pub fn get(&self, number: AccountNumber) -> Option<&Record> {
        let (.., bit) = place_of(number);
        let row = self.row(number).filter(|row| row.places & bit != 0)?;
        Some(&*row.records.as_ref()?[row.count_below(bit)]).filter(|record| record.changes > 0)
    }

    /// The slot from which an account requires tags.
    #[inline]
    pub(crate) fn tags_from(&self, number: AccountNumber) -> Option<Slot> {
        self.row(number).filter(|row| row.tagged & place_of(number).2 != 0)?;
        self.get(number)?.policy.tags_from
    }

    /// Those of a group of accounts within one row, which may be empty, each with its place in the group.
    #[inline]
    pub(crate) fn of_group(&self, first: AccountNumber, count: u32) -> impl Iterator<Item = (u32, &Record)> {
        let (row, bit) = (self.row(first), place_of(first).2);
        let mut places = row.map_or(0, |row| row.places >> (first % ROW_ACCOUNTS) & ((1 << count) - 1));
        let records =
            row.filter(|_| places != 0).and_then(|row| Some(&row.records.as_ref()?[row.count_below(bit)..]));
        records.unwrap_or_default().iter().map_while(move |record| {
            let place = (places != 0).then(|| places.trailing_zeros())?;
            places &= places - 1;
            Some((place, &**record))
        })
    }

    pub fn settings(&self, number: AccountNumber) -> Option<Settings> {
        self.get(number).map(Record::settings)
    }

    /// Whether any of the rest of an account's row of 64, up to `count`, may have a record.
    #[inline]
    pub(crate) fn has_any(&self, first: AccountNumber, count: u32) -> bool {
        let rest = |row: &Row| row.places >> (first % ROW_ACCOUNTS);
        self.row(first).is_some_and(|row| rest(row).trailing_zeros() < count.min(ROW_ACCOUNTS))
    }

    /// In order.
    pub fn within(&self, numbers: Range<AccountNumber>) -> impl Iterator<Item = (AccountNumber, &Record)> {
        let rows = numbers.start / ROW_ACCOUNTS..numbers.end.div_ceil(ROW_ACCOUNTS);
        let firsts = rows
            .take_while(|row| ((row / SEGMENT_ROWS) as usize) < self.0.segments.len())
            .map(|row| row * ROW_ACCOUNTS);
        let in_row =
            move |first: u32| first.max(numbers.start)..first.saturating_add(ROW_ACCOUNTS).min(numbers.end);
        let near = firsts.filter(|&first| self.has_any(first, ROW_ACCOUNTS)).flat_map(in_row);
        near.filter_map(|number| Some((number, self.get(number)?)))
    }

    /// Those of so many accounts, each with its place among them.
    pub fn settings_from(&self, first: AccountNumber, count: u32) -> impl Iterator<Item = (u32, Settings)> {
        self.within(first..first.saturating_add(count))
            .map(move |(number, it)| (number - first, it.settings()))
    }

    /// Whether an account's record is the very one that another version has.
    pub(crate) fn shares(&self, other: &Self, number: AccountNumber) -> bool {
        self.get(number).map(std::ptr::from_ref) == other.get(number).map(std::ptr::from_ref)
    }

    /// Changes this version's own copy of an account's record, which is made if there is none.
    pub(crate) fn edit(&mut self, number: AccountNumber, change: impl FnOnce(&mut Record)) {
        let (segment, row, bit) = place_of(number);
        let Table { segments, accounts, pieces } = Arc::make_mut(&mut self.0);
        segments.resize(segments.len().max(segment + 1), None);
        let segment =
            segments[segment].get_or_insert_with(|| Arc::new(std::array::from_fn(|_| Row::default())));
        let row = &mut Arc::make_mut(segment)[row];
        let (place, records) = (row.count_below(bit), Arc::make_mut(row.records.get_or_insert_default()));
        if row.places & bit == 0 {
            row.places |= bit;
            records.insert(place, Arc::default());
        }
        let record = Arc::make_mut(&mut records[place]);
        let (had_any, had_pieces) = (record.changes > 0, record.used.count_pieces());
        change(record);
        *accounts = *accounts + u64::from(record.changes > 0) - u64::from(had_any);
        *pieces = pieces.wrapping_add(record.used.count_pieces()).wrapping_sub(had_pieces);
        row.tagged = if record.policy.tags_from.is_some() { row.tagged | bit } else { row.tagged & !bit };
    }
}

impl Extend<(AccountNumber, Record)> for Records {
    fn extend<I: IntoIterator<Item = (AccountNumber, Record)>>(&mut self, records: I) {
        records.into_iter().for_each(|(number, record)| self.edit(number, |old| *old = record));
    }
}

impl FromIterator<(AccountNumber, Record)> for Records {
    fn from_iter<I: IntoIterator<Item = (AccountNumber, Record)>>(records: I) -> Self {
        let mut all = Self::default();
        all.extend(records);
        all
    }
}
