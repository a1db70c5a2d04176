//! Several nodes, of which any may be down, slow or lying. [`Failover`] says which to call, and when.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::stream::{self, SelectAll, Stream, StreamExt};
use tessel_protocol::{
    AccountProof, Address, Chain, Cursor, FailureProof, Height, Serial, SignedTransfer, Slot, Time,
};
use tokio::time::{sleep, sleep_until, timeout};

use crate::lookout::EVIDENCE_TIME;
use crate::panel::TURN;
use crate::{
    Client, Error, Failover, Feed, Heard, Outcome, Patience, Roster, Utc, Verifier, Watch, is_choosy,
};

/// How long a node is asked to hold a request open, and the least time between two such requests.
const WAIT: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(500);
/// After a node's first failure in a survey. It doubles with each.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// How long a silent node has to contradict a refusal. One that is catching up holds its answer for a slot.
const LAST_WORD_SLOTS: u32 = 2;
/// How long the other nodes have to prove a later nonce than the first did. One that is frozen costs this much.
const SECOND_OPINION: Duration = Duration::from_secs(4);
/// A deadline that leaves no time for an answer is stretched by up to this, and among several nodes by the [`TURN`] for
/// which one that hangs holds up the first proof. All calls with that deadline share it.
const FIRST_WORD: Duration = Duration::from_secs(4);
/// Besides one for each node, so many calls may fail on the way before a question does. A proxy may drop any one.
const SPARE_CALLS: usize = 4;

/// The nodes that one wallet or exchange knows. Clones share what they learn of them.
///
/// While one of them is honest, up to date and answers within 4 s, validators that have left can forge no proof for it.
#[derive(Clone)]
pub struct Nodes {
    clients: Vec<Client>,
    roster: Arc<Mutex<Roster>>,
    first_word: Duration,
}

/// What came of sending a transfer. Only a receipt in `outcome`, or a `failure`, proves anything.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Settlement {
    pub outcome: Outcome,
    pub failure: Option<FailureProof>,
}

/// What a node's latest answer is worth, from the least to the most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Worth {
    /// The node is called again, as it is after [`Self::NotYet`].
    Unreachable,
    Refusal,
    NotYet,
    /// More will follow from this node.
    Pending,
    Conclusive,
}

pub(crate) type Word<T> = (Worth, Result<T, Error>);
/// A wallet's nonce, and the slot of its proof. There is none if the node says that the wallet was never paid.
type Proved = (u64, Option<Slot>);
/// Each node's answer, if it gave one, and the latest proof among them.
type Survey = (Vec<Option<Proved>>, Option<AccountProof>);

impl Nodes {
    /// The first is called first.
    pub fn new(urls: &[impl AsRef<str>], verifier: &Verifier) -> Result<Self, Error> {
        let connect = |url| Client::new(AsRef::as_ref(url), verifier.clone());
        let clients: Vec<_> = urls.iter().map(connect).collect::<Result<_, _>>()?;
        let roster = Arc::new(Mutex::new(Roster::new(clients.len())));
        let first_word = match clients.len() {
            0 => return Err(Error::Url),
            1 => FIRST_WORD,
            _ => FIRST_WORD + TURN,
        };
        Ok(Self { clients: Client::together(clients), roster, first_word })
    }

    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    pub fn chain(&self) -> &Arc<Chain> {
        self.clients[0].chain()
    }

    /// The node that will be called first.
    pub fn home(&self) -> &Client {
        &self.clients[self.roster().home()]
    }

    /// Follows the blocks after `cursor` at one node after another, and watches all of them for a fork.
    pub fn feed(&self, cursor: Cursor) -> Feed {
        Feed::new(self.clients.clone(), cursor)
    }

    /// Follows up to [`MAX_ADDRESSES`](crate::MAX_ADDRESSES) accounts, after a height or else from now on.
    pub fn watch(&self, addresses: &[Address], after: Option<Height>) -> Watch {
        Watch::new(self.clients.clone(), addresses, after)
    }

    /// Fails with [`Error::Forked`] once any node has said `halted` and proved why, after telling the others. One of
    /// them may instead show that it is spent. Otherwise it asks nothing.
    pub async fn check_unforked(&self) -> Result<(), Error> {
        let fork = || self.clients[0].verifier().fork();
        if fork().is_some() {
            join_all(self.clients.iter().map(|it| timeout(EVIDENCE_TIME, it.check_unforked()))).await;
        }
        fork().map_or(Ok(()), |(fork, _)| Err(Error::Forked(fork.into())))
    }

    /// [`Self::check_unforked`], after each of several nodes has had a moment to show its evidence.
    pub async fn look_for_fork(&self, deadline: Instant) -> Result<(), Error> {
        if self.clients.len() > 1 {
            join_all(self.clients.iter().map(|it| timeout(second_opinion(deadline), it.heed_evidence())))
                .await;
        }
        self.check_unforked().await
    }

