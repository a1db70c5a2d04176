//! Paying an account's numbered orders, with no journal.
//!
//! The chain pays each number at most once. So signing an order again is always safe, and every kind of trouble is met
//! in one way: by another round, if need be with a new signature or a new connection.

mod fees;
mod lines;
mod old_orders;
mod purchases;
mod repeats;
mod rounds;

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures_util::stream::{self, Stream, StreamExt};
use tessel_protocol::{Address, Choice, Payee, Receipt, Serial, Slot, Transfer, Wallet};
use tokio::sync::Semaphore;

use crate::{Error, Nodes, Problem};
pub use fees::{ORDERS_PER_RECORD, default_max_fee};

/// So many orders are on their way at most, and no more than a slot holds. A backlog of its own would raise its fees.
const MOST_AT_ONCE: usize = 20_000;
const ORDER_BYTES: usize = 100;
/// Each order that was paid with other terms takes a request of its own.
const LOOK_UPS_AT_ONCE: usize = 16;

/// It may move on while an order waits.
type Deadline<'a> = &'a (dyn Fn() -> Instant + Sync);

/// A payment that its account's owner has numbered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Order {
    /// Any up to [`Serial::LAST_ORDER`]. Numbers that lie close together cost the least fee.
    pub number: u64,
    /// With its tag, if any. It parses from a plain or a tagged address.
    pub to: Payee,
    pub amount: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Paid {
    /// It has been verified. Give it [`Verifier::handovers`](crate::Verifier::handovers) before you save it.
    pub receipt: Receipt,
    /// Whether an earlier call seems to have made the payment. That is the nodes' word, so keep no books by it.
    pub is_repeat: bool,
}

/// Only the first two are proved, and final. After the others the order may still be paid: ask again, or cancel it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PayError {
    #[error(
        "this order was PAID with other terms: {} to {}{}; give this payment a number of its own",
        .0.transfer.amount, .0.transfer.to, .0.transfer.tag.map(|tag| format!(" with tag {tag}")).unwrap_or_default()
    )]
    OtherTerms(Box<Receipt>),
    #[error("this order was cancelled, and can never be paid; give the payment a new number")]
    Cancelled(Box<Receipt>),
    #[error("{0}")]
    Refused(Problem),
    #[error(transparent)]
    Undecided(#[from] Error),
}

/// How an order that was to be cancelled has ended, for good.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Cancellation {
    /// The receipt of a transfer of 0 to the account itself, which has used the number.
    Cancelled(Receipt),
    /// It was paid first.
    TooLate(Receipt),
}

/// Pays one account's orders. Any number of payers may do so at once, on any machines, with only the key in common.
///
/// It must be used inside a Tokio runtime. Clones share their connections, so make one for each program.
///
/// ```no_run
/// # use std::time::{Duration, Instant};
/// # use tessel_client::{Nodes, Order, Payer};
/// # async fn run(nodes: Nodes, key: tessel_protocol::Wallet) -> Result<(), Box<dyn std::error::Error>> {
/// let payer = Payer::new(nodes, key);
/// let order = Order { number: 8812, to: "tslt1...".parse()?, amount: 120 };
/// let paid = payer.pay(order, Instant::now() + Duration::from_secs(120)).await?;
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Payer {
    account: Address,
    max_fee: Option<u64>,
    fee: Option<u64>,
    has_closed_old_orders: bool,
    signs_apart: bool,
    shared: Arc<Shared>,
}

struct Shared {
    nodes: Nodes,
    key: Wallet,
    window: usize,
    room: Semaphore,
    lines: lines::Lines,
    market: fees::Market,
    repeats: repeats::Repeats,
    look_ups: Semaphore,
}

impl Payer {
    /// For the key's own account.
    pub fn new(nodes: Nodes, key: Wallet) -> Self {
        let window = (nodes.chain().parameters().slot_bytes as usize / ORDER_BYTES).clamp(1, MOST_AT_ONCE);
        let (account, room, lines) = (key.address(), Semaphore::new(window), lines::Lines::to(&nodes));
        let ((market, repeats), look_ups) = (Default::default(), Semaphore::new(LOOK_UPS_AT_ONCE));
        let shared = Arc::new(Shared { nodes, key, window, room, lines, market, repeats, look_ups });
        Self { account, max_fee: None, fee: None, has_closed_old_orders: false, signs_apart: false, shared }
    }

