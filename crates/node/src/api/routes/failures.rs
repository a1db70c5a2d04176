//! Proof that a transfer has failed for good, so that a withdrawal can be issued again.

use axum::body::Body;
use axum::{Extension, extract::State, response::Response};
use tessel_client::FailureRequest;
use tessel_ledger::Refusal;
use tessel_protocol::{FailureProof, FailureReason, Serial, Transfer};

use super::{Called, Shared, with_proof};
use crate::api::extract::{self, MAX_TRANSFER_BYTES};
use crate::api::readers::Kind;
use crate::api::{Api, Rejection};
use crate::handle::Tip;

/// Prove that a transfer was not paid, and never can be.
///
/// Without a proof, the problem's code is `paid`, `undecided` (it may yet be paid), `unprovable` or
/// `history_unavailable`. An order fails only if its number was used on other terms.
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
    let transfer = request.transfer;
    let reason = api.prove(Kind::Receipts, &caller, move |api, tip| find_reason(api, tip, &transfer)).await?;
    let wrong = Rejection::Unprovable("what this node holds does not prove it; ask another");
    let mut proof = FailureProof::new(&api.node.chain(), transfer, reason).ok_or(wrong)?;
    let finality = proof.reason.finality_mut();
    *finality = finality.clone().abridged(caller.most_descendants());
    with_proof(&caller, finality.descendants.len(), &proof)
}

fn find_reason(api: &Api, tip: &Tip, transfer: &Transfer) -> Result<FailureReason, Rejection> {
    match api.fate(tip, transfer) {
        Ok(_) => Err(Rejection::Paid),
        Err(Rejection::Refused(Refusal::Expired)) if matches!(transfer.serial(), Serial::Order(_)) => {
            Err(Rejection::Undecided(
                "an order never expires, as it can be signed again; to cancel it, pay it as 0 to its own account",
            ))
        }
        Err(Rejection::Refused(Refusal::Expired)) => {
            let unpaid = Rejection::Unprovable(
                "the sender has no account, and that has no proof; ask again once it has one",
            );
            Ok(FailureReason::Expired { sender: api.history.account(tip, &transfer.from)?.ok_or(unpaid)? })
        }
        Err(Rejection::Refused(Refusal::NonceUsed) | Rejection::OrderUsed(_)) => {
            let rival = api.history.find_by_nonce(tip, transfer.from, transfer.nonce)?;
            Ok(FailureReason::Replaced { rival: rival.into_receipt() })
        }
        Err(rejection) => Err(rejection),
    }
}
