//! Going back from a state to an earlier one, through the blocks between.
//!
//! To prove an old balance, only its *range* of 65,536 accounts is taken back and hashed anew. The rest of its path comes from the
//! old state's *crown*, which is the root over each range.

use std::cmp::Ordering;

use tessel_protocol::{Account, AccountNumber, Hash, Slot, merkle};

use crate::compact::{Compact, Recipient, read_number, write_number};
use crate::{InvalidBlock, State, Threads};

/// One level more would halve a crown, and double the hashing for a balance.
const RANGE_LEVEL: u32 = 16;
pub const RANGE_ACCOUNTS: u32 = 1 << RANGE_LEVEL;

/// What some transfers did to an account. Both sums wrap, so movements may be taken back in any order.
#[derive(Clone, Copy)]
struct Movement {
    account: AccountNumber,
    gained: u64,
    sent: u64,
}

impl Movement {
    fn take_back(self, account: &mut Account) {
        account.balance = account.balance.wrapping_sub(self.gained);
        account.nonce = account.nonce.wrapping_sub(self.sent);
    }
}

/// Leaves out the payment that opens an account, since no earlier state has that.
fn each_movement(slot: Slot, body: &[u8], mut visit: impl FnMut(Movement)) -> Result<(), InvalidBlock> {
    for compact in Compact::read_all(slot, body) {
        let Compact { from, to, amount, fee, .. } = compact?;
        visit(Movement { account: from, gained: amount.wrapping_add(fee).wrapping_neg(), sent: 1 });
        if let Recipient::Known(account) = to {
            visit(Movement { account, gained: amount, sent: 0 });
        }
    }
    Ok(())
}

/// Takes a block's transfers back, as far as they touch these first accounts. Any that were opened since are left out.
/// Blocks may come in any order, and the result must be checked against its header.
pub fn take_back(accounts: &mut [Account], slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
    each_movement(slot, body, |it| {
        accounts.get_mut(it.account as usize).into_iter().for_each(|to| it.take_back(to))
    })
}

/// What a run of blocks did to each account.
#[derive(Default)]
pub struct Sums(Vec<Movement>);

impl Sums {
    pub fn add(&mut self, slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
        each_movement(slot, body, |movement| self.0.push(movement))
    }

    /// One for each account, in order.
    fn net(mut self) -> Vec<Movement> {
        self.0.sort_unstable_by_key(|it| it.account);
        self.0.dedup_by(|next, sum| {
            let is_same = next.account == sum.account;
            if is_same {
                (sum.gained, sum.sent) = (sum.gained.wrapping_add(next.gained), sum.sent + next.sent);
            }
            is_same
        });
        self.0
    }

    /// The bytes for each range of so many accounts. An account that changed has three numbers there: twice its distance
    /// from the last, plus 1 if it has sent anything; its gain, with the sign in the lowest bit; and any count of what it sent.
    pub fn by_range(self, accounts: u32) -> Vec<Vec<u8>> {
        let mut ranges = vec![(0, Vec::new()); accounts.div_ceil(RANGE_ACCOUNTS) as usize];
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

/// The accounts of a few ranges, on their way back to an earlier state.
pub struct Ranges(Vec<Vec<Account>>);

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
        Self(ranges)
    }

    pub fn accounts(&mut self, range: u32) -> &mut [Account] {
        &mut self.0[range as usize]
    }

    pub fn take_back(&mut self, slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
        each_movement(slot, body, |it| {
            let range = self.0.get_mut((it.account / RANGE_ACCOUNTS) as usize);
            if let Some(account) = range.and_then(|all| all.get_mut((it.account % RANGE_ACCOUNTS) as usize)) {
                it.take_back(account);
            }
        })
    }

    /// The same for one range's bytes from [`Sums::by_range`]. `None` if they are malformed.
    pub fn take_back_sums(&mut self, range: u32, mut bytes: &[u8]) -> Option<()> {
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
        (merkle::climb(account.leaf(), number, accounts, &path)? == crown.root()).then_some((account, path))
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
        let leaf = self.get(last).map_or(Hash::ZERO, |account| account.leaf());
        left.fold(leaf, |hash, (_, sibling)| merkle::parent(&sibling, &hash))
    }

    /// With balances and nonces as they were before its last block. It keeps the accounts that were opened since, whose
    /// numbers mean nothing, so it is good only for a [crown](Self::crown) or for [`Ranges`].
    pub fn before(&self, slot: Slot, body: &[u8]) -> Result<Self, InvalidBlock> {
        let mut sums = Sums::default();
        sums.add(slot, body)?;
        let change = |movement: Movement| {
            let mut account = self.get(movement.account).ok_or(InvalidBlock::UnknownAccount)?;
            movement.take_back(&mut account);
            Ok((movement.account, account))
        };
        let changes: Vec<_> = sums.net().into_iter().map(change).collect::<Result<_, _>>()?;
        Ok(self.with(&changes, self.burned, Threads::ONE))
    }

    /// Likewise with these ranges in place of its own.
    pub fn with_ranges(&self, ranges: &Ranges) -> Self {
        let mut changes = Vec::new();
        for (range, accounts) in (0..).zip(&ranges.0) {
            let first = range * RANGE_ACCOUNTS;
            let pairs = accounts.iter().zip(self.tree.accounts_from(first)).zip(first..);
            changes
                .extend(pairs.filter(|((old, own), _)| *old != own).map(|((old, _), number)| (number, *old)));
        }
        self.with(&changes, self.burned, Threads::ONE)
    }
}
