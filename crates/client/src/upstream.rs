//! What a follower asks of a node that it follows, and what a node that lies can cost it in memory.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use reqwest::{Method, Response, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Evidence, Handover, SeatRequest, SignedTransfer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::endpoint::{PATIENCE, parse};
use crate::{Batch, Endpoint, Error, HandoverPage};

/// For all the answers that are arriving from one node. Beside the longest, there is room to catch up.
const BUDGET_BYTES: usize = MAX_ANSWER_BYTES + (16 << 20);
const MAX_ANSWER_BYTES: usize = 32 << 20;
/// A problem is a code and a sentence or two.
const MAX_PROBLEM_BYTES: usize = 16 << 10;

/// A node that is followed. Nothing that it returns has been verified. Clones share their connections, and one budget of bytes.
#[derive(Clone)]
pub struct Upstream {
    endpoint: Arc<Mutex<Arc<Endpoint>>>,
    budget: Arc<Semaphore>,
}

/// An answer, which counts against the budget until it is dropped.
struct Answer {
    bytes: Vec<u8>,
    charge: OwnedSemaphorePermit,
}

/// All that a follower needs of a [`BatchStatus`](crate::BatchStatus). The rest is skipped, not stored.
#[derive(Deserialize)]
struct Forwarded {
    transfers: Vec<Retry>,
}

#[derive(Deserialize)]
struct Retry {
    #[serde(default)]
    retry: bool,
}

impl Upstream {
    pub fn new(url: &str) -> Result<Self, Error> {
        Endpoint::new(url).map(Self::at)
    }

    pub fn at(endpoint: Endpoint) -> Self {
        Self { endpoint: Mutex::new(endpoint.into()).into(), budget: Arc::new(Semaphore::new(BUDGET_BYTES)) }
    }

    fn endpoint(&self) -> Arc<Endpoint> {
        Arc::clone(&self.endpoint.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Later calls look the name up again, and begin at its next address. Those under way go on.
    pub fn dial_anew(&self) -> Result<(), Error> {
        let next = self.endpoint().dialled_anew()?;
        *self.endpoint.lock().unwrap_or_else(PoisonError::into_inner) = next.into();
        Ok(())
    }

    pub async fn status(&self) -> Result<crate::NodeStatus, Error> {
        self.get("/v1/status").await
    }

    pub fn url(&self) -> String {
        self.endpoint().url()
    }

    /// Carries an encoded request for catching up, and returns the encoded answer if the node has one
    /// of at most `max_bytes`. The follower's replica verifies it.
    pub async fn sync(&self, request: Vec<u8>, max_bytes: usize) -> Result<Option<Bytes>, Error> {
        Ok(Some(self.post_bytes("/v1/sync", request, max_bytes).await?).filter(|answer| !answer.is_empty()))
    }

    /// Answers one of the node's own requests for old blocks, or none. Returns its next requests, encoded.
    pub async fn offer(&self, answer: Vec<u8>, max_bytes: usize) -> Result<Bytes, Error> {
        self.post_bytes("/v1/sync/offers", answer, max_bytes).await
    }

    async fn post_bytes(&self, path: &str, body: Vec<u8>, max_bytes: usize) -> Result<Bytes, Error> {
        let post = self.endpoint().request(Method::POST, path).timeout(PATIENCE);
        let response = post.header(CONTENT_TYPE, "application/octet-stream").body(body).send().await;
        Ok(self.receive(response.map_err(Error::unreachable)?, max_bytes).await?.bytes.into())
    }

    /// Submits transfers. Returns for each whether the node took it or refused it for good, so that there is
    /// no use in sending it again.
    pub async fn forward(&self, batch: &[SignedTransfer]) -> Result<Vec<bool>, Error> {
        let post = self.endpoint().request(Method::POST, "/v1/transfers/batch?wait_ms=0").timeout(PATIENCE);
        let response = post.json(&Batch { transfers: batch.to_vec() }).send().await;
        // A transfer that is already final comes back with its receipt, whose proof may be long.
        let answer = match self.receive(response.map_err(Error::unreachable)?, MAX_ANSWER_BYTES).await {
            Err(Error::Node(problem)) => return Ok(vec![!problem.retry; batch.len()]),
            answer => answer?,
        };
        let parsed = tokio::task::spawn_blocking(move || answer.forwarded()).await;
        let Forwarded { transfers } = parsed.map_err(Error::unreachable)??;
        if transfers.len() != batch.len() {
            return Err(Error::nonsense("it answers for another number of transfers"));
        }
        Ok(transfers.iter().map(|transfer| !transfer.retry).collect())
    }

    /// Hands evidence in. Whether the node has halted on it shows in its next status.
    pub async fn hand_in(&self, evidence: &Evidence) -> Result<(), Error> {
        self.post("/v1/evidence", evidence).await
    }

    /// Hands in an owner's order, or a candidate's answer to the roll call.
    pub async fn pass_on(&self, request: &SeatRequest) -> Result<(), Error> {
        self.post("/v1/seats/requests", request).await
    }

    pub async fn validators(&self) -> Result<crate::Validators, Error> {
        self.get("/v1/validators").await
    }

    /// The first few that lead on from an epoch.
    pub async fn handovers(&self, after: u32) -> Result<Vec<Handover>, Error> {
        Ok(self.get::<HandoverPage>(&format!("/v1/handovers?after={after}")).await?.handovers)
    }

    async fn get<T: serde::de::DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let get = self.endpoint().request(Method::GET, path).timeout(PATIENCE);
        let answer = self.receive(get.send().await.map_err(Error::unreachable)?, MAX_ANSWER_BYTES).await?;
        parse(&answer.bytes)
    }

    async fn post(&self, path: &str, value: &impl Serialize) -> Result<(), Error> {
        let post = self.endpoint().request(Method::POST, path).timeout(PATIENCE);
        let response = post.json(value).send().await.map_err(Error::unreachable)?;
        self.receive(response, MAX_PROBLEM_BYTES).await.map(drop)
    }

    /// An answer that does not fit is given up at once. If it waited for room, all might wait for ever.
    async fn receive(&self, mut response: Response, max_bytes: usize) -> Result<Answer, Error> {
        let status = response.status();
        let max_bytes = if status.is_success() { max_bytes } else { MAX_PROBLEM_BYTES };
        let mut answer = Answer { bytes: Vec::new(), charge: self.charge(0)? };
        while let Some(chunk) = response.chunk().await.map_err(Error::unreachable)? {
            if answer.bytes.len() + chunk.len() > max_bytes {
                return Err(Error::nonsense("it is too long"));
            }
            answer.charge.merge(self.charge(chunk.len())?);
            answer.bytes.extend_from_slice(&chunk);
        }
        if status.is_success() { Ok(answer) } else { Err(self.endpoint().problem(status, &answer.bytes)) }
    }

    fn charge(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        let charge = Arc::clone(&self.budget).try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX));
        charge.map_err(|_| Error::Unreachable("its unfinished answers leave no room for another".into()))
    }
}

impl Answer {
    fn forwarded(self) -> Result<Forwarded, Error> {
        parse(&self.bytes)
    }
}