    /// Pays from the account whose spending key this payer has.
    pub fn for_account(self, account: Address) -> Self {
        Self { account, ..self }
    }

    /// The most to burn for one order, in place of [`default_max_fee`]. A node that lies can make it burn that much.
    pub fn with_max_fee(self, max_fee: u64) -> Self {
        Self { max_fee: Some(max_fee), ..self }
    }

    /// Burns exactly this for each, whatever the nodes say.
    pub fn with_fee(self, fee: u64) -> Self {
        Self { fee: Some(fee), ..self }
    }

    /// Lets [`Self::set`] allow orders although the account has paid some before a fork.
    // It gains orders on the chain that follows a fork. Off, since that chain would pay each old number again. Give it once
    // your books have closed those. See journal/616.
    pub fn with_old_orders_closed(self) -> Self {
        Self { has_closed_old_orders: true, ..self }
    }

    /// Signs other transfers than a second payer of the same orders would, so that the receipt shows which came first.
    // It gains a `Paid::is_repeat` that no lagging node misleads. Off, since nodes carry workers' equal transfers only
    // once. Give it for a single payment. See journal/B2011.
    pub fn signing_apart(self) -> Self {
        Self { signs_apart: true, ..self }
    }

    pub fn account(&self) -> Address {
        self.account
    }

    /// Pays an order unless it is paid already, and returns its receipt either way. Call it for any number at once.
    pub async fn pay(&self, order: Order, deadline: Instant) -> Result<Paid, PayError> {
        self.pay_until(order, &|| deadline).await
    }

    async fn pay_until(&self, order: Order, deadline: Deadline<'_>) -> Result<Paid, PayError> {
        let Order { number, to, amount } = order;
        let last_valid_slot = if self.signs_apart { by_chance() } else { Slot(0) };
        let draft = Transfer { last_valid_slot, ..self.draft(Serial::Order(number), to, amount)? };
        let paid = self.settle(draft, deadline).await?;
        let transfer = &paid.receipt.transfer;
        if (transfer.to, transfer.tag, transfer.amount) == (to.address, to.tag, amount) {
            Ok(paid)
        } else if is_cancellation(transfer) {
            Err(PayError::Cancelled(paid.receipt.into()))
        } else {
            Err(PayError::OtherTerms(paid.receipt.into()))
        }
    }

    /// [`Self::pay`] for each, with the results in the order in which they come. One is given up once it has had
    /// `patience`, and none has been paid for as long.
    pub fn pay_all<I: IntoIterator<Item = Order>>(
        &self,
        orders: I,
        patience: Duration,
    ) -> impl Stream<Item = (Order, Result<Paid, PayError>)> + use<I> {
        let (payer, last_paid) = (self.clone(), Arc::new(Mutex::new(Instant::now())));
        let pay = move |order| {
            let (payer, last_paid) = (payer.clone(), Arc::clone(&last_paid));
            async move {
                let last_paid = || last_paid.lock().unwrap_or_else(PoisonError::into_inner);
                let began = Instant::now();
                let end = payer.pay_until(order, &|| began.max(*last_paid()) + patience).await;
                if end.is_ok() {
                    *last_paid() = Instant::now();
                }
                (order, end)
            }
        };
        stream::iter(orders).map(pay).buffer_unordered(self.shared.window)
    }

    /// Uses an order's number up, unless its payment comes first. It need never have been sent.
    pub async fn cancel(&self, number: u64, deadline: Instant) -> Result<Cancellation, PayError> {
        let to = Payee { address: self.account, tag: None };
        let Paid { receipt, .. } =
            self.settle(self.draft(Serial::Order(number), to, 0)?, &|| deadline).await?;
        Ok(match is_cancellation(&receipt.transfer) {
            true => Cancellation::Cancelled(receipt),
            false => Cancellation::TooLate(receipt),
        })
    }

