//! What a client asks all of its nodes before it believes a proof from one.
//!
//! Keys that have left can sign a second past, whose signatures are as good as the true one's. A node can hide the
//! handovers that show their leaving, show forged ones, or show a forged block between true ones. So the client takes the
//! handovers of all its nodes, stops if those conflict, and believes no block of an old epoch for its signatures alone.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::future::{FutureExt, OptionFuture, select_ok, try_join_all};
use tessel_protocol::{Chain, Checkpoint, Header, Height, ProofError, SeenFork, Time};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard, WaitForCancellationFutureOwned};

use crate::endpoint::persist;
use crate::parting::{is_past_the_close, is_spent, parting};
use crate::{Client, Error, Utc, Verifier};

/// How long a node has to answer, and then again for as long as handovers come.
const TURN: Duration = Duration::from_secs(4);
/// A node that has failed is asked no more often than this.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long after one node the next is asked for a page of headers too.
const STAGGER: Duration = Duration::from_millis(250);
/// For how long a node's answer stands on a chain with no epochs, which must change its rules before a key can leave.
const FIXED_SET_MS: u64 = 600_000;
/// Enough for the links of 50 busy epochs.
const MAX_ANCHORS: usize = 100_000;

pub(crate) struct Panel {
    members: Vec<Arc<Member>>,
    /// Blocks from which hashes lead to a handover: one for each page that was read.
    anchors: Mutex<BTreeMap<Height, Checkpoint>>,
    /// The member that gave the last page.
    quickest: AtomicUsize,
}

struct Member {
    node: Client,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    /// The client's epoch and the time when the node last had no other handovers.
    agreed: Option<(u32, Time)>,
    /// Its handover and the client's, for one epoch.
    conflict: Option<SeenFork>,
    failed_at: Option<Instant>,
    /// It let its last turn pass. It is still asked, but not waited for, or it could stop any client.
    is_silent: bool,
    /// The open question, and what ends with its turn.
    question: Option<(JoinHandle<()>, CancellationToken)>,
}

impl Panel {
    pub fn new(nodes: &[Client]) -> Self {
        let member = |node: &Client| Arc::new(Member { node: node.clone(), record: Mutex::default() });
        Self { members: nodes.iter().map(member).collect(), anchors: Mutex::default(), quickest: 0.into() }
    }

    /// Takes the handovers of every node that may have news, and fails if they conflict.
    pub async fn agree(&self) -> Result<(), Error> {
        loop {
            let epoch = self.verifier().latest().epoch().number;
            let hear = |member| async move {
                OptionFuture::from(Member::ask_if_due(member)).await;
                member.check_no_conflict()
            };
            try_join_all(Vec::from_iter(self.members.iter().map(hear))).await?;
            if self.verifier().latest().epoch().number == epoch {
                return Ok(());
            }
        }
    }

    /// Fails if the header is of an old epoch, and not of the past that the handovers vouch for. A link may take an epoch's
    /// headers, so it is given up if all the nodes say that they have the block. An honest one then does.
    pub async fn confirm(&self, header: &Header) -> Result<(), Error> {
        let latest = self.verifier().latest();
        if !self.verifier().epochs().is_old(header.epoch()) {
            return Ok(());
        }
        let next = self.verifier().chain_in(header.epoch() + 1)?;
        if is_past_the_close(&latest, header) || header.height <= latest.of(header).epoch().height {
            return Err(ProofError::BrokenChain.into());
        }
        let words = self
            .members
            .iter()
            .map(|it| it.node.endpoint().ancestors(header.checkpoint(), header.height - 1));
        let words = try_join_all(Vec::from_iter(words));
        tokio::select! {
            biased;
            linked = self.link(&next, header) => linked,
            Ok(_) = words => Ok(()),
        }
    }

