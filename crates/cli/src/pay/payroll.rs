//! Where each of a file's orders stands, by the journal and by what has been proved since.
//!
//! An order has no new transfer signed while any of its tries could still be paid. That alone keeps it from being paid twice.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tessel_client::{Nodes, Settlement};
use tessel_protocol::{Beat, Hash, Receipt, SignedTransfer, Slot, Transfer};

use super::orders::Order;
use crate::journal::{Fate, Journal, Owner, Terms, Try, is_plain};

/// Receipts are noted this many at a time. Those that a kill loses are fetched again.
const RECEIPTS_PER_FILE: usize = 2_000;

pub struct Payroll<'a> {
    pub orders: &'a [Order],
    pub journal: &'a Journal,
    states: Vec<State>,
    /// The ids that `tessel send` has worked on.
    singles: HashSet<Hash>,
    unnoted: Vec<(Hash, Receipt)>,
    paid: usize,
    /// The unpaid rows that the latest plan has set aside, and why.
    pub refused: BTreeMap<usize, String>,
    /// Every nonce below this is proved to be used.
    pub next_nonce: u64,
    /// The fee that its rows have offered since a try last failed. Its own backlog raises what nodes advise, so only a
    /// failure is a reason to offer more.
    pub bid: Option<u64>,
    /// The epoch and beat of the latest block that has paid a row, and the lowest fee of its rows there.
    pub last_paid: Option<(u32, Beat, Reverse<u64>)>,
}

fn payment(receipt: &Receipt) -> Option<(u32, Beat, Reverse<u64>)> {
    let header = &receipt.finality.header;
    Some((header.epoch(), header.beat, Reverse(receipt.transfer.fee)))
}

/// What a receipt shows the payer's next nonce to be, at least.
fn nonce_after(Receipt { transfer, .. }: &Receipt) -> u64 {
    if is_plain(transfer.nonce) { transfer.nonce + 1 } else { 0 }
}

enum State {
    /// With the tries that are not known to have failed.
    Unpaid(Vec<Try>),
    Paid,
    /// This equal transfer, of which the journal knows nothing, took its nonce. Only the user can say what it was for.
    Doubtful(Box<Transfer>),
}

impl<'a> Payroll<'a> {
    /// Fails if the journal has any of the ids for other terms.
    pub fn load(orders: &'a [Order], journal: &'a Journal, present: Slot) -> Result<Self> {
        let rows: HashMap<_, _> = orders.iter().enumerate().map(|(row, order)| (order.id, row)).collect();
        let ids = rows.keys().copied().collect();
        let agree = |id: &Hash, noted: Terms| {
            let order = &orders[rows[id]];
            noted.check_same(order.terms, "id").with_context(|| format!("line {}", order.line))
        };
        let (mut tries, mut paid, singles) =
            (HashMap::<_, Vec<_>>::new(), HashSet::new(), journal.single_ids(&ids)?);
        for id in &singles {
            journal.terms(*id)?.into_iter().try_for_each(|noted| agree(id, noted))?;
            paid.extend(journal.receipt(*id)?.map(|_| *id));
        }
        let (mut next_nonce, mut last_paid) = (0, None);
        journal.batched_receipts(&ids, |id, receipt| {
            next_nonce = next_nonce.max(nonce_after(&receipt));
            last_paid = last_paid.max(payment(&receipt));
            paid.insert(id);
            agree(&id, Terms::of(&receipt.transfer))
        })?;
        let batched = journal.batched_tries(&(&ids - &paid))?;
        for one in journal.open_tries()?.into_iter().chain(batched) {
            if let Owner::Id(id) = one.owner
                && ids.contains(&id)
            {
                agree(&id, Terms::of(&one.signed.transfer))?;
                tries.entry(id).or_default().push(one);
            }
        }
        let transfers = tries.values().flatten().map(|it: &Try| it.signed.transfer);
        let bid = transfers.filter(|it| it.last_valid_slot >= present).map(|it| it.fee).min();
        let state = |order: &Order| match paid.contains(&order.id) {
            true => State::Paid,
            false => State::Unpaid(tries.remove(&order.id).unwrap_or_default()),
        };
        let states = orders.iter().map(state).collect();
        let (unnoted, paid) = (Vec::new(), paid.len());
        let mut payroll = Self {
            orders,
            journal,
            states,
            singles,
            unnoted,
            paid,
            refused: BTreeMap::new(),
            next_nonce,
            bid,
            last_paid,
        };
        payroll.take_up_tries().map(|()| payroll)
    }

    /// Drops the earlier tries that the journal shows to have failed, and makes the others safe to send.
    fn take_up_tries(&mut self) -> Result<()> {
        let tries = self.tries();
        let spenders = self.journal.spenders(tries.iter().map(|(_, it)| it.transfer))?;
        for (row, SignedTransfer { transfer, .. }) in tries {
            let owner = Owner::Id(self.orders[row].id);
            if let Some(fate) = spenders.get(&transfer.nonce).and_then(|it| it.fate_of(&transfer, &owner)) {
                self.apply(row, &transfer, fate)?;
            }
        }
        self.journal.secure(self.tries().into_iter().map(|(_, it)| it.transfer).collect(), drop).map(drop)
    }

