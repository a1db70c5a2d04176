//! The handovers, by which a client gets from the genesis to the epoch of a proof.

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use tessel_client::HandoverPage;
use tessel_protocol::Handover;
use utoipa::IntoParams;

use super::{Called, Shared, with_proof};
use crate::api::Rejection;
use crate::api::extract::Query;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Known {
    /// The epoch that you have reached. The default is 0, which begins with the genesis.
    #[param(minimum = 0, maximum = 4294967295_u32, format = Int64)]
    after: Option<u32>,
}

/// The handovers that lead on from an epoch.
///
/// A page holds up to 64, and none if this node is in that epoch or an earlier one. Given in every phase.
#[utoipa::path(get, path = "/v1/handovers", tag = "blocks", params(Known),
    responses((status = OK, body = HandoverPage, description = "The handovers, oldest first.")))]
pub async fn handovers(
    State(api): Shared,
    caller: Called,
    Query(Known { after }): Query<Known>,
) -> Result<Response, Rejection> {
    let held = api.node.store().handovers_to_show(after.unwrap_or(0)).take(HandoverPage::HANDOVERS);
    let handovers = Vec::from_iter(held.map(|handover| Handover::clone(&handover)));
    let headers = handovers.iter().map(|handover| handover.finality.headers().count()).sum();
    with_proof(&caller, headers, &HandoverPage { handovers })
}