    /// The first answer to a question. A node that says "not yet" is asked again until `deadline`.
    pub async fn ask<'a, T, F>(
        &'a self,
        deadline: Instant,
        question: impl Fn(&'a Client) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let dropped = AtomicUsize::new(0);
        let has_spare = || dropped.fetch_add(1, Relaxed) < self.clients.len() + SPARE_CALLS;
        let worth = |answer: Result<T, Error>| match &answer {
            Ok(_) => (Worth::Conclusive, answer),
            Err(Error::Node(problem)) if problem.retry => (Worth::NotYet, answer),
            Err(error) if error.is_passing() && has_spare() => (Worth::Unreachable, answer),
            Err(_) => (Worth::Refusal, answer),
        };
        self.race(deadline, |client, _| stream::once(question(client)).map(worth)).await
    }

    /// A wallet's next nonce: the highest that any node proves. A liar can only prove one from the past, or none.
    /// With it comes the slot of the latest proof, as from [`Self::proved_slot`].
    ///
    /// Ask for the fee after either. They leave a node that is behind, and bring the handovers that set the present fees.
    pub async fn next_nonce(&self, wallet: Address, deadline: Instant) -> Result<(u64, Option<Slot>), Error> {
        let (first, _) = self.ask(deadline, |client| proved(client, wallet)).await?;
        let (all, _) = self.survey(wallet, second_opinion(deadline)).await;
        Ok(all.into_iter().flatten().fold(first, Ord::max))
    }

    /// The nodes in the order in which to ask them about a wallet: those that are up to date, those that are behind, and
    /// those that do not answer. One that denies a wallet which another proves is left out.
    ///
    /// With them comes the greatest height at which any has proved the wallet.
    pub async fn freshest_first(&self, wallet: Address, deadline: Instant) -> (Vec<&Client>, Option<Height>) {
        let (answers, latest) = self.survey_in_one_epoch(wallet, deadline).await;
        (rank(&answers).into_iter().map(|node| &self.clients[node]).collect(), latest.as_ref().map(height_of))
    }

    /// The latest proof of a wallet that any node gives within 4 s. `None` if all that answer say that it was never paid.
    pub async fn latest_proof(
        &self,
        wallet: Address,
        deadline: Instant,
    ) -> Result<Option<AccountProof>, Error> {
        let (_, surveyed) = self.survey_in_one_epoch(wallet, deadline).await;
        let asked = self.ask(deadline, |client| client.account_proof(wallet)).await?;
        Ok(surveyed.into_iter().chain(asked).max_by_key(height_of))
    }

    async fn survey_in_one_epoch(&self, wallet: Address, deadline: Instant) -> Survey {
        // Every proof waits for this, so within the survey one silent node would make all look silent.
        _ = timeout(deadline.saturating_duration_since(Instant::now()), self.home().agree()).await;
        let epoch = || self.home().verifier().latest().epoch().number;
        let (known, survey) = (epoch(), self.survey(wallet, second_opinion(deadline)).await);
        // A handover that the survey has brought to light begins that wait anew.
        if epoch() > known && survey.0.iter().any(Option::is_none) {
            return self.survey(wallet, second_opinion(deadline)).await;
        }
        survey
    }

    /// What each of several nodes proves within `wait`. If the home is behind another, that takes its place.
    async fn survey(&self, wallet: Address, wait: Duration) -> Survey {
        if self.clients.len() == 1 {
            return (vec![None], None);
        }
        let is_current = AtomicBool::new(false);
        // A node that fails may be the only one that is not behind. So it is asked once more, and then until one is current.
        let insist = async |client| {
            let mut pause = FIRST_PAUSE;
            loop {
                match proved(client, wallet).await {
                    Err(error)
                        if error.is_passing() && (pause == FIRST_PAUSE || !is_current.load(Relaxed)) => {}
                    answer => {
                        let now = self.chain().slot_at(Utc::now().0);
                        is_current.fetch_or(
                            answer.as_ref().is_ok_and(|((_, slot), _)| *slot >= Some(now - 1)),
                            Relaxed,
                        );
                        return answer;
                    }
                }
                sleep(pause).await;
                pause = PAUSE.min(2 * pause);
            }
        };
        let answers = join_all(self.clients.iter().map(|client| timeout(wait, insist(client)))).await;
        let (answers, proofs): (Vec<_>, Vec<_>) =
            answers.into_iter().map(|it| it.ok().and_then(Result::ok).unzip()).unzip();
        let mut roster = self.roster();
        if answers[roster.home()].is_some_and(|(_, slot)| slot < up_to_date(&answers)) {
            roster.move_to(rank(&answers)[0]);
        }
        (answers, proofs.into_iter().flatten().flatten().max_by_key(height_of))
    }

