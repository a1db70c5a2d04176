//! What an order offers as its fee.
//!
//! It begins with the least, and adds what a node says is missing. So no payee is looked up, and a node that lies can
//! cost a payer no more than its most.

use std::pin::pin;
use std::time::Instant;

use futures_util::future::poll_immediate;
use tessel_protocol::{Address, Chain, Policy, SignedTransfer, Slot, Transfer};
use tokio::sync::Mutex;
use tokio::time::timeout_at;

use super::purchases::{Purchase, Purchases, Turn};
use super::{PayError, refusal};
use crate::recency::{check_current, live_slot};
use crate::{Client, Error, Nodes, Utc};

/// The numbers of so many orders share one record.
pub const ORDERS_PER_RECORD: u64 = 256;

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

/// What a node has said lately.
#[derive(Clone, Copy)]
pub struct News {
    heard: Instant,
    fee_now: u64,
    live: Option<Slot>,
    /// The slot of the latest proof of the account, and its balance and policy then.
    proved: Option<(Slot, u64, Policy)>,
}

/// What all of a payer's orders know together.
#[derive(Default)]
pub struct Market {
    news: Mutex<Option<News>>,
    purchases: Purchases,
}

pub struct Offer {
    bid: u64,
    /// What its fee covers, each with its turn to buy that.
    extras: Vec<(Extra, Turn)>,
}

impl News {
    /// The chain may be ahead of the clock.
    pub fn present(&self, chain: &Chain) -> Slot {
        chain.slot_at(Utc::now().0).max(self.proved.unwrap_or_default().0)
    }

    pub fn shows_too_little_for(&self, transfer: &Transfer) -> bool {
        self.proved.is_some_and(|(_, balance, _)| Some(balance) < transfer.cost())
    }

    /// Whether the latest proof shows that a node which gives this refusal is behind.
    pub fn belies(&self, code: &str, signed: &SignedTransfer) -> bool {
        self.proved.is_some_and(|(_, _, policy)| match code {
            "no_orders" => policy.takes_orders,
            "not_spending_key" => policy.spending_key == signed.signer,
            "insufficient_funds" => !self.shows_too_little_for(&signed.transfer),
            _ => false,
        })
    }

    /// Fails if no node has proved the account lately. What they say of it may then be long out of date.
    pub fn check_current(&self, chain: &Chain) -> Result<(), Error> {
        self.proved.map_or(Ok(()), |(slot, ..)| check_current(chain, slot, self.live))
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
            let proved = proof.ok().flatten().and_then(|it| {
                Some((
                    node.slot_of(&it.finality.header).ok()?,
                    it.account.balance,
                    it.settings.map(|it| it.policy).unwrap_or_default(),
                ))
            });
            Ok::<_, Error>((status.fee_now, live_slot(node.chain(), &status), proved))
        };
        let (fee_now, live, proved) =
            nodes.ask(deadline.min(Instant::now() + slot), ask).await.unwrap_or_default();
        let proved = news.and_then(|it| it.proved).into_iter().chain(proved).max_by_key(|(slot, ..)| *slot);
        *news.insert(News { heard: Instant::now(), fee_now, live, proved })
    }
}

impl Offer {
    pub fn new(news: &News) -> Self {
        Self { bid: news.fee_now, extras: Vec::new() }
    }

    pub fn fee(&self, chain: &Chain, exactly: Option<u64>, most: Option<u64>) -> Result<u64, PayError> {
        let (fees, most) = (chain.fees(), most.unwrap_or_else(|| default_max_fee(chain)));
        let price =
            |(extra, _): &(Extra, Turn)| if *extra == Extra::Opening { fees.opening } else { fees.record() };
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
        wanted.iter().copied().find(|it| self.extras.iter().all(|(extra, _)| extra != it))
    }

    /// After the refusal of what was `sent` then. If another order is buying the same, this waits for that, and adds nothing.
    pub async fn add(
        &mut self,
        extra: Extra,
        draft: &Transfer,
        market: &Market,
        sent: Instant,
        deadline: Instant,
    ) {
        let purchase = match extra {
            Extra::Opening => Purchase::Account(draft.to),
            Extra::Record => Purchase::Page(draft.from, draft.nonce / ORDERS_PER_RECORD),
        };
        let mut turn = pin!(market.purchases.turn(purchase, sent));
        let turn = match poll_immediate(&mut turn).await {
            Some(turn) => turn,
            None => {
                // Whoever holds a page never waits, so no two orders wait for each other.
                self.extras.retain(|(held, _)| *held != Extra::Record);
                timeout_at(deadline.into(), turn).await.ok().flatten()
            }
        };
        self.extras.extend(turn.map(|turn| (extra, turn)));
    }

    pub fn turns(&self) -> impl Iterator<Item = &Turn> {
        self.extras.iter().map(|(_, turn)| turn)
    }

    /// Its number is used, so those that wait for it need buy nothing.
    pub fn close(self, market: &Market) {
        self.extras.into_iter().for_each(|(_, turn)| market.purchases.complete(turn));
    }

    /// To what would get in now, and to twice `beaten`.
    pub fn raise(&mut self, news: &News, beaten: Option<u64>) {
        self.bid = self.bid.max(news.fee_now).max(beaten.map_or(0, |it| it.saturating_mul(2).max(1)));
    }
}
