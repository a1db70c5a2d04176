//! Room that all clients share: connections, seats in the waiting room, or bytes.
//!
//! There is one rule. When a quota is full, the client that holds most of it loses the connection
//! that holds most, unless the asker holds at least half as much itself. So among `n` clients each
//! can have `1 / 2n` of every quota, whatever the others do. The factor of two keeps clients of about
//! one size from evicting each other in turn.
//!
//! What an evicted connection held counts as free at once. Its task is woken, and drops it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;

use futures_util::task::AtomicWaker;

use super::{Rejection, lock};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Resource {
    #[error("it has too many connections")]
    Connections,
    #[error("too many transfers are being waited on")]
    Seats,
    #[error("its buffers are full")]
    Bytes,
}

impl Resource {
    /// How a client can do with less of it.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Connections => "close idle connections, and send many transfers in one batch or stream",
            Self::Seats => "let earlier transfers settle before you send more",
            Self::Bytes => "send and read without pausing, and ask for less at once",
        }
    }
}

/// One client on one connection. It is what gets evicted.
pub struct Holder {
    /// Lower is older.
    number: u64,
    pub client: IpAddr,
    evicted_for: OnceLock<Resource>,
    task: Arc<AtomicWaker>,
}

impl Holder {
    pub fn new(number: u64, client: IpAddr) -> Self {
        Self { number, client, evicted_for: OnceLock::new(), task: Arc::default() }
    }

    /// The next client on the same connection, which is a proxy's.
    pub fn successor(&self, number: u64, client: IpAddr) -> Self {
        Self { task: Arc::clone(&self.task), ..Self::new(number, client) }
    }

    /// Only one task is woken, so this is for the one that serves the connection.
    pub fn wake_on_eviction(&self, waker: &Waker) {
        self.task.register(waker);
    }

    pub fn eviction(&self) -> Option<Rejection> {
        self.evicted_for.get().copied().map(Rejection::Evicted)
    }
}

pub struct Quota {
    resource: Resource,
    book: Mutex<Book>,
}

/// Part of a quota, until it is dropped or its holder is evicted.
pub struct Claim {
    quota: Arc<Quota>,
    holder: Arc<Holder>,
    amount: usize,
    lot: Option<Lot>,
}

/// Names something that several may hold, such as a block's JSON. It takes room once, and counts in
/// full towards what each of them holds.
pub type Lot = usize;

#[derive(Default)]
struct Book {
    most: usize,
    most_each: usize,
    used: usize,
    evictions: u64,
    accounts: HashMap<IpAddr, Account>,
    /// The same, by their rank. The heaviest is last.
    ranks: BTreeSet<(Rank, IpAddr)>,
    claims_on: HashMap<Lot, usize>,
}

struct Account {
    total: usize,
    /// The number of its first holder. Among equals, the oldest is evicted.
    since: u64,
    holdings: BTreeMap<u64, Holding>,
}

type Rank = (usize, Reverse<u64>);

impl Account {
    fn set_total(&mut self, total: usize, client: IpAddr, ranks: &mut BTreeSet<(Rank, IpAddr)>) {
        ranks.remove(&((std::mem::replace(&mut self.total, total), Reverse(self.since)), client));
        ranks.extend((total > 0).then_some(((total, Reverse(self.since)), client)));
    }

    /// The oldest of those that hold most. Connections are all alike, and there may be thousands.
    fn heaviest(&self) -> Option<&Holding> {
        let rivals = if self.total == self.holdings.len() { 1 } else { usize::MAX };
        self.holdings.values().take(rivals).min_by_key(|holding| Reverse(holding.total))
    }
}

struct Holding {
    holder: Arc<Holder>,
    total: usize,
    /// The part of `total` that is in lots.
    lots: Vec<(Lot, usize)>,
}

impl Quota {
    pub fn new(resource: Resource, most: usize, most_each: usize) -> Arc<Self> {
        Arc::new(Self { resource, book: Mutex::new(Book { most, most_each, ..Book::default() }) })
    }

    /// Nobody loses anything by this, until another asks for room.
    pub fn resize(&self, most: usize, most_each: usize) {
        let mut book = lock(&self.book);
        (book.most, book.most_each) = (most, most_each);
    }

    pub fn take(
        self: &Arc<Self>,
        holder: &Arc<Holder>,
        amount: usize,
        lot: Option<Lot>,
    ) -> Result<Claim, Rejection> {
        if amount > 0 {
            self.make_room(holder, amount, lot)?;
        }
        Ok(Claim { quota: Arc::clone(self), holder: Arc::clone(holder), amount, lot })
    }

    /// Takes one, however much the client holds, and at the cost of its own oldest if it holds most.
    /// This is for a new connection, which cannot be told no before it has said what it wants.
    pub fn barge_in(self: &Arc<Self>, holder: &Arc<Holder>) -> Claim {
        let mut book = lock(&self.book);
        book.add(holder, 1, None);
        if book.used > book.most {
            book.evict_if_over(0, self.resource);
        }
        Claim { quota: Arc::clone(self), holder: Arc::clone(holder), amount: 1, lot: None }
    }