    /// Changes the account's settings to what `change` makes of the present ones, and waits until that is final.
    /// It takes the account's own key. [`Choice::of`] reads the new settings from the receipt's transfer.
    pub async fn set(
        &self,
        change: impl Fn(Choice) -> Choice,
        deadline: Instant,
    ) -> Result<Receipt, PayError> {
        if self.shared.key.address() != self.account {
            return Err(refusal("malformed", "only the account's own key can change its settings"));
        }
        let nodes = &self.shared.nodes;
        let proof = nodes.ask(deadline, |node| node.account_proof(self.account)).await?;
        let settings = proof.and_then(|it| it.settings);
        let (mut number, mut present) =
            settings.map_or_else(Default::default, |it| (it.changes, it.policy.choice()));
        if change(present).takes_orders && !present.takes_orders && !self.has_closed_old_orders {
            nodes.check_no_old_orders(self.account, deadline).await?;
        }
        // A node that lags proves old settings. The receipt of each change that it has missed then shows the next.
        loop {
            // By chance, or the receipt of an equal change that has since been undone could pass for this one's.
            let draft = change(present).transfer(nodes.chain().id(), self.account, number, 0, by_chance());
            let draft = draft.ok_or_else(|| refusal("overflow", "the account has made its last change"))?;
            let Paid { receipt, is_repeat } = self.settle(draft, &|| deadline).await?;
            if !is_repeat {
                return Ok(receipt);
            }
            (number, present) = (number + 1, Choice::of(&receipt.transfer).unwrap_or(present));
        }
    }

    fn draft(
        &self,
        serial: Serial,
        Payee { address: to, tag }: Payee,
        amount: u64,
    ) -> Result<Transfer, PayError> {
        let nonce =
            serial.nonce().ok_or_else(|| refusal("malformed", "an order's number must be below 2^63"))?;
        if to.is_weak() {
            return Err(refusal(
                "weak_address",
                "anyone can sign for that payee, which is a key of low order",
            ));
        }
        let (chain, from) = (self.shared.nodes.chain().id(), self.account);
        Ok(Transfer { chain, from, to, amount, fee: 0, nonce, last_valid_slot: Slot(0), tag })
    }
}

/// Whether an order's transfer only uses its number up.
pub fn is_cancellation(transfer: &Transfer) -> bool {
    matches!(transfer.serial(), Serial::Order(_)) && (transfer.to, transfer.amount) == (transfer.from, 0)
}

/// What to add to a last valid slot, so that another payer is unlikely to sign the same transfer.
fn by_chance() -> Slot {
    Slot(RandomState::new().hash_one(()) as u32 % 256)
}

fn refusal(code: &str, message: impl ToString) -> PayError {
    PayError::Refused(Problem::new(code, message, false))
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;

    use super::*;
    use crate::Verifier;

    #[tokio::test]
    async fn an_order_that_no_block_could_hold_is_refused_on_any_thread_with_nothing_sent() {
        let nodes = Nodes::new(&["http://127.0.0.1:0"], &Verifier::new(fixture::credulous_chain(4))).unwrap();
        let (payer, to) = (Payer::new(nodes, Wallet::dev(0)), |address| Payee { address, tag: None });
        let orders = [
            Order { number: Serial::LAST_ORDER + 1, to: to(Wallet::dev(1).address()), amount: 1 },
            Order { number: 1, to: to(fixture::weak_addresses()[0]), amount: 1 },
        ];
        let mut ends: Vec<_> =
            tokio::spawn(payer.pay_all(orders, Duration::ZERO).map(|it| it.1).collect()).await.unwrap();
        let other = payer.for_account(Wallet::dev(2).address());
        ends.push(
            tokio::spawn(async move { other.set(|it| it, Instant::now()).await.map(|_| panic!()) })
                .await
                .unwrap(),
        );
        assert!(ends.iter().all(|end| matches!(end, Err(PayError::Refused(_)))), "{ends:?}");
    }
}
