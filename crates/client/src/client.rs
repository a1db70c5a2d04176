//! Requests whose answers are verified.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use reqwest::{
    Method, RequestBuilder,
    header::{ACCEPT, CONTENT_TYPE},
};
use serde::de::DeserializeOwned;
use tessel_protocol::{
    AccountProof, Address, Chain, Cursor, Evidence, FailureProof, FeedBlock, Height, Receipt, Serial, Slot,
    Verified,
};
use tessel_protocol::{FinalityProof, Handover, Header, ProofError, SignedTransfer, Transfer, TransferId};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::branch::Mark;
use crate::endpoint::PATIENCE;
use crate::lookout::EVIDENCE_TIME;
use crate::panel::Panel;
use crate::parting::{is_past_the_close, seen_in};
use crate::{
    Batch, BatchAnswer, COMPACT_JSON, Endpoint, Error, EvidenceStatus, FailureRequest, Feed, Outcome,
    Pipeline,
};
use crate::{ID_PREFIX_BYTES, Problem, Standing, TransferStatus, Verifier};

/// One node, whose receipts and proofs are checked before they are returned. Cheap to clone.
///
/// A refusal or an expiry is only the node's word, until [`Client::failure`] proves it. Once a node has said `halted` and
/// proved a fork, the same verifier's clients of other nodes answer [`Error::Forked`], and submit nothing.
#[derive(Clone)]
pub struct Client {
    endpoint: Endpoint,
    verifier: Verifier,
    /// All the nodes, if it is one of several.
    panel: Option<Arc<Panel>>,
    /// Otherwise, what it has read of the hashes of retired epochs. Calls take turns, or each would read them all.
    alone: Arc<Mutex<Option<Panel>>>,
    has_choice: bool,
}

impl Client {
    pub fn new(url: &str, verifier: Verifier) -> Result<Self, Error> {
        Ok(Self::at(Endpoint::new(url)?, verifier))
    }

    pub fn at(endpoint: Endpoint, verifier: Verifier) -> Self {
        Self { endpoint, verifier, panel: None, alone: Arc::default(), has_choice: false }
    }

    /// The same, for a caller that has another node to turn to. If this one is behind the chain, it then takes no transfer,
    /// and refuses with [`BEHIND`](crate::BEHIND) at once.
    pub fn unless_behind(&self) -> Self {
        Self { has_choice: true, ..self.clone() }
    }

    /// A route's path, with the query that says so.
    pub(crate) fn with_choice(&self, path: &str) -> String {
        let joint = if path.contains('?') { '&' } else { '?' };
        if self.has_choice { format!("{path}{joint}unless_behind=true") } else { path.into() }
    }

    /// The same clients, each of which asks all before it believes a proof.
    pub(crate) fn together(clients: Vec<Self>) -> Vec<Self> {
        let panel = (clients.len() > 1).then(|| Arc::new(Panel::new(&clients)));
        let alone = Arc::default();
        clients.into_iter().map(|it| Self { panel: panel.clone(), alone: Arc::clone(&alone), ..it }).collect()
    }

    /// The same node over new connections, which a balancer may give to another of its nodes.
    pub(crate) fn redialled(&self) -> Result<Self, Error> {
        Ok(Self { endpoint: self.endpoint.dialled_anew()?, ..self.clone() })
    }

    /// Takes the genesis from the node itself, and so trusts it to be on the right chain.
    pub async fn discover(url: &str) -> Result<Self, Error> {
        let endpoint = Endpoint::new(url)?;
        let chain = Chain::new(endpoint.genesis().await?)?;
        Ok(Self::at(endpoint, Verifier::new(Arc::new(chain))))
    }

