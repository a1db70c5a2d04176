//! Submitting one transfer or a batch, and looking one up.

use std::{iter::once, sync::Arc, time::Duration};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream;
use serde::Deserialize;
use tessel_client::{
    Batch, BatchStatus, COMPACT_JSON, ID_PREFIX_BYTES, MAX_BATCH_TRANSFERS, Sender, TransferStatus,
};
use tessel_protocol::{Address, Height, Serial, SignedTransfer, TransferId, decimal};
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::IntoParams;

use super::accounts::Entered;
use super::updates::{Form, group, word};
use super::{Called, Choice, JSON, Shared, Wait, body_of, to_json, with_proof};
use crate::api::callers::{Caller, Permit, with_claim};
use crate::api::errands::FETCHING;
use crate::api::extract::{self, MAX_TRANSFER_BYTES, Path, Query};
use crate::api::history::is_used;
use crate::api::mailbox::{self, Answer, Letter};
use crate::api::quota::Claim;
use crate::api::readers::Kind;
use crate::api::{Api, LookUp, Rejection};

/// Waiting is the default, so that the plainest request ends with a receipt.
const DEFAULT_WAIT: Duration = Duration::from_secs(30);
/// Even a request that does not wait for finality waits this long to hear whether it was accepted.
const ADMISSION_WAIT: Duration = Duration::from_secs(10);
const MAX_BATCH_BYTES: usize = 1_000_000;
/// A transfer's own price covers so many bytes of its request.
const USUAL_TRANSFER_BYTES: usize = 500;
const UNKNOWN: Rejection = Rejection::NotFound(
    "this node holds no such transfer, pending or in the blocks that it keeps; it may still have been paid, or be \
     paid later, so do not make the payment anew: ask an archive, give its block's `height`, or submit the very same signed transfer",
);
const UNPAID: Rejection = Rejection::NotFound(
    "no final block of this node has paid that order; it may be pending, and to submit it again is safe",
);

/// Submit a transfer, and wait for its receipt.
///
/// Sending the same signed transfer again is always safe: it is paid once, and if it is already final the
/// answer is its receipt. An order that was paid on the same terms gets that payment's receipt. One that was paid on
/// others gets `nonce_used`, with the transfer in `paid`. The wait is 30 s unless `wait_ms` says otherwise. A node that is
/// behind holds the transfer until it has caught up, or gives it back with `catching_up` after a slot.
#[utoipa::path(post, path = "/v1/transfers", tag = "transfers", params(Wait, Choice), request_body = SignedTransfer,
    responses(
        (status = OK, body = TransferStatus, description = "Finalized, with the receipt."),
        (status = ACCEPTED, body = TransferStatus, description = "Still pending: not paid yet."),
        (status = CONFLICT, body = TransferStatus, description = "Refused or expired.")))]
pub async fn submit(
    State(api): Shared,
    Extension(caller): Called,
    Query(wait): Query<Wait>,
    Query(choice): Query<Choice>,
    body: Body,
) -> Result<Response, Rejection> {
    let text = extract::bytes(&caller, body, MAX_TRANSFER_BYTES).await?;
    choice.check(&api)?;
    let signed = extract::transfer(&text)?;
    caller.refund_bytes(text.len().min(USUAL_TRANSFER_BYTES));
    drop(text);
    let letter = submit_and_wait(&api, &caller, vec![signed], wait.or(DEFAULT_WAIT)).await?.pop();
    respond(&caller, signed.transfer.id(), letter.ok_or(Rejection::Internal)?.answer, None)
}

/// Submit up to 1,000 transfers, and wait until all are settled.
///
/// Each is accepted or refused by itself, so read each one's `status`. With `Accept: application/json; form=compact` the
/// answer is `{"updates": [...]}` instead, which names each transfer once, as a compact stream would.
#[utoipa::path(post, path = "/v1/transfers/batch", tag = "transfers", params(Wait, Choice), request_body = Batch,
    responses(
        (status = OK, body = BatchStatus, description = "Every transfer is finalized."),
        (status = MULTI_STATUS, body = BatchStatus, description = "Some are pending, refused or expired.")))]
