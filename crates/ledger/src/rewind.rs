//! Going back from a state to an earlier one, through the blocks between.
//!
//! To prove an old balance, only its *range* of 65,536 accounts is taken back and hashed anew. The rest of its path comes from the
//! old state's *crown*, which is the root over each range.
//!
//! To take orders out of a large set costs far more than all the rest. So sums also have a *trail*, which says what each such
//! set was before each block that added to it.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use tessel_protocol::{Account, AccountNumber, Hash, Height, Slot, encode, merkle};

use crate::compact::{Compact, Recipient, read_number, write_number};
use crate::settings::{Brief, Undo};
use crate::{InvalidBlock, Record, Records, State, Threads};

/// One level more would halve a crown, and double the hashing for a balance.
const RANGE_LEVEL: u32 = 16;
pub const RANGE_ACCOUNTS: u32 = 1 << RANGE_LEVEL;
/// Spells no number. It begins a range's sums if any of its accounts' records have changed.
const UNDO_MARK: [u8; 2] = [0x80, 0];
/// Likewise for a trail, which comes before that.
const TRAIL_MARK: [u8; 2] = [0x81, 0];

/// Newest first.
type Trail = Vec<(Height, AccountNumber, Brief)>;

/// What some transfers did to an account. Both sums wrap, so movements may be taken back in any order.
#[derive(Clone, Copy)]
struct Movement {
    account: AccountNumber,
    gained: u64,
    /// Only plain transfers count.
    sent: u64,
}

impl Movement {
    fn take_back(self, account: &mut Account) {
        account.balance = account.balance.wrapping_sub(self.gained);
        account.nonce = account.nonce.wrapping_sub(self.sent);
    }
}

/// Leaves out the payment that opens an account, since no earlier state has that. A sender's comes with its transfer.
fn each_movement(
    slot: Slot,
    body: &[u8],
    mut visit: impl FnMut(Movement, Option<&Compact>),
) -> Result<(), InvalidBlock> {
    for compact in Compact::read_all(slot, body) {
        let compact = compact?;
        let (Compact { from, to, amount, fee, .. }, sent) = (&compact, compact.nonce().is_none().into());
        if !compact.is_wage() {
            visit(
                Movement { account: *from, gained: amount.wrapping_add(*fee).wrapping_neg(), sent },
                Some(&compact),
            );
        }
        if let Recipient::Known(account) = *to {
            visit(Movement { account, gained: *amount, sent: 0 }, None);
        }
    }
    Ok(())
}

/// Takes a block's transfers back, as far as they touch these first accounts. Any that were opened since are left out.
/// Blocks may come in any order, and the result must be checked against its header.
pub fn take_back(
    accounts: &mut [Account],
    records: &mut Records,
    slot: Slot,
    body: &[u8],
) -> Result<(), InvalidBlock> {
    each_movement(slot, body, |it, sent| {
        accounts.get_mut(it.account as usize).into_iter().for_each(|to| it.take_back(to));
        sent.into_iter().for_each(|compact| records.take_back(compact));
    })
}

/// What a run of blocks did to each account.
#[derive(Default)]
pub struct Sums {
    movements: Vec<Movement>,
    undos: BTreeMap<AccountNumber, Undo>,
    /// By range.
    trails: BTreeMap<u32, Trail>,
}

impl Sums {
    pub fn add(&mut self, slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
        each_movement(slot, body, |movement, sent| {
            self.movements.push(movement);
            if let Some(compact) = sent.filter(|it| Undo::is_needed_for(it)) {
                self.undos.entry(movement.account).or_default().add(compact);
            }
        })
    }

    /// Takes a block back from the records after it, and adds it to the trail. Blocks must come newest first.
    pub fn trace(
        &mut self,
        records: &mut Records,
        height: Height,
        slot: Slot,
        body: &[u8],
    ) -> Result<(), InvalidBlock> {
        let mut own = Self::default();
        own.add(slot, body)?;
        for (&account, undo) in &own.undos {
            let was_large = undo.has_orders() && records.get(account).is_some_and(Record::is_large);
            records.undo(account, undo);
            if was_large {
                let before = records.get(account).map_or(Brief::Few(Vec::new()), Brief::of);
                self.trails.entry(account / RANGE_ACCOUNTS).or_default().push((height, account, before));
            }
        }
        Ok(())
    }

    /// One for each account, in order.
    fn net(mut self) -> Vec<Movement> {
        self.movements.sort_unstable_by_key(|it| it.account);
        self.movements.dedup_by(|next, sum| {
            let is_same = next.account == sum.account;
            if is_same {
                (sum.gained, sum.sent) = (sum.gained.wrapping_add(next.gained), sum.sent + next.sent);
            }
            is_same
        });
        self.movements
    }