    /// The latest slot in which a node proves the wallet. A transfer that is dated without it may have expired already, so
    /// nodes that are slow, down or still starting get half of the time until `deadline`.
    pub async fn proved_slot(&self, wallet: Address, deadline: Instant) -> Option<Slot> {
        let left = deadline.saturating_duration_since(Instant::now());
        let persist = async {
            loop {
                match self.ask(deadline, |client| client.proved_slot(wallet)).await {
                    Err(error) if error.is_passing() => sleep(PAUSE).await,
                    answer => return answer.ok().flatten(),
                }
            }
        };
        let first = timeout(left / 2, persist).await.ok().flatten();
        let (all, _) = self.survey(wallet, SECOND_OPINION.min(left / 8)).await;
        all.into_iter().flatten().map(|(_, slot)| slot).fold(first, Option::max)
    }

    /// Submits a transfer until it is proved paid or failed, until every node that answers has refused it,
    /// or until `deadline`. It is safe to call this again for the same transfer, at any time.
    pub async fn send(&self, signed: &SignedTransfer, deadline: Instant) -> Result<Settlement, Error> {
        // The first request is answered at once, which tells a frozen node from one that is at work.
        let turn = |client: &Client, is_choosy| {
            let client = if is_choosy { client.unless_behind() } else { client.clone() };
            stream::unfold((client, 0), move |(client, asked): (Client, u32)| async move {
                if asked > 1 {
                    sleep(PAUSE).await;
                }
                let wait = if asked == 0 { Duration::ZERO } else { WAIT };
                Some((submit(&client, signed, wait).await, (client, asked.saturating_add(1))))
            })
        };
        self.race(deadline, turn).await
    }