pub async fn submit_batch(
    State(api): Shared,
    Extension(caller): Called,
    Query(wait): Query<Wait>,
    Query(choice): Query<Choice>,
    form: Form,
    body: Body,
) -> Result<Response, Rejection> {
    let text = extract::bytes(&caller, body, MAX_BATCH_BYTES).await?;
    choice.check(&api)?;
    let (bytes, points) = (text.len(), (text.len() / USUAL_TRANSFER_BYTES) as u32);
    // Reading it is most of a batch's cost, so one that is turned down pays as if it had been taken.
    let (transfers, room) = read_batch(&caller, text).inspect_err(|_| caller.charge(points))?;
    caller.refund_bytes(bytes.min(transfers.len() * USUAL_TRANSFER_BYTES));

    let ids: Vec<_> = transfers.iter().map(|signed| signed.transfer.id()).collect();
    let mut letters = submit_and_wait(&api, &caller, transfers, wait.or(DEFAULT_WAIT)).await?;
    letters.iter_mut().for_each(|letter| letter.answer.abridge(&caller));
    let all_final = letters.iter().all(|letter| matches!(letter.answer, Answer::Final(_)));
    let status = if all_final { StatusCode::OK } else { StatusCode::MULTI_STATUS };
    // A thousand receipts are 3 MB, so each is written out only when the client is ready for it.
    let longest = letters.iter().map(|letter| letter.answer.descendants()).max().unwrap_or(0);
    let room = [room, caller.reserve_proof(longest)?];
    let (kind, body) = match form {
        Form::Plain => {
            let item = |(id, Letter { answer, permit, .. })| {
                (to_json(&answer.into_status(id, None)), Vec::from_iter(permit))
            };
            (JSON, list_of(r#"{"transfers":["#, ids.into_iter().zip(letters).map(item), room))
        }
        Form::Compact => {
            let item = move |mut letters: Vec<Letter>| {
                let permits = letters.iter_mut().filter_map(|letter| letter.permit.take()).collect();
                (Vec::from_iter(word(letters, form).iter().map(to_json)).join(&b','), permits)
            };
            (COMPACT_JSON, list_of(r#"{"updates":["#, group(letters).into_iter().map(item), room))
        }
    };
    Ok((status, [(CONTENT_TYPE, kind)], body).into_response())
}

/// An object that holds one list. Each item keeps its permits until it is written, and the end keeps the room.
fn list_of(
    start: &'static str,
    items: impl Iterator<Item = (Vec<u8>, Vec<Permit>)> + Send + 'static,
    room: [Claim; 2],
) -> Body {
    let items = items.enumerate().map(|(number, (text, permits))| {
        let comma: &[u8] = if number > 0 { b"," } else { b"" };
        with_claim([comma, &text].concat(), permits)
    });
    body_of(stream::iter(once(start.into()).chain(items).chain([with_claim(b"]}", room)])))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Place {
    /// Look only in the final block at this height. Any node can do that, however old the block.
    height: Option<Height>,
    /// Find a transfer by the first 24 digits of its id, with any others after them. `height` and `wait_ms` then
    /// do not count. Use it for what may be a secret key, given by mistake.
    prefix: Option<bool>,
}

/// Look a transfer up, and get its receipt.
///
/// A node searches the blocks that it keeps, and an archive all. With `height`, it fetches that block if it must.
/// With `wait_ms`, this waits for the transfer to be settled, whichever node it was sent to. A 404
/// says only that this node knows nothing of it, and never that it has failed.
#[utoipa::path(get, path = "/v1/transfers/{id}", tag = "transfers", params(("id" = TransferId, Path), Wait, Place),
    responses(
        (status = OK, body = TransferStatus, description = "Finalized, with the receipt."),
        (status = ACCEPTED, body = TransferStatus, description = "Still pending: not paid yet."),
        (status = CONFLICT, body = TransferStatus, description = "This node accepted it lately, and it failed.")))]
pub async fn transfer(
    State(api): Shared,
    Extension(caller): Called,
    Path(id): Path<TransferId>,
    Query(wait): Query<Wait>,
    Query(Place { height, prefix }): Query<Place>,
) -> Result<Response, Rejection> {
    api.check_branch()?;
    if prefix == Some(true) {
        return by_prefix(&api, &caller, id).await;
    }
    if let Some(height) = height {
        if height > api.node.tip().height {
            api.check_serving()?;
        }
        let find = move |api: &Api, tip: &_, fetched| match fetched {
            None => api.history.find_in(tip, height, &id),
            fetched => Ok(api.history.block_of(tip, height, fetched)?.receipt(&id)),
        };
        let proof = api.prove_from(Kind::Receipts, &caller, height, find).await?;
        let absent = "that block does not hold this transfer; another may, so do not make the payment anew";
        return respond(&caller, id, Answer::Final(proof.ok_or(Rejection::NotFound(absent))?.into()), None);
    }
    by_id(api, caller, id, wait.or(Duration::ZERO)).await
}

/// Look an account's order up, and get the receipt of its payment.
///
/// Compare the receipt's `to`, `amount` and `tag` with yours. A cancelled order has paid 0 to the account itself.
/// A 404 says that the order is unpaid as of this node's last final block. If it is paid and this node has pruned that
/// block, the code is `history_unavailable`.
#[utoipa::path(get, path = "/v1/accounts/{address}/orders/{number}", tag = "accounts",
    params(("address" = Address, Path), ("number" = inline(OrderNumber), Path, description = "Below 2^63.")),
    responses((status = OK, body = TransferStatus, description = "Finalized, with the receipt.")))]
pub async fn order(
    State(api): Shared,
    Extension(caller): Called,
    Path((Entered(address), number)): Path<(Entered, String)>,
) -> Result<Response, Rejection> {
    let nonce = number
        .parse()
        .ok()
        .filter(|it: &u64| it.to_string() == number)
        .and_then(|number| Serial::Order(number).nonce());
    let nonce = nonce.ok_or_else(|| {
        Rejection::Malformed("an order's number is from 0 to 2^63 - 1, in plain digits".into())
    })?;
    api.check_branch()?;
    let find = move |api: &Api, tip: &_| match is_used(tip, &address, nonce) {
        true => api.search(tip, |history| history.find_by_nonce(tip, address, nonce)),
        false => api.check_current(tip).and(Err(UNPAID)),
    };
    let proof = api.prove(Kind::Receipts, &caller, find).await?;
    respond(&caller, proof.transfer.id(), Answer::Final(proof.into()), None)
}

/// Stands for an order's number in the OpenAPI description.
struct OrderNumber;

impl utoipa::PartialSchema for OrderNumber {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        decimal::schema_up_to(u64::MAX >> 1)
    }
}