    /// The bytes for each range of so many accounts. An account that changed has three numbers there: twice its distance
    /// from the last, plus 1 if it has sent anything; its gain, with the sign in the lowest bit; and any count of what it sent.
    /// Before those may come a mark, and the Borsh of what takes its accounts' records back. Before that may come its trail.
    pub fn by_range(self, accounts: u32) -> Vec<Vec<u8>> {
        let mut ranges = vec![(0, Vec::new()); accounts.div_ceil(RANGE_ACCOUNTS) as usize];
        for (first, (_, bytes)) in (0..accounts).step_by(RANGE_ACCOUNTS as usize).zip(&mut ranges) {
            let undos = Vec::from_iter(self.undos.range(first..=first + (RANGE_ACCOUNTS - 1)));
            if let Some(trail) = self.trails.get(&(first / RANGE_ACCOUNTS)) {
                *bytes = encode(&(TRAIL_MARK, trail));
            }
            if !undos.is_empty() {
                bytes.extend(encode(&(UNDO_MARK, undos)));
            }
        }
        for Movement { account, gained, sent } in self.net() {
            let Some((last, bytes)) = ranges.get_mut((account / RANGE_ACCOUNTS) as usize) else { break };
            let place = u64::from(account % RANGE_ACCOUNTS);
            write_number(2 * (place - std::mem::replace(last, place)) + u64::from(sent > 0), bytes);
            write_number(gained << 1 ^ (gained.cast_signed() >> 63).cast_unsigned(), bytes);
            if sent > 0 {
                write_number(sent, bytes);
            }
        }
        ranges.into_iter().map(|(_, bytes)| bytes).collect()
    }
}

fn read_trail(bytes: &mut &[u8]) -> Option<Trail> {
    let Some(rest) = bytes.strip_prefix(&TRAIL_MARK) else { return Some(Vec::new()) };
    *bytes = rest;
    Trail::deserialize(bytes).ok()
}

/// The accounts of a few ranges, on their way back to an earlier state.
pub struct Ranges {
    accounts: Vec<Vec<Account>>,
    /// Only those of these accounts mean anything.
    records: Records,
}

impl Ranges {
    /// As `later` has them, without those that an earlier state of so many accounts lacked.
    pub fn of(later: &State, wanted: &[u32], accounts: u32) -> Self {
        let mut ranges = vec![Vec::new(); accounts.div_ceil(RANGE_ACCOUNTS) as usize];
        for &range in wanted {
            let first = range * RANGE_ACCOUNTS;
            let (count, list) = (RANGE_ACCOUNTS.min(accounts - first) as usize, &mut ranges[range as usize]);
            list.reserve_exact(count);
            later.tree.accounts_from(first).take(count).for_each(|account| list.push(account));
        }
        Self { accounts: ranges, records: later.records().clone() }
    }

    pub fn accounts(&mut self, range: u32) -> &mut [Account] {
        &mut self.accounts[range as usize]
    }

    pub fn records(&self, range: u32) -> Vec<(AccountNumber, Record)> {
        let first = range * RANGE_ACCOUNTS;
        let within = self.records.within(first..first + self.accounts[range as usize].len() as u32);
        within.map(|(number, record)| (number, record.clone())).collect()
    }

    /// Gives a range these records, in place of all that it has.
    pub fn replace_records(&mut self, range: u32, records: Vec<(AccountNumber, Record)>) {
        let cleared = self.records(range).into_iter().map(|(number, _)| (number, Record::default()));
        self.records.extend(cleared.chain(records));
    }

    pub fn take_back(&mut self, slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
        each_movement(slot, body, |it, sent| {
            let range = self.accounts.get_mut((it.account / RANGE_ACCOUNTS) as usize);
            if let Some(account) = range.and_then(|all| all.get_mut((it.account % RANGE_ACCOUNTS) as usize)) {
                it.take_back(account);
                sent.into_iter().for_each(|compact| self.records.take_back(compact));
            }
        })
    }

    /// Gives large sets what they were after this height, by one range's bytes from [`Sums::by_range`]. `None` if those are
    /// malformed. Give it the newest first, and all before anything is taken back.
    pub fn follow_trail(&mut self, mut bytes: &[u8], height: Height) -> Option<()> {
        for (_, account, before) in read_trail(&mut bytes)?.into_iter().filter(|(block, ..)| *block > height)
        {
            let used = before.into_used()?;
            self.records.edit(account, |record| record.used = used);
        }
        Some(())
    }

