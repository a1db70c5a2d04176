//! Checking signatures, which is most of the lanes' work. Each job is a function of what it holds.

use std::sync::Arc;

use tessel_ledger::{Batch, Entry, State, Unreadable};
use tessel_protocol::{Chain, Slot, Wallet};

use crate::packer::spare_shards;
use crate::shard::{BatchId, Label, MOST_BATCH_BYTES, Shard};

pub struct Job {
    pub(crate) chain: Arc<Chain>,
    pub(crate) life: u32,
    pub(crate) task: Task,
}

pub struct Done {
    pub(crate) life: u32,
    pub(crate) outcome: Outcome,
}

pub(crate) enum Task {
    /// Each is enough shards of one batch.
    Check { batches: Vec<Vec<Shard>>, state: State, closed: Slot },
    /// The batches are numbered from `first` on, and have shards to spare for this `loss`.
    Pack { parcels: Vec<Vec<Entry>>, first: Label, loss: f32, key: Arc<Wallet> },
}

pub(crate) enum Outcome {
    Checked(Vec<(BatchId, Result<Batch, Unreadable>)>),
    Packed { are_signed: Vec<bool>, batches: Vec<(Batch, Vec<Shard>)> },
}

impl Job {
    /// About how many signatures it checks.
    pub fn transfers(&self) -> usize {
        const ENTRY_BYTES: usize = 78;
        match &self.task {
            Task::Check { batches, .. } => {
                batches.iter().map(|shards| usize::from(shards[0].label.bytes).div_ceil(ENTRY_BYTES)).sum()
            }
            Task::Pack { parcels, .. } => parcels.iter().map(Vec::len).sum(),
        }
    }

    pub fn is_packing(&self) -> bool {
        matches!(self.task, Task::Pack { .. })
    }

    pub fn run(self) -> Done {
        let outcome = match self.task {
            Task::Check { batches, state, closed } => {
                Outcome::Checked(check(&self.chain, &batches, &state, closed))
            }
            Task::Pack { parcels, first, loss, key } => pack(&self.chain, parcels, first, loss, &key),
        };
        Done { life: self.life, outcome }
    }
}

fn check(
    chain: &Chain,
    batches: &[Vec<Shard>],
    state: &State,
    closed: Slot,
) -> Vec<(BatchId, Result<Batch, Unreadable>)> {
    let (mut verdicts, mut ids, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    for shards in batches {
        let label = shards[0].label;
        let row = label.join(shards).ok_or(Unreadable::Malformed);
        match row.and_then(|row| Entry::read_row(&row, chain.id(), state.as_ref())) {
            // A node that was behind has had these in bodies, or has passed over them.
            Ok(row) if row.iter().all(|it| it.is_spent(state, closed)) => {
                verdicts.push((label.id, Ok(Batch::default())))
            }
            Ok(row) => (ids.push(label.id), rows.push(row)).0,
            Err(unreadable) => verdicts.push((label.id, Err(unreadable))),
        }
    }
    let checked = if tessel_ledger::dbg::k("cache") { Batch::check_and_expect_copies(rows, chain) } else { Batch::check_all(rows, chain) }.into_iter().map(|batch| batch.ok_or(Unreadable::Malformed));
    verdicts.extend(ids.into_iter().zip(checked));
    verdicts
}

fn pack(chain: &Chain, parcels: Vec<Vec<Entry>>, first: Label, loss: f32, key: &Wallet) -> Outcome {
    let checked = Batch::check_all(parcels, chain);
    let are_signed = checked.iter().map(Option::is_some).collect();
    let cut = |(number, (row, batch)): (u32, (Vec<u8>, Batch))| {
        let mut label = Label { id: BatchId { number, ..first.id }, bytes: row.len() as u16, ..first };
        label.shards = (label.needed() + spare_shards(label.needed(), loss)) as u8;
        (batch, label.cut(&row, chain, key))
    };
    let rows = Batch::repack(checked.into_iter().flatten().collect(), MOST_BATCH_BYTES);
    Outcome::Packed { are_signed, batches: (first.id.number..).zip(rows).map(cut).collect() }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Account, Height, Transfer, ValidatorId, fixture};

    use super::*;

    #[test]
    fn a_batch_is_checked_only_while_it_has_a_transfer_to_pay() {
        let (chain, wallet) = (fixture::credulous_chain(4), Wallet::dev(0));
        let (from, last_valid_slot) = (wallet.address(), Slot(9));
        let state = |nonce| State::new(vec![Account { address: from, balance: 9, nonce }], 0).unwrap();
        let entry = |nonce| {
            let transfer = Transfer {
                chain: chain.id(),
                from,
                to: from,
                amount: 1,
                fee: 1,
                nonce,
                last_valid_slot,
                tag: None,
            };
            Entry::new(wallet.sign(transfer), &state(0), 1)
        };
        let id = BatchId { packer: ValidatorId(1), run: 0, number: 0 };
        let first = Label { id, height: Height(0), bytes: 0, shards: 0, mtu: Default::default() };
        let Outcome::Packed { mut batches, .. } =
            pack(&chain, vec![vec![entry(0), entry(1)]], first, 0.0, &wallet)
        else {
            panic!("it packs nothing")
        };
        let mut shards = batches.remove(0).1;
        shards.truncate(shards[0].label.needed());
        let checked =
            |paid| check(&chain, std::slice::from_ref(&shards), &state(paid), Slot(0)).remove(0).1.unwrap();
        assert_eq!([0, 1, 2].map(|paid| checked(paid).entries().len()), [2, 2, 0]);
    }
}