impl utoipa::ToSchema for OrderNumber {}

async fn by_prefix(api: &Arc<Api>, caller: &Arc<Caller>, start: TransferId) -> Result<Response, Rejection> {
    let search = move |api: &Api, tip: &_| {
        // The pool comes first, since a transfer leaves it for a block.
        let pooled = api.desk.complete(&start.0[..ID_PREFIX_BYTES]);
        match api.look_up(tip, |history| history.find_by_prefix(tip, &start)) {
            Err(_) if pooled.is_some() => Ok((LookUp::Unsure, pooled)),
            found => Ok((found?, pooled)),
        }
    };
    match api.prove(Kind::Receipts, caller, search).await? {
        (LookUp::Paid(proof), _) => respond(caller, proof.transfer.id(), Answer::Final(proof), None),
        (_, Some(id)) => by_id(Arc::clone(api), Arc::clone(caller), id, Duration::ZERO).await,
        (LookUp::Absent, None) => Err(UNKNOWN),
        (LookUp::Unsure, None) => Err(FETCHING),
    }
}

async fn by_id(
    api: Arc<Api>,
    caller: Arc<Caller>,
    id: TransferId,
    wait: Duration,
) -> Result<Response, Rejection> {
    let (sender, mut mailbox) = mailbox::open(Arc::clone(&caller));
    let held = api.desk.watch(id, sender.waiter(0)?);
    let say = |answer: Answer| {
        // This asks about one id, and another signing of its order has another.
        let answer = match answer {
            Answer::Final(proof) if proof.is_repeat => {
                Answer::Rejected(Rejection::OrderUsed(proof.transfer.into()))
            }
            answer => answer,
        };
        let failure = matches!(answer, Answer::Rejected(_)).then(|| api.desk.failure(&id)).flatten();
        respond(&caller, id, answer, failure.and_then(|(_, sender)| sender))
    };
    let mut unknown = None;
    if !held {
        match settled(&api, &caller, id).await? {
            Ok(answer) if wait.is_zero() || !answer.may_be_overtaken() => {
                return say(answer);
            }
            first => unknown = first.err().filter(|_| wait.is_zero()),
        }
    }
    let answer = match timeout(wait, mailbox.recv()).await {
        Ok(Some(letter)) => letter.answer,
        _ if held || api.desk.holds(&id) => Answer::Pending,
        _ => match unknown {
            Some(unknown) => return Err(unknown),
            // The node may have fallen behind since the first look, or be about to post the letter.
            None => settled(&api, &caller, id).await??,
        },
    };
    say(answer)
}

