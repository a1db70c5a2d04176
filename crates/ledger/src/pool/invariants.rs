//! What must be true of the pool between any two calls.

use super::outbox::Stage;
use super::rank::{Means, Rank, Sender};
use super::{Entry, Key, Pool, is_numbered};

/// The most transfers that one check looks at singly. Which they are changes with each arrival and block.
const CHECKED_TRANSFERS: usize = 32;

impl Pool {
    /// Says which invariant is broken, if any is. It looks at a sample of the transfers.
    pub fn check(&self) -> Result<(), String> {
        self.check_counts().map_err(|broken| format!("the pool {broken}"))?;
        let accounts = u64::from(self.state.summary().accounts.max(1));
        let sender = ((self.arrivals + u64::from(self.slot.0)) % accounts) as u32;
        let first = Key { sender, nonce: 0, arrival: 0 };
        let mut sample =
            self.entries.range(first..).chain(self.entries.range(..first)).take(CHECKED_TRANSFERS);
        sample.try_for_each(|(&key, entry)| {
            self.check_entry(key, entry)
                .map_err(|broken| format!("the pool's transfer {} {broken}", entry.id))
        })
    }

    fn check_counts(&self) -> Result<(), &'static str> {
        require(self.keys.len() == self.len(), "has more or fewer ids than transfers")?;
        require(self.numbers.len() == self.senders.len(), "has more or fewer addresses than senders")?;
        require(self.senders.len() <= self.len(), "keeps a sender that has no transfer")?;
        require(self.room.len() == self.len(), "has filed more or fewer transfers than it holds")?;
        require(self.len() <= self.limit, "is over its limit")
    }

    fn check_entry(&self, key: Key, entry: &Entry) -> Result<(), &'static str> {
        let (transfer, is_numbered) = (&entry.signed.transfer, is_numbered(key.nonce));
        let account = self.state.get(key.sender).ok_or("has no account")?;
        let sender = self.senders.get(&key.sender).ok_or("has no sender")?;
        require(self.keys.get(&entry.id) == Some(&key), "cannot be found by its id")?;
        require(
            (account.address, key.nonce) == (transfer.from, transfer.nonce),
            "is filed under another's key",
        )?;
        require(sender.account == Means::from(account), "is judged by an old balance or nonce")?;
        require(
            sender.held > 0 && (sender.numbered > 0 || !is_numbered || !entry.runnable),
            "is not counted as its sender's",
        )?;
        require(transfer.nonce >= account.nonce, "has a nonce that is used")?;
        require(transfer.last_valid_slot > self.slot, "has expired")?;
        require(
            !entry.runnable || is_numbered || transfer.nonce < sender.ahead.nonce,
            "is runnable, and not counted as paid",
        )?;
        require(self.room.files(key, entry), "is not filed by its rank")?;
        require(
            sender.is_stale || is_numbered || entry.earned == sender.has_earned(key.nonce, 0),
            "is judged by old credit",
        )?;
        let is_only_plain =
            sender.numbered == 0 && key.nonce == account.nonce && sender.ahead.nonce == key.nonce + 1;
        let is_sole = entry.runnable && (sender.held == 1 || is_only_plain);
        require(
            sender.is_stale
                || !is_sole
                || transfer.cost() == account.balance.checked_sub(sender.ahead.balance),
            "leaves its sender another balance than the pool thinks",
        )?;
        require(sender.valid_until <= transfer.last_valid_slot, "would outlive its last slot")?;
        if entry.runnable && entry.stage == Stage::Waiting {
            require(sender.outbox.holds(key, entry), "can run, and waits where no block looks")?;
            require(
                !self.release.is_reviewed || self.has_one_going(key, sender),
                "can run, and its wallet has none that is queued or sent",
            )?;
        }
        let payable = !is_numbered && sender.account.can_pay(transfer);
        require(
            !(payable && matches!(entry.rank, Rank::Resting { .. })),
            "can be paid, and is the first to go",
        )
    }

    /// Among the runnable transfers of this one's kind. Of plain ones only the first counts, since the others wait for it.
    fn has_one_going(&self, key: Key, sender: &Sender) -> bool {
        let span = match is_numbered(key.nonce) {
            true if sender.outbox.has_sent_a_numbered() => return true,
            true => Key::numbered(key.sender),
            false => Key::rivals(key.sender, sender.account.nonce),
        };
        self.entries.range(span).any(|(_, entry)| entry.runnable && entry.stage != Stage::Waiting)
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(otherwise)
}