    /// As [`Self::take_back`], for one range's bytes from [`Sums::by_range`]. `None` if they are malformed.
    pub fn take_back_sums(&mut self, range: u32, mut bytes: &[u8]) -> Option<()> {
        read_trail(&mut bytes)?;
        if let Some(rest) = bytes.strip_prefix(&UNDO_MARK) {
            bytes = rest;
            let undos = Vec::<(AccountNumber, Undo)>::deserialize(&mut bytes).ok()?;
            undos.iter().for_each(|(account, undo)| self.records.undo(*account, undo));
        }
        let mut place = 0_usize;
        while !bytes.is_empty() {
            let (step, gain) = (read_number(&mut bytes)?, read_number(&mut bytes)?);
            let sent = if step % 2 == 1 { read_number(&mut bytes)? } else { 0 };
            place = place.checked_add((step / 2).try_into().ok()?)?;
            let movement = Movement { account: 0, gained: gain >> 1 ^ (gain & 1).wrapping_neg(), sent };
            self.accounts(range).get_mut(place).into_iter().for_each(|account| movement.take_back(account));
        }
        Some(())
    }
}

impl State {
    /// The crown of the state that has only so many of its first accounts.
    pub fn crown(&self, accounts: u32) -> Vec<Hash> {
        let mut crown = self.tree.roots(RANGE_LEVEL);
        crown.truncate(accounts.div_ceil(RANGE_ACCOUNTS) as usize);
        if let Some(root) = crown.last_mut().filter(|_| accounts < self.tree.len()) {
            *root = self.last_root(accounts, RANGE_LEVEL);
        }
        crown
    }

    /// An account and its path in that state, of which this one need have only the account's range. `None` unless the path leads
    /// to the root of the tree over the crown.
    pub fn prove_under(
        &self,
        crown: &merkle::Tree,
        accounts: u32,
        number: AccountNumber,
    ) -> Option<(Account, Vec<Hash>)> {
        let (account, range, last) = (self.get(number)?, number / RANGE_ACCOUNTS, accounts.checked_sub(1)?);
        let lower = self.siblings(number).filter_map(|(level, hash)| {
            match (number >> level ^ 1).cmp(&(last >> level)) {
                Ordering::Less => Some(hash),
                Ordering::Equal => Some(self.last_root(accounts, level)),
                Ordering::Greater => None,
            }
        });
        let path = Vec::from_iter(lower.chain(crown.path(range)));
        (merkle::climb(self.leaf(number), number, accounts, &path)? == crown.root())
            .then_some((account, path))
    }

    fn leaf(&self, number: AccountNumber) -> Hash {
        self.get(number)
            .map_or(Hash::ZERO, |account| account.leaf_with(self.records().settings(number).as_ref()))
    }

    /// Those within an account's range, each with its level.
    fn siblings(&self, number: AccountNumber) -> impl Iterator<Item = (u32, Hash)> {
        (0..RANGE_LEVEL)
            .filter(move |level| (number >> level ^ 1) << level < self.tree.len())
            .zip(self.path(number))
    }

    /// The last node of a level, in the tree over only so many accounts. Each sibling on its left is the same in both trees.
    fn last_root(&self, accounts: u32, level: u32) -> Hash {
        let last = accounts - 1;
        let left = self.siblings(last).filter(|(below, _)| *below < level && (last >> below) % 2 == 1);
        let leaf = self.leaf(last);
        left.fold(leaf, |hash, (_, sibling)| merkle::parent(&sibling, &hash))
    }

    /// With balances, nonces and records as they were before its last block. It keeps the accounts that were opened since, whose
    /// numbers mean nothing, so it is good only for a [crown](Self::crown) or for [`Ranges`].
    pub fn before(&self, slot: Slot, body: &[u8]) -> Result<Self, InvalidBlock> {
        let mut sums = Sums::default();
        sums.add(slot, body)?;
        let mut records = self.records().clone();
        sums.undos.iter().for_each(|(&account, undo)| records.undo(account, undo));
        let change = |movement: Movement| {
            let mut account = self.get(movement.account).ok_or(InvalidBlock::UnknownAccount)?;
            movement.take_back(&mut account);
            Ok((movement.account, account))
        };
        let changes: Vec<_> = sums.net().into_iter().map(change).collect::<Result<_, InvalidBlock>>()?;
        Ok(self.with(&changes, records, self.burned, Threads::ONE))
    }

    /// Likewise with these ranges in place of its own.
    pub fn with_ranges(&self, ranges: &Ranges) -> Self {
        let (mut changes, mut records) = (Vec::new(), self.records().clone());
        for (range, accounts) in (0..).zip(&ranges.accounts) {
            let first = range * RANGE_ACCOUNTS;
            for ((&old, own), number) in accounts.iter().zip(self.tree.accounts_from(first)).zip(first..) {
                let has_its_record = ranges.records.shares(self.records(), number);
                if !has_its_record {
                    records.extend([(number, ranges.records.get(number).cloned().unwrap_or_default())]);
                }
                changes.extend((old != own || !has_its_record).then_some((number, old)));
            }
        }
        self.with(&changes, records, self.burned, Threads::ONE)
    }
}
