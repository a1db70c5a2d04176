//! Telling this journal's transfers from their twins.
//!
//! A transfer does not name its order. So a command that shares nothing with this one may sign the very same transfer,
//! a *twin*, and the chain then pays only one of them. A receipt fits both, since it holds no signature. But each try is
//! signed with a salt, which is its id or else random, and the block's body has the signature that was paid.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::TryFutureExt;
use tessel_client::{Client, Error, Nodes, Problem, Upstream};
use tessel_protocol::{Header, Height, WalletSignature};
use tessel_replica::{MAX_ANSWER_BYTES, Message, OldBlock, Piece, Question, Request, Source};

use super::spent::{Purpose, Spender};
use super::{Fate, Journal, Try};

/// How long the nodes have to give a body.
const PATIENCE: Duration = Duration::from_secs(10);
/// If they let that pass, they are not asked for this long. A payroll would otherwise wait at each of its blocks.
const REST: Duration = Duration::from_secs(60);

type Signatures = HashSet<WalletSignature>;

/// The signatures in the latest block that was asked for, if any node gave it.
#[derive(Default)]
pub struct Bodies {
    latest: Option<(Height, Option<Signatures>)>,
    resting_until: Option<Instant>,
}

impl Journal {
    /// Turns `Paid` into `Matched` if it was a twin that was paid. `tries` are the payment's.
    ///
    /// The receipt stands if no node gives the body, or nothing could be paid through a gateway that hides it.
    pub async fn unless_twin(
        &self,
        fate: Fate,
        tries: &[Try],
        nodes: &Nodes,
        deadline: Instant,
    ) -> Result<Fate> {
        let Fate::Paid(receipt) = &fate else { return Ok(fate) };
        let paid = receipt.transfer;
        let own = match tries.iter().find(|it| it.signed.transfer == paid) {
            Some(own) => Some(own.signed),
            None => self.try_of(&paid)?.map(|it| it.signed),
        };
        let Some(own) = own else { return Ok(fate) };
        let mut bodies = self.bodies.lock().await;
        let signatures = bodies.signatures(&receipt.finality.header, nodes, deadline).await;
        if signatures.is_none_or(|it| it.contains(&own.signature)) {
            return Ok(fate);
        }
        self.unless_optional(self.account_for(&[Spender::of(&paid, Purpose::Twin(paid.into()))].into()))?;
        Ok(Fate::Matched(paid))
    }
}

impl Bodies {
    async fn signatures(&mut self, header: &Header, nodes: &Nodes, deadline: Instant) -> Option<&Signatures> {
        let is_new = self.latest.as_ref().is_none_or(|(height, _)| *height != header.height);
        if is_new {
            if self.resting_until > Some(Instant::now()) {
                return None;
            }
            let deadline = deadline.min(Instant::now() + PATIENCE);
            // A node is asked until the deadline. If it refuses, it gets only the few tries of any other question.
            let judged = |error: Error| match error.is_refusal() {
                true => error,
                false => Error::Node(Problem::new("no_body", &error, true)),
            };
            let found = nodes.ask(deadline, |node| fetch(node, header).map_err(judged)).await.ok();
            self.resting_until = (found.is_none() && Instant::now() >= deadline).then(|| deadline + REST);
            self.latest = Some((header.height, found));
        }
        self.latest.as_ref()?.1.as_ref()
    }
}

/// Asks as a follower does, and checks the body against the header.
async fn fetch(node: &Client, header: &Header) -> Result<Signatures, Error> {
    let chain = node.chain_in(header.epoch()).await?;
    let source = Source::Record { height: header.height, block: header.checkpoint() };
    let question = Question { request: Request::Pieces { source, indices: vec![0] }, tag: None };
    let answer = Upstream::at(node.endpoint().clone()).sync(question.encode(), MAX_ANSWER_BYTES).await?;
    let body = answer.and_then(|bytes| match borsh::from_slice(&bytes).ok()? {
        Message::Pieces(mut pieces) => match pieces.pop()? {
            Piece::Record(mut page) => OldBlock::take_body(&chain, header, &mut page.bytes),
            _ => None,
        },
        _ => None,
    });
    // Behind a load balancer, the next request may reach a node that has it.
    let body = body.ok_or_else(|| Error::Node(Problem::new("not_found", "it lacks that body", true)))?;
    // Each transfer ends with its signature.
    let ends = tessel_ledger::body_lengths(&body, u32::MAX).skip(1);
    Ok(ends.filter_map(|end| body[..end].last_chunk().copied().map(WalletSignature)).collect())
}
