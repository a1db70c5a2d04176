//! Proof that a transfer has failed for good, so that a withdrawal can be issued again.

use axum::body::Body;
use axum::{Extension, extract::State, response::Response};
use tessel_client::FailureRequest;
use tessel_ledger::Refusal;
use tessel_protocol::{FailureProof, FailureReason, Height, Transfer};

use super::{Called, Shared, with_proof};
use crate::api::extract::{self, MAX_TRANSFER_BYTES};
use crate::api::mailbox::Proof;
use crate::api::{Api, Rejection};
use crate::handle::Tip;

/// How many of the latest blocks are searched for a rival that the client did not name.
const SEARCHED_BLOCKS: usize = 16;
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
    let request: FailureRequest = extract::json(body, MAX_TRANSFER_BYTES).await?;
    if request.transfer.chain != api.node.chain().id() {
        return Err(Refusal::WrongChain.into());
    }
    api.check_serving()?;
    let proof = api.prove(&caller, move |api, tip| prove(api, tip, request)).await?;
    let finality = match &proof.reason {
        FailureReason::Expired { sender } => &sender.finality,
        FailureReason::Replaced { rival } => &rival.finality,
    };
    with_proof(&api, finality.descendants.len(), &proof)
}

fn prove(api: &Api, tip: &Tip, request: FailureRequest) -> Result<FailureProof, Rejection> {
    let FailureRequest { transfer, rival } = request;
    let reason = match api.history.fate(tip, &transfer) {
        Ok(_) => return Err(Rejection::Paid),
        Err(Rejection::Refused(Refusal::Expired)) => {
            let unpaid = Rejection::Unprovable("the sender has no account, and that has no proof");
            FailureReason::Expired { sender: api.history.account(tip, &transfer.from)?.ok_or(unpaid)? }
        }
        Err(Rejection::Refused(refusal @ (Refusal::NonceUsed | Refusal::HistoryUnavailable))) => {
            let found = match rival {
                Some(id) => api.history.find(tip, &id)?,
                None => search(api, tip, &transfer)?,
            };
            // Behind a gap, the transfer that used the nonce may be this very one.
            let missing = if refusal == Refusal::NonceUsed { UNNAMED } else { refusal.into() };
            FailureReason::Replaced { rival: found.ok_or(missing)?.into_receipt() }
        }
        Err(rejection) => return Err(rejection),
    };
    FailureProof::new(transfer, reason).ok_or(Rejection::Unprovable("that rival has another sender or nonce"))
}

/// The recent transfer with the same sender and nonce.
fn search(api: &Api, tip: &Tip, transfer: &Transfer) -> Result<Option<Proof>, Rejection> {
    for height in (api.node.store().history_start()?.0..=tip.height.0).rev().take(SEARCHED_BLOCKS) {
        let block = api.history.block(tip, Height(height))?;
        let is_rival = |other: &Transfer| (other.from, other.nonce) == (transfer.from, transfer.nonce);
        if let Some(index) = block.transfers.list().iter().position(is_rival) {
            return Ok(Some(Proof::new(&block.finality, &block.transfers, index as u32)));
        }
    }
    Ok(None)
}
