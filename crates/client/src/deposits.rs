//! What is paid to one address, block by block, from the verified feed.

use std::time::{Duration, Instant};

use tessel_protocol::{Address, Cursor, Transfer};
use tokio::time::{sleep_until, timeout_at};

use crate::{Client, Error, Feed, Nodes, Utc};

/// Each node is called at most once in this time while it fails.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A node whose last final block is older than this is behind, or the chain has stalled.
const RECENT_SLOTS: u32 = 7;

/// One final block's payments to the address. Save the credits and the cursor in one transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Credits {
    pub deposits: Vec<Transfer>,
    /// What the address itself, or one of its owner's other wallets, has paid.
    pub internal: Vec<Transfer>,
    pub cursor: Cursor,
}

pub struct Deposits {
    feed: Feed,
    address: Address,
    own: Vec<Address>,
    /// The cursor that the caller was last given.
    given: Cursor,
    pause: Duration,
    next_try: Instant,
    /// A fork that is reported once the caller has had the cursor that records it.
    fork: Option<Error>,
}

impl Nodes {
    /// Follows what is paid to `address` after `cursor`. `own` are its owner's other wallets.
    pub fn deposits(&self, address: Address, cursor: Cursor, own: &[Address]) -> Deposits {
        Deposits {
            feed: self.feed(cursor.clone()),
            address,
            own: [own, &[address]].concat(),
            given: cursor,
            pause: RETRY_AFTER / self.clients().len() as u32,
            next_try: Instant::now(),
            fork: None,
        }
    }

    /// The cursor after a recent final block, from which to follow a new address. The certificates before it go unchecked.
    pub async fn cursor_now(&self, deadline: Instant) -> Result<Cursor, Error> {
        loop {
            let next_try = Instant::now() + RETRY_AFTER;
            match self.ask(deadline, recent_cursor).await {
                Err(error) if error.is_passing() && next_try < deadline => sleep_until(next_try.into()).await,
                answer => return answer,
            }
        }
    }
}

async fn recent_cursor(client: &Client) -> Result<Cursor, Error> {
    let behind = || Error::Unreachable("it has no recent final block".into());
    let height = Some(client.endpoint().status().await?.height).filter(|it| it.0 > 0).ok_or_else(behind)?;
    let block = client.block(height).await?.ok_or_else(behind)?;
    let header = &block.finality.header;
    let chain = client.verifier().chain_in(header.epoch())?;
    client.verifier().check_unretired(header.epoch())?;
    if chain.slot_of(header.beat) + RECENT_SLOTS < chain.slot_at(Utc::now().0) {
        return Err(behind());
    }
    Ok(block.verify(&chain, &Cursor::before(&chain, header))?)
}

impl Deposits {
    /// Waits for the next block, at one node after another. At `deadline` it fails with what went wrong last.
    /// A call may be dropped or may fail, and the next goes on with no gap or repeat.
    ///
    /// A fork first brings credits with no transfers, whose cursor stops every later feed, and then the error.
    pub async fn next(&mut self, deadline: Instant) -> Result<Credits, Error> {
        if let Some(fork) = self.fork.take() {
            return Err(fork);
        }
        let mut trouble = Error::Undecided("no further block became final in time".into());
        let transfers = loop {
            let read = async {
                if self.next_try > Instant::now() {
                    sleep_until(self.next_try.into()).await;
                }
                self.feed.next().await
            };
            match timeout_at(deadline.into(), read).await.map_err(|_| trouble)? {
                Ok(block) => break block.transfers,
                Err(fork @ (Error::Forked(_) | Error::Diverged)) if self.feed.cursor() != self.given => {
                    self.fork = Some(fork);
                    break Vec::new();
                }
                Err(
                    end @ (Error::Forked(_) | Error::Diverged | Error::TwoPasts { .. } | Error::WrongCursor),
                ) => {
                    return Err(end);
                }
                Err(error) => (trouble, self.next_try) = (error, Instant::now() + self.pause),
            }
        };
        let received = transfers.into_iter().filter(|it| it.to == self.address);
        let (internal, deposits) = received.partition(|it| self.own.contains(&it.from));
        self.given = self.feed.cursor();
        Ok(Credits { deposits, internal, cursor: self.given.clone() })
    }

    /// See [`Feed::unheard`].
    pub fn unheard(&self) -> Vec<(String, Error)> {
        self.feed.unheard()
    }
}