    /// Fails for a client that has barged in beyond its own limit.
    pub fn check(&self, client: IpAddr) -> Result<(), Rejection> {
        let book = lock(&self.book);
        let within = book.held_by(client) <= book.most_each;
        if within { Ok(()) } else { Err(Rejection::ShareUsed(self.resource)) }
    }

    /// Whether a client has used seven eighths of its share.
    pub fn is_nearly_used_by(&self, client: IpAddr) -> bool {
        let book = lock(&self.book);
        book.held_by(client) >= book.most_each - book.most_each / 8
    }

    pub fn used(&self) -> usize {
        lock(&self.book).used
    }

    pub fn evictions(&self) -> u64 {
        lock(&self.book).evictions
    }

    fn make_room(&self, holder: &Arc<Holder>, amount: usize, lot: Option<Lot>) -> Result<(), Rejection> {
        let mut book = lock(&self.book);
        if amount > book.most {
            return Err(Rejection::Busy("its buffers are full, since this is larger than all of them"));
        }
        // Read under the lock, so that nothing is booked to a holder whose claims were written off.
        holder.eviction().map_or(Ok(()), Err)?;
        let held = book.held_by(holder.client);
        let adds =
            |book: &Book| if lot.is_some_and(|lot| book.claims_on.contains_key(&lot)) { 0 } else { amount };
        if held + amount > book.most_each {
            return Err(Rejection::ShareUsed(self.resource));
        }
        while book.used + adds(&book) > book.most {
            // One large request could otherwise clear the quota of clients who hold next to nothing.
            let sure_share = book.most / (2 * book.accounts.len());
            if !book.evict_if_over(sure_share.max(2 * held), self.resource) {
                return Err(Rejection::ShareUsed(self.resource));
            }
        }
        book.add(holder, amount, lot);
        Ok(())
    }
}

impl Claim {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Takes more or gives some back. Not for a lot.
    pub fn resize(&mut self, amount: usize) -> Result<(), Rejection> {
        if amount < self.amount {
            lock(&self.quota.book).remove(&self.holder, self.amount - amount, None);
            self.amount = amount;
        }
        self.grow(amount - self.amount)
    }

    /// Takes more, which is given back with the rest. Not for a lot.
    pub fn grow(&mut self, by: usize) -> Result<(), Rejection> {
        self.amount += std::mem::take(&mut self.quota.take(&self.holder, by, None)?.amount);
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.amount > 0 {
            lock(&self.quota.book).remove(&self.holder, self.amount, self.lot);
        }
    }
}

impl Book {
    fn held_by(&self, client: IpAddr) -> usize {
        self.accounts.get(&client).map_or(0, |account| account.total)
    }

    fn add(&mut self, holder: &Arc<Holder>, amount: usize, lot: Option<Lot>) {
        let open = || Account { total: 0, since: holder.number, holdings: BTreeMap::new() };
        let account = self.accounts.entry(holder.client).or_insert_with(open);
        account.set_total(account.total + amount, holder.client, &mut self.ranks);
        let open = || Holding { holder: Arc::clone(holder), total: 0, lots: Vec::new() };
        let holding = account.holdings.entry(holder.number).or_insert_with(open);
        holding.total += amount;
        holding.lots.extend(lot.map(|lot| (lot, amount)));
        let claims = lot.map_or(1, |lot| *self.claims_on.entry(lot).and_modify(|n| *n += 1).or_insert(1));
        if claims == 1 {
            self.used += amount;
        }
    }

    /// Does nothing for a holder that was evicted from this book.
    fn remove(&mut self, holder: &Holder, amount: usize, lot: Option<Lot>) {
        let Some(account) = self.accounts.get_mut(&holder.client) else { return };
        let Some(holding) = account.holdings.get_mut(&holder.number) else { return };
        holding.total -= amount;
        if let Some(place) = holding.lots.iter().position(|&(held, _)| Some(held) == lot) {
            holding.lots.swap_remove(place);
        }
        if holding.total == 0 {
            account.holdings.remove(&holder.number);
        }
        account.set_total(account.total - amount, holder.client, &mut self.ranks);
        if account.total == 0 {
            self.accounts.remove(&holder.client);
        }
        let claims = lot.map_or(0, |lot| *self.claims_on.entry(lot).and_modify(|n| *n -= 1).or_default());
        if claims == 0 {
            self.used -= amount;
            lot.map(|lot| self.claims_on.remove(&lot));
        }
    }

    /// Evicts from the client that holds most, if that is more than `floor`.
    fn evict_if_over(&mut self, floor: usize, resource: Resource) -> bool {
        let heaviest = self.ranks.last().filter(|((total, _), _)| *total > floor);
        let victim = heaviest.and_then(|(_, client)| self.accounts[client].heaviest());
        let Some(victim) = victim else { return false };
        let (holder, mut rest) = (Arc::clone(&victim.holder), victim.total);
        for (lot, amount) in victim.lots.clone() {
            self.remove(&holder, amount, Some(lot));
            rest -= amount;
        }
        self.remove(&holder, rest, None);
        self.evictions += 1;
        holder.evicted_for.get_or_init(|| resource);
        holder.task.wake();
        true
    }
}

#[cfg(test)]
mod tests;
