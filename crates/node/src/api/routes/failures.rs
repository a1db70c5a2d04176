//! Proof that a transfer has failed for good, so that a withdrawal can be issued again.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::body::Body;
use axum::{Extension, extract::State, response::Response};
use tessel_client::FailureRequest;
use tessel_ledger::Refusal;
use tessel_protocol::{FailureProof, FailureReason, Height, Transfer, TransferId};

use super::{Called, Shared, with_proof};
use crate::api::callers::Caller;
use crate::api::extract::{self, MAX_TRANSFER_BYTES};
use crate::api::mailbox::Proof;
use crate::api::{Api, Rejection};
use crate::handle::Tip;

/// How many of the latest slots that have blocks are searched for a rival that the client did not name.
const SEARCHED_SLOTS: usize = 16;
const UNNAMED: Rejection =
    Rejection::Unprovable("another transfer used its nonce; name that transfer's id as `rival`");

/// Prove that a transfer was not paid, and never can be.
///
/// Without a proof, the problem's code is `paid`, `undecided` (it may yet be paid), `unprovable` or
/// `history_unavailable`.
#[utoipa::path(post, path = "/v1/failures", tag = "transfers", request_body = FailureRequest,
    responses((status = OK, body = FailureProof, description = "The transfer has failed for good.")))]
pub async fn failure(
    State(api): Shared,
    Extension(caller): Called,
    body: Body,
) -> Result<Response, Rejection> {
    let request: FailureRequest = extract::json(&caller, body, MAX_TRANSFER_BYTES).await?;
    if request.transfer.chain != api.node.chain().id() {
        return Err(Refusal::WrongChain.into());
    }
    api.check_serving()?;
    let FailureRequest { transfer, rival } = request;
    let reason = match api.prove(&caller, move |api, tip| find_reason(api, tip, &transfer, rival)).await? {
        Finding::Reason(reason) => *reason,
        Finding::NoRival(missing) if rival.is_some() => return Err(missing),
        Finding::NoRival(missing) => FailureReason::Replaced {
            rival: search(&api, &caller, transfer).await?.ok_or(missing)?.into_receipt(),
        },
    };
    let wrong = Rejection::Unprovable("that rival has another sender or nonce; name the one with this nonce");
    let mut proof = FailureProof::new(api.node.chain(), transfer, reason).ok_or(wrong)?;
    let finality = proof.reason.finality_mut();
    *finality = finality.clone().abridged(caller.most_descendants());
    with_proof(&caller, finality.descendants.len(), &proof)
}

enum Finding {
    Reason(Box<FailureReason>),
    /// The nonce is used. This is the answer unless a search finds the rival.
    NoRival(Rejection),
}

fn find_reason(
    api: &Api,
    tip: &Tip,
    transfer: &Transfer,
    rival: Option<TransferId>,
) -> Result<Finding, Rejection> {
    let reason = match api.history.fate(tip, transfer) {
        Ok(_) => return Err(Rejection::Paid),
        Err(Rejection::Refused(Refusal::Expired)) => {
            let unpaid = Rejection::Unprovable(
                "the sender has no account, and that has no proof; ask again once it has one",
            );
            FailureReason::Expired { sender: api.history.account(tip, &transfer.from)?.ok_or(unpaid)? }
        }
        Err(Rejection::Refused(refusal @ (Refusal::NonceUsed | Refusal::HistoryUnavailable))) => {
            match rival.map(|id| api.history.find(tip, &id)).transpose()?.flatten() {
                Some(found) => FailureReason::Replaced { rival: found.into_receipt() },
                None if refusal == Refusal::NonceUsed => return Ok(Finding::NoRival(UNNAMED)),
                // Behind a gap, the transfer that used the nonce may be this very one.
                None => return Ok(Finding::NoRival(refusal.into())),
            }
        }
        Err(rejection) => return Err(rejection),
    };
    Ok(Finding::Reason(reason.into()))
}

/// The recent transfer with the same sender and nonce. Each block is a turn of its own at the readers.
async fn search(
    api: &Arc<Api>,
    caller: &Arc<Caller>,
    transfer: Transfer,
) -> Result<Option<Proof>, Rejection> {
    let heights = api.read(caller, |api, tip| Ok(api.node.store().history_start()?.0..=tip.height.0)).await?;
    let mut slots = BTreeSet::new();
    for height in heights.rev() {
        let look = move |api: &Api, tip: &Tip| {
            let block = api.history.block(tip, Height(height))?;
            let is_rival = |other: &Transfer| (other.from, other.nonce) == (transfer.from, transfer.nonce);
            let index = block.transfers.list().iter().position(is_rival);
            let proof = index.map(|index| Proof::new(&block.finality, &block.transfers, index as u32));
            Ok((api.node.chain().slot_of(block.finality.header.beat), proof))
        };
        let (slot, proof) = api.prove(caller, look).await?;
        if slots.insert(slot) && slots.len() > SEARCHED_SLOTS {
            break;
        }
        if proof.is_some() {
            return Ok(proof);
        }
    }
    Ok(None)
}