    /// Follows the hashes back to the header's height, from the origin of the `next` epoch.
    async fn link(&self, next: &Chain, header: &Header) -> Result<(), Error> {
        let close = next.epoch().height;
        let nearest = lock(&self.anchors).range(header.height..close).next().map(|(&at, &it)| (at, it));
        let (mut height, mut block) = nearest.unwrap_or((close, next.origin()));
        while height > header.height {
            let page = self.page(block, header.height).await?;
            (height, block) = (page[0].height - 1, page[0].parent);
            let mut anchors = lock(&self.anchors);
            if anchors.len() >= MAX_ANCHORS {
                anchors.clear();
            }
            // A feed wants the blocks of the last page next.
            let kept = if height == header.height { page.len() } else { 1 };
            anchors.extend(page[..kept].iter().map(|it| (it.height - 1, it.parent)));
        }
        if block == header.checkpoint() { Ok(()) } else { Err(ProofError::BrokenChain.into()) }
    }

    /// From whichever node is quickest, so that none can draw a link out.
    async fn page(&self, last: Checkpoint, after: Height) -> Result<Vec<Header>, Error> {
        let (first, count) = (self.quickest.load(Relaxed), self.members.len());
        let ask = |place: usize| async move {
            if place > 0 {
                sleep(place as u32 * STAGGER).await;
            }
            let at = (first + place) % count;
            self.members[at].node.endpoint().ancestors(last, after).await.map(|page| (at, page))
        };
        let ((at, page), _) = select_ok(Vec::from_iter((0..count).map(|place| ask(place).boxed()))).await?;
        self.quickest.store(at, Relaxed);
        Ok(page)
    }

    fn verifier(&self) -> &Verifier {
        self.members[0].node.verifier()
    }
}

impl Member {
    /// Only an origin that the program trusts can tell which of two pasts is the second.
    fn check_no_conflict(&self) -> Result<(), Error> {
        match &lock(&self.record).conflict {
            Some(fork) if !is_spent(&self.node.verifier().epochs().trusted(), fork) => {
                Err(Error::TwoPasts { url: self.node.endpoint().url(), epoch: fork.epoch })
            }
            _ => Ok(()),
        }
    }

    /// Returns the end of its turn, if that is to be waited for. The question goes on though its caller is dropped.
    fn ask_if_due(self: &Arc<Self>) -> Option<WaitForCancellationFutureOwned> {
        let (mut record, latest) = (lock(&self.record), self.node.verifier().latest());
        let (epoch, since) = record.agreed.unwrap_or((0, latest.genesis().start));
        // Seats change once in an epoch, and one change leaves no quorum free to sign again.
        let lasts = match latest.parameters().epoch_slots {
            0 => FIXED_SET_MS,
            slots => u64::from(slots) * latest.slot_ms(),
        };
        if epoch == latest.epoch().number && Utc::now().0 < since + lasts
            || record.conflict.is_some()
            || record.failed_at.is_some_and(|at| at.elapsed() < RETRY_AFTER)
        {
            return None;
        }
        if record.question.as_ref().is_none_or(|(task, _)| task.is_finished()) {
            let turn = CancellationToken::new();
            record.question = Some((tokio::spawn(Arc::clone(self).ask(turn.clone().drop_guard())), turn));
        }
        let (_, turn) = record.question.as_ref().filter(|_| !record.is_silent)?;
        Some(turn.clone().cancelled_owned())
    }

    /// An answer that comes after the turn still counts.
    async fn ask(self: Arc<Self>, turn: DropGuard) {
        let (node, began) = (&self.node, Utc::now().0);
        let known = || node.verifier().latest().epoch().number;
        let compare = || async {
            // Handovers that do not verify may go on from another past.
            let followed = node.follow().await;
            let epoch = known();
            match parting(node).await? {
                None => followed.map(|()| (epoch, None)),
                conflict => Ok((epoch, conflict)),
            }
        };
        // One broken connection must not hide what the node knows.
        let mut answer = Box::pin(async {
            match persist(compare).await {
                Err(_) => persist(compare).await,
                answer => answer,
            }
        });
        let mut turn = Some(turn);
        let answer = loop {
            let before = known();
            match timeout(TURN, &mut answer).await {
                Ok(answer) => break answer,
                Err(_) if known() > before => {}
                Err(_) => {
                    lock(&self.record).is_silent = true;
                    turn.take();
                }
            }
        };
        let mut record = lock(&self.record);
        (record.is_silent, record.question) = (turn.is_none(), None);
        record.failed_at = answer.is_err().then(Instant::now);
        if let Ok((epoch, conflict)) = answer {
            (record.agreed, record.conflict) = (Some((epoch, began)), conflict);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
