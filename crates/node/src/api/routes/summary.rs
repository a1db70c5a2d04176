//! A final block as its page shows it: small however full the block is, and there after its body is pruned.

use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tessel_ledger::Refusal;
use tessel_protocol::{Hash, Header, Height, Signers, Transfer, TransferId};
use utoipa::{IntoParams, ToSchema};

use super::{Called, Shared, node::large};
use crate::api::extract::{Path, Query};
use crate::api::readers::Kind;
use crate::api::{Api, Rejection};
use crate::handle::Tip;

const LISTED_TRANSFERS: usize = 50;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Listing {
    /// How many of the block's transfers to pass over.
    #[param(minimum = 0, maximum = 4294967295_u32, format = Int64)]
    from: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct BlockSummary {
    hash: Hash,
    header: Header,
    justified_by: Option<Signers>,
    /// Null if it had no such certificate, or this node no longer keeps it. A later block's then proves it final.
    finalized_by: Option<Signers>,
    /// Up to 50. Null if this node lacks the body.
    transfers: Option<Vec<ListedTransfer>>,
}

#[derive(Serialize, ToSchema)]
struct ListedTransfer {
    id: TransferId,
    transfer: Transfer,
}

/// A final block's header, its signers and some of its transfers, for display. It is no proof.
#[utoipa::path(get, path = "/v1/blocks/{height}/summary", tag = "blocks", params(("height" = Height, Path), Listing),
    responses((status = OK, body = BlockSummary, description = "The summary.")))]
pub async fn summary(
    State(api): Shared,
    caller: Called,
    Path(height): Path<Height>,
    Query(Listing { from }): Query<Listing>,
) -> Result<Response, Rejection> {
    if height > api.node.tip().height {
        api.check_serving()?;
    }
    let from = from.unwrap_or(0) as usize;
    large(
        &caller,
        &api.prove(Kind::Blocks, &caller, move |api, tip| summarize(api, tip, height, from)).await?,
    )
}

fn summarize(api: &Api, tip: &Tip, height: Height, from: usize) -> Result<BlockSummary, Rejection> {
    let transfers = match api.history.block(tip, height) {
        Err(Rejection::Refused(Refusal::HistoryUnavailable)) => None,
        block => {
            let all = &block?.transfers;
            let listed = all.ids().iter().zip(all.list()).skip(from).take(LISTED_TRANSFERS);
            Some(listed.map(|(&id, &transfer)| ListedTransfer { id, transfer }).collect())
        }
    };
    let store = api.node.store();
    let header = store.final_header(height)?.ok_or(Refusal::HistoryUnavailable)?;
    let [justified_by, finalized_by] =
        [store.justification(&header)?, store.finalization(&header)?].map(|found| Some(found?.signers));
    Ok(BlockSummary { hash: header.checkpoint().hash, header, justified_by, finalized_by, transfers })
}
