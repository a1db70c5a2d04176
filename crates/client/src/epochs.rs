//! The handovers that a client has verified, from the genesis on.
//!
//! A proof is checked in its block's epoch, so the client first fetches the handovers that lead there, from the node
//! that sent the proof. It keeps the first good one for each epoch: only a fork can make a second.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tessel_protocol::{Chain, EpochId, Handover, KnownEpochs, ProofError};
use tokio::time::{sleep, timeout};

use crate::{Endpoint, Error, HandoverPage};

/// The fewest after which a fork among many validators can be spent (E13).
const OLD_AFTER_HANDOVERS: u32 = 32;
const RETRIES: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub(crate) struct Epochs(Mutex<Followed>);

struct Followed {
    /// After the last of the handovers.
    chain: Chain,
    handovers: Vec<Handover>,
    /// The latest epoch whose origin a cursor has vouched for.
    trusted: u32,
}

impl Epochs {
    pub fn new(chain: &Chain) -> Self {
        Self::from(chain.at_genesis().clone())
    }

    /// The program vouches for these, as it would by a cursor.
    pub fn knowing(known: &KnownEpochs) -> Self {
        let (chain, handovers) = (known.chain().clone(), known.handovers().to_vec());
        Self(Mutex::new(Followed { trusted: chain.epoch().number, chain, handovers }))
    }

    fn from(chain: Chain) -> Self {
        Self(Mutex::new(Followed { chain, handovers: Vec::new(), trusted: 0 }))
    }

    fn lock(&self) -> MutexGuard<'_, Followed> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn chain_in(&self, epoch: u32) -> Result<Chain, ProofError> {
        let chain = &self.lock().chain;
        chain.in_epoch(epoch).ok_or(ProofError::OtherEpoch { block: epoch, known: chain.epoch().number })
    }

    pub fn latest(&self) -> Chain {
        self.lock().chain.clone()
    }

    /// The chain as far as a cursor has vouched for it.
    pub fn trusted(&self) -> Chain {
        let Followed { chain, trusted, .. } = &*self.lock();
        chain.in_epoch(*trusted).unwrap_or_else(|| chain.at_genesis().clone())
    }

    pub fn trust(&self, origin: EpochId) {
        if self.has(origin) {
            let trusted = &mut self.lock().trusted;
            *trusted = origin.number.max(*trusted);
        }
    }

    pub fn has(&self, origin: EpochId) -> bool {
        self.chain_in(origin.number).is_ok_and(|it| it.epoch().id() == origin)
    }

    /// Whether keys that have little left to lose may be enough to sign this epoch's blocks.
    pub fn is_old(&self, epoch: u32) -> bool {
        let latest = self.latest();
        let Some(then) = latest.in_epoch(epoch).filter(|_| epoch < latest.epoch().number) else {
            return false;
        };
        let left = then
            .members()
            .iter()
            .filter(|&(number, entry)| latest.members().get(number) != Some(entry))
            .count();
        (left > 0 || latest.size() > then.size())
            && (latest.epoch().number - epoch >= OLD_AFTER_HANDOVERS
                || left + latest.size() - latest.quorum() >= then.quorum())
    }

    /// Those that close these epochs.
    pub fn closing_all(&self, epochs: Range<u32>) -> Vec<Handover> {
        self.lock().handovers.iter().take(epochs.end as usize).skip(epochs.start as usize).cloned().collect()
    }

    pub fn closing(&self, epoch: u32) -> Option<Handover> {
        self.lock().handovers.get(epoch as usize).cloned()
    }

    /// Takes those that are news, as far as they verify.
    fn add(&self, handovers: Vec<Handover>) -> Result<(), ProofError> {
        let followed = &mut *self.lock();
        for handover in handovers {
            if handover.terms.epoch > followed.chain.epoch().number {
                followed.chain = followed.chain.after(&handover)?;
                followed.handovers.push(handover);
            }
        }
        Ok(())
    }

    /// Takes a node's handovers only if they end at this origin, since retired keys can sign others. Says whether the
    /// epoch is known now. The node has `wait` for each page.
    pub async fn reach_origin(&self, node: &Endpoint, trusted: EpochId, wait: Duration) -> bool {
        let trial = Self::from(self.latest());
        let mut known = None;
        while known.replace(trial.latest().epoch().number) < known {
            let reached = timeout(wait, trial.reach(node, trusted.number)).await;
            if let Ok(reached) = reached {
                let handovers = trial.closing_all(0..u32::MAX).into_iter();
                let vouched = handovers.take_while(|it| it.terms.epoch <= trusted.number).collect();
                return reached.is_ok_and(|it| it.epoch().id() == trusted) && self.add(vouched).is_ok();
            }
        }
        false
    }

    /// Behind a load balancer, the handovers may be asked of a node that is a moment behind the one that named the epoch.
    pub async fn reach(&self, node: &Endpoint, epoch: u32) -> Result<Chain, Error> {
        let mut pauses = (0..RETRIES).map(|_| sleep(RETRY_AFTER));
        loop {
            self.fetch(node, epoch).await?;
            if let Ok(chain) = self.chain_in(epoch) {
                return Ok(chain);
            }
            let Some(pause) = pauses.next() else {
                return Err(Error::Undecided(format!(
                    "the node shows no handover that leads to epoch {epoch}, so it may be behind; ask again, or ask another"
                )));
            };
            pause.await;
        }
    }

    /// Goes towards an epoch, as far as the node can lead. Each page must bring the client further, so a node can keep it
    /// busy only with handovers that are true.
    pub async fn fetch(&self, node: &Endpoint, epoch: u32) -> Result<(), Error> {
        self.fetch_telling(node, epoch, || ()).await
    }

    pub async fn fetch_telling(&self, node: &Endpoint, epoch: u32, on_page: impl Fn()) -> Result<(), Error> {
        let mut asked_after = None;
        loop {
            let known = self.lock().chain.epoch().number;
            if known >= epoch || asked_after.replace(known) == Some(known) {
                return Ok(());
            }
            self.add(node.get::<HandoverPage>(&format!("/v1/handovers?after={known}")).await?.handovers)?;
            on_page();
        }
    }
}
