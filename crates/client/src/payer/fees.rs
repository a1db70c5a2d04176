//! What an order offers as its fee.
//!
//! It begins with the least, and adds what a node says is missing. So no payee is looked up, and a node that lies can
//! cost a payer no more than its most.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Instant;

use tessel_protocol::{Address, Chain, Slot, Transfer};
use tokio::sync::{Mutex as Turn, OwnedMutexGuard};
use tokio::time::timeout_at;

use super::{PayError, refusal};
use crate::{Client, Error, Nodes, Utc};

/// The numbers of so many orders share one record.
const PAGE: u64 = 256;

/// Ten times the fee for paying a new account.
pub fn default_max_fee(chain: &Chain) -> u64 {
    chain.fees().with_opening().saturating_mul(10)
}

/// What a transfer may have to pay for, besides itself.
#[derive(Clone, Copy, PartialEq)]
pub enum Extra {
    Opening,
    Record,
}

/// What one order can pay for on behalf of others.
#[derive(PartialEq, Eq, Hash)]
enum Purchase {
    Account(Address),
    Page(Address, u64),
}

/// What a node has said lately.
#[derive(Clone, Copy)]
pub struct News {
    heard: Instant,
    fee_now: u64,
    /// The slot of the latest proof of the account, and its balance then.
    proved: Option<(Slot, u64)>,
}

/// What all of a payer's orders know together.
#[derive(Default)]
pub struct Market {
    news: Turn<Option<News>>,
    buyers: Mutex<HashMap<Purchase, Weak<Turn<()>>>>,
}

pub struct Offer {
    bid: u64,
    extras: Vec<Extra>,
    /// Those for which it has waited for another order.
    awaited: Vec<Extra>,
    turns: Vec<OwnedMutexGuard<()>>,
}

impl News {
    /// The chain may be ahead of the clock.
    pub fn present(&self, chain: &Chain) -> Slot {
        chain.slot_at(Utc::now().0).max(self.proved.unwrap_or_default().0)
    }

    pub fn shows_too_little_for(&self, transfer: &Transfer) -> bool {
        self.proved.is_some_and(|(_, balance)| Some(balance) < transfer.cost())
    }
}

impl Market {
    /// Asks only the first time. A fee that is over a slot old is forgotten, or one crowded moment would cost for ever.
    pub async fn known(&self, nodes: &Nodes, account: Address, deadline: Instant) -> News {
        let known = *self.news.lock().await;
        match known {
            Some(news) if news.heard.elapsed() < nodes.chain().slot_duration() => news,
            Some(news) => News { fee_now: 0, ..news },
            None => self.fresh(nodes, account, deadline).await,
        }
    }

    /// Asks at most once in a quarter of a slot, and so also brings the handovers that set the present fees.
    pub async fn fresh(&self, nodes: &Nodes, account: Address, deadline: Instant) -> News {
        let (mut news, slot) = (self.news.lock().await, nodes.chain().slot_duration());
        if let Some(recent) = news.filter(|it| it.heard.elapsed() < slot / 4) {
            return recent;
        }
        let ask = |node| async move {
            let node: &Client = node;
            let (status, proof) = tokio::join!(node.endpoint().status(), node.account_proof(account));
            let status = status?;
            node.chain_in(status.epoch).await?;
            let proved = proof
                .ok()
                .flatten()
                .and_then(|it| Some((node.slot_of(&it.finality.header).ok()?, it.account.balance)));
            Ok::<_, Error>((status.fee_now, proved))
        };
        let (fee_now, proved) = nodes.ask(deadline.min(Instant::now() + slot), ask).await.unwrap_or_default();
        let proved = news.and_then(|it| it.proved).into_iter().chain(proved).max_by_key(|(slot, _)| *slot);
        *news.insert(News { heard: Instant::now(), fee_now, proved })
    }

    fn turn_to_buy(&self, purchase: Purchase) -> Arc<Turn<()>> {
        let mut buyers = self.buyers.lock().unwrap_or_else(PoisonError::into_inner);
        if buyers.len() == buyers.capacity() {
            buyers.retain(|_, turn| turn.strong_count() > 0);
            let room = buyers.len();
            buyers.reserve(room);
        }
        let known = buyers.entry(purchase).or_default();
        let turn = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turn);
        turn
    }
}

impl Offer {
    pub fn new(news: &News) -> Self {
        Self { bid: news.fee_now, extras: Vec::new(), awaited: Vec::new(), turns: Vec::new() }
    }

    pub fn fee(&self, chain: &Chain, exactly: Option<u64>, most: Option<u64>) -> Result<u64, PayError> {
        let (fees, most) = (chain.fees(), most.unwrap_or_else(|| default_max_fee(chain)));
        let price = |extra: &Extra| if *extra == Extra::Opening { fees.opening } else { fees.record() };
        let needed = self.extras.iter().map(price).fold(fees.least, u64::saturating_add);
        let fee = exactly.unwrap_or(needed.max(self.bid.min(most)));
        let over = || refusal("max_fee", format!("it needs a fee of {fee}, and the most allowed is {most}"));
        if fee <= most { Ok(fee) } else { Err(over()) }
    }

    /// What to add for a refusal. A node that misses both extras names only the record.
    pub fn lacks(&self, code: &str) -> Option<Extra> {
        let wanted: &[_] = match code {
            "opening_fee_missing" => &[Extra::Opening],
            "record_fee_missing" => &[Extra::Record, Extra::Opening],
            _ => &[],
        };
        wanted.iter().copied().find(|it| !self.extras.contains(it))
    }

    /// If another order is buying the same, this one first waits for that, until `patience` at the latest.
    pub async fn add(&mut self, extra: Extra, draft: &Transfer, market: &Market, patience: Instant) {
        let turn = market.turn_to_buy(match extra {
            Extra::Opening => Purchase::Account(draft.to),
            Extra::Record => Purchase::Page(draft.from, draft.nonce / PAGE),
        });
        match Arc::clone(&turn).try_lock_owned() {
            Ok(turn) => self.turns.push(turn),
            Err(_) if self.awaited.contains(&extra) => {}
            Err(_) => {
                self.awaited.push(extra);
                // Two orders that each held what the other waits for would both use up their patience.
                self.turns.clear();
                return drop(timeout_at(patience.into(), turn.lock()).await);
            }
        }
        self.extras.push(extra);
    }

    /// To what would get in now, and to twice `beaten`.
    pub fn raise(&mut self, news: &News, beaten: Option<u64>) {
        self.bid = self.bid.max(news.fee_now).max(beaten.map_or(0, |it| it.saturating_mul(2).max(1)));
    }
}