    pub fn paid(&self) -> usize {
        self.paid
    }

    /// Each row that is still to be paid, with its tries.
    pub fn unpaid(&self) -> impl Iterator<Item = (usize, &[Try])> {
        self.states.iter().enumerate().filter_map(|(row, state)| match state {
            State::Unpaid(tries) => Some((row, &tries[..])),
            _ => None,
        })
    }

    /// Those of them that are not set aside.
    pub fn payable(&self) -> impl Iterator<Item = (usize, &[Try])> {
        self.unpaid().filter(|(row, _)| !self.refused.contains_key(row))
    }

    /// The unpaid rows' tries, by nonce.
    pub fn tries(&self) -> Vec<(usize, SignedTransfer)> {
        let mut all = Vec::from_iter(
            self.unpaid().flat_map(|(row, tries)| tries.iter().map(move |it| (row, it.signed))),
        );
        all.sort_by_key(|(_, signed)| signed.transfer.nonce);
        all
    }

    pub fn doubtful(&self) -> impl Iterator<Item = (&Order, &Transfer)> {
        self.orders.iter().zip(&self.states).filter_map(|(order, state)| match state {
            State::Doubtful(rival) => Some((order, &**rival)),
            _ => None,
        })
    }

    /// The journal has this try already.
    pub fn add_try(&mut self, row: usize, signed: SignedTransfer) {
        if let State::Unpaid(tries) = &mut self.states[row] {
            tries.reserve_exact(1);
            tries.push(Try::of_id(self.orders[row].id, signed));
        }
    }

    /// Takes the verified answer about a try. False if it decides nothing.
    pub async fn learn(
        &mut self,
        row: usize,
        transfer: &Transfer,
        answer: &Settlement,
        nodes: &Nodes,
        patience: Duration,
    ) -> Result<bool> {
        let (Order { id, terms, .. }, State::Unpaid(tries)) = (&self.orders[row], &self.states[row]) else {
            return Ok(true);
        };
        let fate = self.journal.fate(answer, *terms, tries, &Owner::Id(*id))?;
        let fate = self.journal.unless_twin(fate, tries, nodes, Instant::now() + patience).await?;
        self.apply(row, transfer, fate)
    }

    fn apply(&mut self, row: usize, transfer: &Transfer, fate: Fate) -> Result<bool> {
        let (Order { id, .. }, State::Unpaid(tries)) = (&self.orders[row], &self.states[row]) else {
            return Ok(true);
        };
        match fate {
            Fate::Paid(receipt) => {
                self.next_nonce = self.next_nonce.max(nonce_after(&receipt));
                self.last_paid = self.last_paid.max(payment(&receipt));
                if self.singles.contains(id) {
                    self.journal.keep(&receipt, &Owner::Id(*id))?;
                    tries.iter().try_for_each(|it| self.journal.settle(&it.signed.transfer))?;
                }
                (self.states[row], self.paid) = (State::Paid, self.paid + 1);
                self.unnoted.push((*id, *receipt));
                if self.unnoted.len() >= RECEIPTS_PER_FILE {
                    self.note_receipts()?;
                }
            }
            Fate::Failed | Fate::Outrun => self.fail(row, transfer)?,
            Fate::Matched(rival) => self.states[row] = State::Doubtful(rival.into()),
            Fate::Refused | Fate::Unknown => return Ok(false),
        }
        Ok(true)
    }

    /// It is proved that this try can never be paid.
    pub fn fail(&mut self, row: usize, transfer: &Transfer) -> Result<()> {
        self.bid = None;
        if let State::Unpaid(tries) = &mut self.states[row] {
            tries.retain(|it| it.signed.transfer != *transfer);
        }
        if self.singles.contains(&self.orders[row].id) { self.journal.settle(transfer) } else { Ok(()) }
    }

    pub fn note_receipts(&mut self) -> Result<()> {
        self.journal.keep_batch(&std::mem::take(&mut self.unnoted))
    }

    /// Reads back each paid order's receipt, once they are all noted.
    pub fn receipts(&self, mut take: impl FnMut(&Order, Receipt) -> Result<()>) -> Result<()> {
        let mut left: HashMap<_, _> = self.orders.iter().map(|order| (order.id, order)).collect();
        let ids = left.keys().copied().collect();
        let mut take = |id, receipt| left.remove(&id).map_or(Ok(()), |order| take(order, receipt));
        for &id in &self.singles {
            self.journal.receipt(id)?.map_or(Ok(()), |receipt| take(id, receipt))?;
        }
        self.journal.batched_receipts(&ids, take)
    }
}