    /// Gives turns to nodes until one is conclusive, and otherwise returns the word that is worth most. A
    /// turn lasts until its first word that is not "pending". The deadline holds once any node has spoken,
    /// and otherwise within [`FIRST_WORD`]. Each turn is told whether it [`is_choosy`].
    pub(crate) async fn race<'a, T, S>(
        &'a self,
        deadline: Instant,
        turn: impl Fn(&'a Client, bool) -> S,
    ) -> Result<T, Error>
    where
        S: Stream<Item = Word<T>>,
    {
        let (began, patience) = (Instant::now(), Patience::of(self.chain()));
        let now = || Time(began.elapsed().as_millis() as u64);
        let open = |call: &Failover| {
            let (node, is_choosy) = (call.node(), is_choosy(call.extra_calls() as usize, self.clients.len()));
            let words = Some(Box::pin(turn(&self.clients[node], is_choosy)));
            Box::pin(stream::unfold(words, move |words| async move {
                let mut words = words?;
                let word = words.next().await?;
                let rest = (word.0 == Worth::Pending).then_some(words);
                Some(((node, word), rest))
            }))
        };
        let mut failover = Failover::new(self.roster().home(), now(), &patience);
        let mut turns = SelectAll::from_iter([open(&failover)]);
        let mut words: Vec<Option<Word<T>>> = self.clients.iter().map(|_| None).collect();
        let mut is_free: Vec<_> = (0..words.len()).map(|node| node != failover.node()).collect();
        let mut last_newcomer = began;
        // Whether it is time for another call, and no node is free for it.
        let mut is_stuck = false;
        loop {
            let best = words.iter().flatten().map(|(worth, _)| *worth).max();
            let wake = began + Duration::from_millis(failover.wake().0);
            // A refusal is one node's word, so it stands only once the others have had their say.
            let mut unheard = (0..words.len()).filter(|&node| words[node].is_none()).peekable();
            let end = match (best, unheard.peek().is_some()) {
                (Some(Worth::Refusal), false) => break,
                (Some(Worth::Refusal), true) if unheard.all(|node| !is_free[node]) => {
                    deadline.min(last_newcomer + LAST_WORD_SLOTS * self.chain().slot_duration())
                }
                (None, _) => deadline.max(began.min(deadline) + self.first_word),
                _ => deadline,
            };
            tokio::select! {
                biased;
                () = sleep_until(end.into()) => break,
                Some((node, (worth, answer))) = turns.next() => {
                    self.check_unforked().await?;
                    let heard = match worth {
                        Worth::Conclusive => Heard::Served,
                        Worth::Pending => Heard::Pending,
                        Worth::Unreachable | Worth::Refusal | Worth::NotYet => Heard::Failed,
                    };
                    failover.hear(now(), node, heard, &patience, &mut self.roster());
                    if worth == Worth::Conclusive {
                        return answer;
                    }
                    is_free[node] = matches!(worth, Worth::Unreachable | Worth::NotYet);
                    words[node] = Some((worth, answer));
                    is_stuck &= worth == Worth::Pending;
                }
                () = sleep_until(wake.into()), if !is_stuck => {
                    if failover.bears_with_home(now(), &patience, &mut self.roster()) {
                        continue;
                    }
                    // The roster is let go first, since a question may ask for the home node.
                    let called = failover.call_another(now(), |node| is_free[node], &patience, &mut self.roster());
                    match called {
                        Some(node) => {
                            is_free[node] = false;
                            if words[node].is_none() {
                                last_newcomer = Instant::now();
                            }
                            turns.push(open(&failover));
                        }
                        None => is_stuck = true,
                    }
                }
            }
        }
        let best = words.into_iter().flatten().max_by_key(|(worth, _)| *worth);
        best.map_or_else(|| Err(Error::Unreachable("the time is up".into())), |(_, answer)| answer)
    }

    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn proved(client: &Client, wallet: Address) -> Result<(Proved, Option<AccountProof>), Error> {
    let Some(proof) = client.account_proof(wallet).await? else { return Ok(((0, None), None)) };
    Ok(((proof.account.nonce, Some(client.slot_of(&proof.finality.header)?)), Some(proof)))
}

fn height_of(proof: &AccountProof) -> Height {
    proof.finality.header.height
}

/// A frozen node must leave time for what the opinion is wanted for.
fn second_opinion(deadline: Instant) -> Duration {
    (deadline.saturating_duration_since(Instant::now()) / 4).clamp(SECOND_OPINION / 8, SECOND_OPINION)
}

/// The slot from which a proof counts as new. Nodes that are all well may answer on either side of a slot's start.
fn up_to_date(answers: &[Option<Proved>]) -> Option<Slot> {
    answers.iter().flatten().filter_map(|(_, slot)| *slot).max().map(|latest| latest - 1)
}

fn rank(answers: &[Option<Proved>]) -> Vec<usize> {
    let new = up_to_date(answers);
    let denies = |node: usize| new.is_some() && answers[node].is_some_and(|(_, slot)| slot.is_none());
    let mut nodes = Vec::from_iter((0..answers.len()).filter(|&node| !denies(node)));
    nodes.sort_by_key(|&node| Reverse(answers[node].map(|(_, slot)| slot.min(new))));
    nodes
}

/// One request. A node that calls the transfer lost is asked to prove it.
async fn submit(client: &Client, signed: &SignedTransfer, wait: Duration) -> Word<Settlement> {
    let outcome = match client.submit(signed, wait).await {
        Ok(outcome) => outcome,
        Err(error) => {
            return (if error.is_passing() { Worth::Unreachable } else { Worth::Refusal }, Err(error));
        }
    };
    let (worth, is_called_lost) = match &outcome {
        Outcome::Pending => (Worth::Pending, false),
        Outcome::Finalized { .. } => (Worth::Conclusive, false),
        // An order has no proof of that, since a later transfer may still use its number.
        Outcome::Expired => (Worth::Refusal, !matches!(signed.transfer.serial(), Serial::Order(_))),
        Outcome::Refused(problem) => match &*problem.code {
            // Funds may come, and so may the payee's account or an order's record, but not by waiting here.
            "insufficient_funds" | "reserve" | "opening_fee_missing" | "record_fee_missing" => {
                (Worth::Refusal, false)
            }
            "nonce_used" => (Worth::Refusal, true),
            // The nonce is used, and the node may have fetched the block that says by what.
            "history_unavailable" => (Worth::NotYet, true),
            _ => (if problem.retry { Worth::NotYet } else { Worth::Refusal }, false),
        },
    };
    let proof = if is_called_lost { Some(client.failure(signed.transfer, None).await) } else { None };
    let (worth, failure) = match proof {
        Some(Ok(proof)) => (Worth::Conclusive, Some(proof)),
        // Behind a load balancer, this request may have reached a node that is not as far on.
        Some(Err(Error::Node(problem))) if problem.code == "undecided" => (Worth::NotYet, None),
        _ => (worth, None),
    };
    (worth, Ok(Settlement { outcome, failure }))
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;

    use super::*;
    use crate::endpoint::PATIENCE;

    #[tokio::test]
    async fn b96_a_deadline_holds_though_no_node_ever_ends_its_first_answer() {
        let nodes = Nodes::new(&["http://node.test"], &Verifier::new(fixture::credulous_chain(4))).unwrap();
        let nodes = Nodes { first_word: Duration::ZERO, ..nodes };
        let asked = nodes.ask(Instant::now(), |_| std::future::pending::<Result<(), Error>>());
        assert!(matches!(timeout(2 * PATIENCE, asked).await, Ok(Err(Error::Unreachable(_)))));
    }
}
