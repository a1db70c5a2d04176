//! The chain's parameters, and who is ready for others.

use axum::extract::State;
use axum::response::Response;
use tessel_client::{PendingChange, Upgrades};
use tessel_protocol::Rules;
use tessel_replica::Support;

use super::node::large;
use super::{Called, Shared};
use crate::api::Rejection;

/// The present epoch's parameters, and the changes that validators approve.
#[utoipa::path(get, path = "/v1/upgrades", tag = "node",
    responses((status = OK, body = Upgrades, description = "Given in every phase.")))]
pub async fn upgrades(State(api): Shared, caller: Called) -> Result<Response, Rejection> {
    let status = api.node.status();
    let chain = &status.chain;
    let pending = |Support { change, approvers }: &Support| PendingChange {
        id: change.id(),
        change: *change,
        approvers: approvers.iter().collect(),
        needed: change.needed(chain, status.final_slot()),
    };
    let upgrades = Upgrades {
        epoch: chain.epoch().number,
        parameters: *chain.parameters(),
        closing_slot: chain.closing_slot(),
        newest_rules: Rules::NEWEST,
        changes: status.changes.iter().map(pending).collect(),
    };
    large(&caller, &upgrades)
}
