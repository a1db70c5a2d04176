//! What some transfers of one account did to its record, in the form that takes them back.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{AccountNumber, Policy, Serial};

use super::{Records, credit};
use crate::compact::{Compact, Kind, read_number, write_number};

/// Transfers may be added in any order, and several of these be applied in any order, since the earliest change wins.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Undo {
    credit: u64,
    /// The number of the earliest change, and the policy before it.
    earliest: Option<(u64, Policy)>,
    #[borsh(serialize_with = "write_steps", deserialize_with = "read_steps")]
    orders: Vec<u64>,
}

/// Ascending, each as its distance from the last. Orders that count up then take a byte each.
fn write_steps(numbers: &[u64], writer: &mut impl io::Write) -> io::Result<()> {
    let (mut sorted, mut last, mut bytes) = (numbers.to_vec(), 0, Vec::new());
    sorted.sort_unstable();
    sorted
        .into_iter()
        .for_each(|number| write_number(number - std::mem::replace(&mut last, number), &mut bytes));
    bytes.serialize(writer)
}

fn read_steps(reader: &mut impl io::Read) -> io::Result<Vec<u64>> {
    let (bytes, mut numbers) = (Vec::<u8>::deserialize_reader(reader)?, Vec::<u64>::new());
    let mut rest = &bytes[..];
    while !rest.is_empty() {
        let number =
            read_number(&mut rest).and_then(|step| step.checked_add(numbers.last().copied().unwrap_or(0)));
        numbers.push(number.filter(|&it| it <= Serial::LAST_ORDER).ok_or(io::ErrorKind::InvalidData)?);
    }
    Ok(numbers)
}

impl Undo {
    /// Whether a transfer does anything to its sender's record.
    #[inline]
    pub fn is_needed_for(compact: &Compact) -> bool {
        matches!(compact.kind, Kind::Order { .. } | Kind::Settings(_))
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    /// For a transfer that [needs it](Self::is_needed_for).
    pub fn add(&mut self, compact: &Compact) {
        self.credit = self.credit.wrapping_add(credit(compact));
        match &compact.kind {
            &Kind::Order { number, .. } => self.orders.push(number),
            Kind::Settings(step) if self.earliest.is_none_or(|(number, _)| step.number < number) => {
                self.earliest = Some((step.number, step.before));
            }
            _ => {}
        }
    }
}

impl Records {
    pub(crate) fn undo(&mut self, account: AccountNumber, undo: &Undo) {
        self.edit(account, |record| {
            undo.orders.iter().for_each(|&number| record.used.set(number, false));
            record.orders = record.orders.wrapping_sub(undo.orders.len() as u64);
            record.fees = record.fees.wrapping_sub(undo.credit);
            if let Some(earliest) = undo.earliest.filter(|&(number, _)| number < record.changes) {
                (record.changes, record.policy) = earliest;
            }
        });
    }

    /// Undoes what [`Self::post`] did.
    #[inline]
    pub(crate) fn take_back(&mut self, compact: &Compact) {
        if Undo::is_needed_for(compact) {
            let mut undo = Undo::default();
            undo.add(compact);
            self.undo(compact.from, &undo);
        }
    }
}
