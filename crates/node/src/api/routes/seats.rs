//! The registry of seats, and the requests that change it.

use std::sync::Arc;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::Response;
use axum::{Extension, extract::State};
use tessel_client::Seats;
use tessel_ledger::Refusal;
use tessel_protocol::{Chain, Enactment, Registry, SeatRequest};
use tessel_replica::{Status, accounts};

use super::node::large;
use super::{Called, Shared};
use crate::api::readers::Kind;
use crate::api::{Rejection, extract};

/// Several times the longest.
const MAX_REQUEST_BYTES: usize = 8 << 10;

/// Who owns each seat, who waits for one, and who has left lately and why.
#[utoipa::path(get, path = "/v1/seats", tag = "node",
    responses((status = OK, body = Seats, description = "Given in every phase. Under rules before version 6 the registry is empty.")))]
pub async fn seats(State(api): Shared, caller: Called) -> Result<Response, Rejection> {
    let status = api.node.status();
    let (chain, registry) = footing(&status)?;
    let (epoch, closing_slot) = (chain.epoch().number, chain.closing_slot());
    large(&caller, &Seats { epoch, closing_slot, height: status.height, registry: Registry::clone(registry) })
}

/// Hand this node an owner's order.
///
/// It is judged by the last final block, and then passed to the leaders until it is final or void. It makes one transfer
/// from the owner's escrow, whose receipt is the order's. Until you have that, send it again now and then.
#[utoipa::path(post, path = "/v1/seats/requests", tag = "node", request_body = SeatRequest,
    responses((status = ACCEPTED, description = "It is pending.")))]
pub async fn request_seat(
    State(api): Shared,
    Extension(caller): Called,
    body: Body,
) -> Result<StatusCode, Rejection> {
    let request: SeatRequest = extract::parse(&extract::bytes(&caller, body, MAX_REQUEST_BYTES).await?)?;
    api.check_serving()?;
    let verified = api.read(Kind::Claims, &caller, move |api, tip| {
        let status = api.node.status();
        let (chain, registry) = footing(&status)?;
        let request = request.verify(&chain, registry)?;
        Enactment::allows(&chain, tip.closed + 1, registry, &request, accounts(&tip.state))?;
        Ok(request)
    });
    api.node
        .request_seat(verified.await?)
        .then_some(StatusCode::ACCEPTED)
        .ok_or(Rejection::Busy("its core has no room"))
}

/// The epoch and the registry that the next block builds on.
fn footing(status: &Status) -> Result<(Chain, &Arc<Registry>), Rejection> {
    Ok((
        status.chain.building_on(status.finalized.round),
        status.registry.as_ref().ok_or(Refusal::CatchingUp)?,
    ))
}