/// What became of a transfer that the pool does not hold. The inner error is what to say if nothing comes of waiting.
async fn settled(
    api: &Arc<Api>,
    caller: &Arc<Caller>,
    id: TransferId,
) -> Result<Result<Answer, Rejection>, Rejection> {
    let unknown = match api
        .prove(Kind::Receipts, caller, move |api, tip| api.look_up(tip, |history| history.find(tip, &id)))
        .await?
    {
        LookUp::Paid(proof) => return Ok(Ok(Answer::Final(proof))),
        LookUp::Absent => UNKNOWN,
        LookUp::Unsure => FETCHING,
    };
    Ok(api.desk.failure(&id).map(|(refusal, _)| Answer::Rejected(refusal.into())).ok_or(unknown))
}

/// A batch's transfers, and room for their answers.
fn read_batch(caller: &Caller, text: Bytes) -> Result<(Vec<SignedTransfer>, Claim), Rejection> {
    let Batch { transfers } = extract::batch(&text)?;
    drop(text);
    if transfers.len() > MAX_BATCH_TRANSFERS {
        return Err(Rejection::TooLarge(MAX_BATCH_TRANSFERS, "transfers"));
    }
    let room = caller.reserve(transfers.len() * size_of::<(TransferId, Letter)>())?;
    Ok((transfers, room))
}

/// An answer for each transfer: at least the first, and the last if it comes within `wait`.
async fn submit_and_wait(
    api: &Api,
    caller: &Arc<Caller>,
    transfers: Vec<SignedTransfer>,
    wait: Duration,
) -> Result<Vec<Letter>, Rejection> {
    api.check_branch()?;
    caller.spend(0)?;
    caller.charge_transfers(transfers.len() as u32);
    let (start, (sender, mut mailbox)) = (Instant::now(), mailbox::open(Arc::clone(caller)));
    let submit = |(line, signed)| match sender.waiter(line) {
        Ok(waiter) => {
            api.intake.push(signed, waiter);
            None
        }
        Err(rejection) => Some(Letter::turned_down(line, rejection)),
    };
    let mut letters: Vec<_> = (0..).zip(transfers).map(submit).collect();
    drop(sender);

    let mut unheard = letters.iter().filter(|letter| letter.is_none()).count();
    let deadline = |unheard| start + if unheard > 0 { wait.max(ADMISSION_WAIT) } else { wait };
    while let Ok(Some(letter)) = timeout_at(deadline(unheard), mailbox.recv()).await {
        unheard -= usize::from(letters[letter.line as usize].replace(letter).is_none());
    }
    let silence = |line| Letter::turned_down(line, Rejection::Busy("it has not yet got to this transfer"));
    let letters = (0..).zip(letters).map(|(line, letter)| letter.unwrap_or_else(|| silence(line)));
    Ok(letters.inspect(|letter| api.metrics.count_answer(&letter.answer)).collect())
}

/// Only a receipt is ever a 200.
fn respond(
    caller: &Caller,
    id: TransferId,
    mut answer: Answer,
    sender: Option<Sender>,
) -> Result<Response, Rejection> {
    let status = match &answer {
        Answer::Final(_) => StatusCode::OK,
        Answer::Pending => StatusCode::ACCEPTED,
        Answer::Rejected(rejection) => rejection.status(),
    };
    answer.abridge(caller);
    let body = with_proof(caller, answer.descendants(), &answer.into_status(id, sender))?;
    Ok((status, body).into_response())
}