    /// For the answers that cannot be verified, such as the node's status.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    pub fn chain(&self) -> &Arc<Chain> {
        self.verifier.chain()
    }

    /// Opens nothing yet: a pipeline connects when it is first used.
    pub fn pipeline(&self) -> Pipeline {
        Pipeline::new(self.clone())
    }

    /// Follows the blocks after `cursor` at this node alone. [`Nodes::feed`](crate::Nodes::feed) is safer.
    pub fn feed(&self, cursor: Cursor) -> Feed {
        Feed::new(vec![self.clone()], cursor)
    }

    /// Submits a transfer, and waits up to `wait` (at most a minute) for it to be settled. Any "no"
    /// from the node, "busy" too, is returned as [`Outcome::Refused`].
    pub async fn submit(&self, signed: &SignedTransfer, wait: Duration) -> Result<Outcome, Error> {
        match self.call(self.waiting(Method::POST, "/v1/transfers", wait).json(signed)).await {
            Ok(status) => self.check(status, Asked::Sent(&signed.transfer)).await,
            Err(Error::Node(problem)) => Ok(Outcome::Refused(problem)),
            Err(error) => Err(error),
        }
    }

    /// The same for up to [`crate::MAX_BATCH_TRANSFERS`], with an outcome for each, in order.
    pub async fn submit_batch(
        &self,
        batch: &[SignedTransfer],
        wait: Duration,
    ) -> Result<Vec<Outcome>, Error> {
        let request = self.waiting(Method::POST, "/v1/transfers/batch", wait).header(ACCEPT, COMPACT_JSON);
        match self.call::<BatchAnswer>(request.json(&Batch { transfers: batch.to_vec() })).await {
            Ok(answer) => {
                let mut outcomes = Vec::new();
                for (signed, status) in batch.iter().zip(answer.statuses(batch)?) {
                    outcomes.push(self.check(status, Asked::Sent(&signed.transfer)).await?);
                }
                Ok(outcomes)
            }
            Err(Error::Node(problem)) => Ok(vec![Outcome::Refused(problem); batch.len()]),
            Err(error) => Err(error),
        }
    }

    /// Submits bytes that need not spell a transfer, to see what the node makes of them.
    pub async fn submit_raw(&self, body: Bytes) -> Result<Outcome, Error> {
        let request = self.waiting(Method::POST, "/v1/transfers", Duration::ZERO);
        match self
            .endpoint
            .json::<TransferStatus>(request.header(CONTENT_TYPE, "application/json").body(body))
            .await
        {
            Ok(status) => self.check(status, Asked::Any).await,
            Err(Error::Node(problem)) => Ok(Outcome::Refused(problem)),
            Err(error) => Err(error),
        }
    }

    /// Looks a transfer up, waiting up to `wait` if it is pending. `None` if the node knows nothing of it.
    pub async fn transfer(&self, id: TransferId, wait: Duration) -> Result<Option<Outcome>, Error> {
        let status = found(self.call(self.waiting(Method::GET, &format!("/v1/transfers/{id}"), wait)).await)?;
        let Some(status) = status else { return Ok(None) };
        self.check(status, Asked::Id(id)).await.map(Some)
    }

    /// The receipt of whatever has used an order's number, which may be its [cancellation](crate::is_cancellation).
    /// `None` is only the node's word that nothing has. One that has pruned that block says `history_unavailable`.
    pub async fn order(&self, account: Address, number: u64) -> Result<Option<Receipt>, Error> {
        let request = self.endpoint.request(Method::GET, &format!("/v1/accounts/{account}/orders/{number}"));
        let Some(status) = found(self.call::<TransferStatus>(request.timeout(PATIENCE)).await)? else {
            return self.none().await;
        };
        match self.check(status, Asked::Any).await? {
            Outcome::Finalized { receipt }
                if (receipt.transfer.from, receipt.transfer.serial()) == (account, Serial::Order(number)) =>
            {
                Ok(Some(*receipt))
            }
            _ => Err(Error::nonsense("it is about another order")),
        }
    }

    /// Whether the node knows a transfer with this id, of which it is told only the start. So this can be asked about
    /// what may be a secret key, given by mistake.
    pub async fn knows(&self, id: TransferId) -> Result<bool, Error> {
        let mut start = id;
        start.0[ID_PREFIX_BYTES..].fill(0);
        let request = self.endpoint.request(Method::GET, &format!("/v1/transfers/{start}?prefix=true"));
        let status = found(self.call::<TransferStatus>(request.timeout(PATIENCE)).await)?;
        Ok(status.is_some_and(|status| status.id == id))
    }

    /// An account after the node's latest final block. `None` if the node says that it was never paid.
    pub async fn account_proof(&self, address: Address) -> Result<Option<AccountProof>, Error> {
        let path = format!("/v1/accounts/{address}/proof");
        let Some(mut proof) = found(
            self.call::<AccountProof>(self.endpoint.request(Method::GET, &path).timeout(PATIENCE)).await,
        )?
        else {
            return self.none().await;
        };
        if proof.account.address != address {
            return Err(Error::nonsense("it is about another account"));
        }
        let chain = self.complete(&mut proof.finality).await?;
        proof.verify(&chain)?;
        // The handover names its closing block by hash, whoever has left with it.
        if self.verifier.latest().origin() != proof.finality.header.checkpoint() {
            self.verifier.check_unretired(proof.finality.header.epoch())?;
        }
        Ok(Some(proof))
    }

    /// The slot of the final block in which the node proves this account. A liar can only prove one from the past, or none.
    pub async fn proved_slot(&self, address: Address) -> Result<Option<Slot>, Error> {
        self.account_proof(address).await?.map(|proof| self.slot_of(&proof.finality.header)).transpose()
    }

    pub(crate) fn slot_of(&self, header: &Header) -> Result<Slot, Error> {
        Ok(self.verifier.chain_in(header.epoch())?.slot_of(header.beat))
    }

    /// The chain in the epoch that the node says it is in, by verified handovers. A liar can only name one from the past.
    pub async fn present_chain(&self) -> Result<Chain, Error> {
        self.chain_in(self.endpoint.status().await?.epoch).await.map(|_| self.verifier.latest())
    }

    /// The least fee for paying `payee`. The sums come from the genesis and the handovers, and only a proof of the payee's
    /// account leaves the opening fee out. So a node that lies can cost the payer an earlier epoch's fees, and no more.
    pub async fn fee_for(&self, payee: Address) -> Result<u64, Error> {
        Ok(match self.account_proof(payee).await? {
            Some(_) => self.verifier.latest().fees().least,
            None => self.present_chain().await?.fees().with_opening(),
        })
    }

    /// [`Self::fee_for`], raised to what the node says would get in now. Its word raises it no higher than `most`.
    pub async fn fee_within(&self, payee: Address, most: u64) -> Result<u64, Error> {
        let least = self.fee_for(payee).await?;
        // Transfers are ranked by their whole fee, so an opening fee counts towards it.
        Ok(self.endpoint.status().await.map_or(least, |status| status.fee_now.min(most).max(least)))
    }

    /// Proof that a transfer can never be paid. Give `None` as `rival`, which nodes ignore.
    /// If there is no such proof, the node's [`Problem`] says why.
    pub async fn failure(
        &self,
        transfer: Transfer,
        rival: Option<TransferId>,
    ) -> Result<FailureProof, Error> {
        let request = self.endpoint.request(Method::POST, "/v1/failures").timeout(PATIENCE);
        let mut proof: FailureProof = self.call(request.json(&FailureRequest { transfer, rival })).await?;
        if proof.transfer != transfer {
            return Err(Error::nonsense("it is about another transfer"));
        }
        let chain = self.complete(proof.reason.finality_mut()).await?;
        proof.verify(&chain)?;
        self.check_age(&transfer, &proof.reason.finality().header).await?;
        Ok(proof)
    }

    /// A final block. `None` if the node has none at that height yet.
    pub async fn block(&self, height: Height) -> Result<Option<FeedBlock>, Error> {
        let path = format!("/v1/blocks/{height}");
        let Some(mut block) = self.find::<FeedBlock>(&path).await? else { return Ok(None) };
        if block.finality.header.height != height {
            return Err(Error::nonsense("it is another block"));
        }
        let chain = self.complete(&mut block.finality).await?;
        block.verify(&chain, &Cursor::before(&chain, &block.finality.header))?;
        Ok(Some(block))
    }

    /// The chain in an epoch, after fetching and verifying the handovers that the verifier lacks.
    pub async fn chain_in(&self, epoch: u32) -> Result<Chain, Error> {
        self.verifier.reach(&self.endpoint, epoch).await
    }

    /// All that the node can prove against anyone, with the handovers that lead to its epoch.
    pub async fn evidence(&self) -> Result<Option<Evidence>, Error> {
        let Some(evidence) = self.find::<Evidence>("/v1/evidence").await? else { return self.none().await };
        let evidence = Evidence { handovers: Vec::new(), ..evidence };
        evidence.verify(&self.chain_in(evidence.epoch_number()).await?)?;
        Ok(Some(self.with_handovers(evidence)))
    }

    pub(crate) fn with_handovers(&self, evidence: Evidence) -> Evidence {
        Evidence { handovers: self.verifier.all_handovers(evidence.epoch_number()), ..evidence }
    }

    /// Hands evidence to the node, which verifies it, keeps it, and passes it on to its peers.
    pub async fn hand_in(&self, evidence: &Evidence) -> Result<EvidenceStatus, Error> {
        let post = async |handovers: &[Handover]| {
            let evidence =
                Evidence { handovers: handovers.into(), charges: evidence.charges.clone(), ..*evidence };
            self.endpoint
                .json(self.endpoint.request(Method::POST, "/v1/evidence").timeout(PATIENCE).json(&evidence))
                .await
        };
        // All the handovers could make the file too long. So a node gets only those that it lacks, if it says so.
        match post(&[]).await {
            Err(Error::Node(problem)) if problem.code == "catching_up" && !evidence.handovers.is_empty() => {
                let reached = self.endpoint.status().await?.epoch as usize;
                post(evidence.handovers.get(reached..).unwrap_or_default()).await
            }
            answer => answer,
        }
    }

    /// [`Self::try_fork`], with `None` for every error too.
    #[deprecated(note = "it takes a node that cannot be read for one with no fork; use try_fork")]
    pub async fn fork(&self) -> Option<Evidence> {
        self.try_fork().await.ok().flatten()
    }

    /// The fork that the node can prove, unless it is spent (E13). `None` only if the node has answered.
    pub async fn try_fork(&self) -> Result<Option<Evidence>, Error> {
        // One fork may turn out to be spent, and the next in the same file not.
        while let Some(fork) = self.proved_fork().await? {
            if let live @ Some(_) = self.unless_spent(Some(fork)).await? {
                return Ok(live);
            }
        }
        Ok(None)
    }

    /// One that is not yet known to be spent. Its other charges are not checked, so this costs two signature checks
    /// however many it lists.
    pub(crate) async fn proved_fork(&self) -> Result<Option<Evidence>, Error> {
        let Some(evidence) = found(self.endpoint.get::<Evidence>("/v1/evidence").await)? else {
            return Ok(None);
        };
        let chain = &self.chain_in(evidence.epoch_number()).await?;
        let forks = evidence.offences().filter(|it| it.is_fork(chain));
        let mut forks = forks.map(|fork| Evidence::of(fork.clone(), chain));
        let Some(fork) = forks.find(|fork| self.verifier.is_live(fork)) else { return Ok(None) };
        fork.verify(chain)?;
        self.verifier.remember(&seen_in(&fork), None);
        Ok(Some(fork))
    }

    /// Honest nodes keep and serve a fork that is spent, and only later handovers show that.
    pub(crate) async fn unless_spent(&self, fork: Option<Evidence>) -> Result<Option<Evidence>, Error> {
        let halts = |fork: &Evidence| self.verifier.is_live(fork);
        if fork.as_ref().is_some_and(halts)
            && let Err(busy @ Error::Node(_)) = found(self.follow().await)
            && busy.is_passing()
        {
            return Err(busy);
        }
        if fork.as_ref().is_some_and(halts) {
            // This node may be hiding them.
            _ = self.agree().await;
        }
        Ok(fork.filter(halts).map(|fork| self.with_handovers(fork)))
    }

    /// Verifies every handover that the node has.
    pub(crate) async fn follow(&self) -> Result<(), Error> {
        self.verifier.epochs().fetch(&self.endpoint, u32::MAX).await
    }

    /// Fetches what a proof lacks, and fails if its block is of a second past. Its signatures are still to be verified.
    pub(crate) async fn complete(&self, proof: &mut FinalityProof) -> Result<Chain, Error> {
        Ok(self.complete_all(vec![proof]).await?.remove(0))
    }

    /// The same for blocks in the order of their heights, about which the other nodes are asked together.
    pub(crate) async fn complete_all(&self, proofs: Vec<&mut FinalityProof>) -> Result<Vec<Chain>, Error> {
        self.agree().await?;
        let (mut chains, mut headers) = (Vec::new(), Vec::new());
        for proof in proofs {
            chains.push(self.fetch_rest(proof).await?);
            headers.push(&proof.header);
        }
        self.agree().await?;
        if headers.iter().any(|it| is_past_the_close(&self.verifier.latest(), it)) {
            return Err(ProofError::BrokenChain.into());
        }
        self.confirm(&headers).await.map(|()| chains)
    }

    /// For a block that has passed [`Self::complete`]. If the transfer `is_chosen` by the node, as an order's first
    /// payment is, its last valid slot says nothing of its age.
    pub(crate) async fn check_receipt(
        &self,
        receipt: &Receipt,
        block: &Verified<FinalityProof>,
        is_chosen: bool,
    ) -> Result<(), Error> {
        receipt.verify_with(self.chain(), block)?;
        let last_valid_slot = if is_chosen { Slot(u32::MAX) } else { receipt.transfer.last_valid_slot };
        self.check_age(&Transfer { last_valid_slot, ..receipt.transfer }, &receipt.finality.header).await
    }

    /// A transfer can outlive the keys that settled it. Their block then counts only if hashes lead to it from
    /// the handovers. The nodes' word will not do, since all of them may be one liar.
    async fn check_age(&self, transfer: &Transfer, block: &Header) -> Result<(), Error> {
        let Err(retired) = self.verifier.check_age(transfer, block) else { return Ok(()) };
        let mut alone = self.alone.lock().await;
        let own = || Panel::new(&[Self::at(self.endpoint.clone(), self.verifier.clone())]);
        let panel = self.panel.as_deref().unwrap_or_else(|| alone.get_or_insert_with(own));
        match panel.link(Mark::of(block)).boxed().await {
            Ok(()) => Ok(()),
            Err(lost @ Error::Unreachable(_)) => Err(lost),
            Err(_) => Err(retired.into()),
        }
    }

    pub(crate) async fn agree(&self) -> Result<(), Error> {
        let Some(panel) = &self.panel else { return Ok(()) };
        panel.agree().boxed().await
    }

    pub(crate) async fn confirm(&self, headers: &[&Header]) -> Result<(), Error> {
        let Some(panel) = &self.panel else { return Ok(()) };
        panel.confirm(headers).boxed().await
    }

    /// What the nodes that this is one of prove about an address.
    pub(crate) async fn others_balances(&self, address: Address) -> Vec<Standing> {
        let Some(panel) = &self.panel else { return Vec::new() };
        panel.balances(address).boxed().await
    }

    /// [`Self::complete`] for a block of any branch.
    pub(crate) async fn fetch_rest(&self, proof: &mut FinalityProof) -> Result<Chain, Error> {
        self.verifier.complete(&self.endpoint, proof).await
    }

    pub(crate) async fn find<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>, Error> {
        found(self.heed(self.endpoint.get(path).await).await)
    }

    /// A request on which a payment depends.
    async fn call<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        self.check_unforked().await?;
        let answer = self.heed(self.endpoint.json(request).await).await;
        self.check_unforked().await.and(answer)
    }

    /// Asks a node that says `halted` for its proof, since another may still serve the other branch.
    pub(crate) async fn heed<T>(&self, answer: Result<T, Error>) -> Result<T, Error> {
        if let Err(Error::Node(problem)) = &answer {
            self.heed_refusal(problem).await;
        }
        answer
    }

    async fn heed_refusal(&self, problem: &Problem) {
        if problem.code == "halted" {
            self.heed_evidence().await;
        }
    }

    pub(crate) async fn heed_evidence(&self) {
        if self.verifier.fork().is_none()
            && let Ok(Some(fork)) = self.proof_of_halt().await
        {
            self.verifier.note_fork(fork, self.endpoint.id());
        }
    }

    /// A node halts a moment before it has the proof on its disk.
    async fn proof_of_halt(&self) -> Result<Option<Evidence>, Error> {
        match self.try_fork().await {
            Err(error) if error.is_passing() => self.try_fork().await,
            answer => answer,
        }
    }

    /// If another node has proved a fork, this one is told, unless it shows that it is spent.
    pub(crate) async fn check_unforked(&self) -> Result<(), Error> {
        let noted = self.verifier.fork().filter(|(_, prover)| *prover != self.endpoint.id());
        let Some(fork) = self.unless_spent(noted.map(|(fork, _)| fork)).await? else { return Ok(()) };
        _ = timeout(EVIDENCE_TIME, self.hand_in(&fork)).await;
        Err(Error::Forked(fork.into()))
    }

    /// That there is nothing has no proof, which would show a wrong URL. So the node must say that it is of this chain.
    async fn none<T>(&self) -> Result<Option<T>, Error> {
        let chain = self.endpoint.status().await?.chain;
        if chain == self.chain().id() { Ok(None) } else { Err(Error::OtherChain(chain)) }
    }

    fn waiting(&self, method: Method, path: &str, wait: Duration) -> RequestBuilder {
        let wait = wait.min(Duration::from_secs(60));
        let path = format!("{path}?wait_ms={}", wait.as_millis());
        // A request that waits comes after one that was taken.
        let path = if wait.is_zero() { self.with_choice(&path) } else { path };
        self.endpoint.request(method, &path).timeout(wait + PATIENCE)
    }

    async fn check(&self, mut status: TransferStatus, asked: Asked<'_>) -> Result<Outcome, Error> {
        if let Outcome::Refused(problem) = &status.outcome {
            self.heed_refusal(problem).await;
        }
        let paid =
            if let Outcome::Finalized { receipt } = &status.outcome { Some(receipt.transfer) } else { None };
        let (is_named, is_chosen) = match (asked, paid) {
            (Asked::Sent(sent), Some(paid)) => (paid.pays_as(sent), paid != *sent),
            (Asked::Sent(sent), None) => (status.id == sent.id(), false),
            (Asked::Id(id), _) => (status.id == id, false),
            (Asked::Any, _) => (true, true),
        };
        if let Outcome::Finalized { receipt } = &mut status.outcome {
            self.complete(Arc::make_mut(&mut receipt.finality)).await?;
            self.check_receipt(receipt, &self.verifier.finality(&receipt.finality)?, is_chosen).await?;
        }
        let is_named = is_named && paid.is_none_or(|it| it.id() == status.id);
        is_named.then_some(status.outcome).ok_or_else(|| Error::nonsense("it is about another transfer"))
    }
}

/// What an answer must be about.
#[derive(Clone, Copy)]
enum Asked<'a> {
    Sent(&'a Transfer),
    Id(TransferId),
    Any,
}

fn found<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Node(problem)) if problem.code == "not_found" => Ok(None),
        answer => answer.map(Some),
    }
}
