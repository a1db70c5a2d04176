//! What a statement begins and ends with: balances after any block, and the blocks around a time.

use std::sync::Arc;

use axum::{Extension, extract::State, response::Response};
use serde::Deserialize;
use tessel_client::{Balances, MAX_ADDRESSES, Neighbours, Utc};
use tessel_protocol::{Address, Height};
use utoipa::IntoParams;

use super::{Called, Shared, prove_in_json};
use crate::api::extract::Query;
use crate::api::readers::Kind;
use crate::api::{Rejection, statements};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Chosen {
    /// From 1 to 100 addresses, with commas between them.
    addresses: String,
}

impl Chosen {
    pub fn addresses(&self) -> Result<Arc<[Address]>, Rejection> {
        if self.addresses.split(',').count() > MAX_ADDRESSES {
            return Err(Rejection::Malformed(format!(
                "there are over {MAX_ADDRESSES} addresses; ask for fewer at a time"
            )));
        }
        let read =
            |(number, text)| Address::entered(text).map_err(|error| format!("address {number}: {error}"));
        (1..).zip(self.addresses.split(',')).map(read).collect::<Result<_, _>>().map_err(Rejection::Malformed)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct At {
    /// A final block's height, or 0 for the genesis. The default is the node's latest.
    height: Option<Height>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct When {
    /// A date in UTC, such as `2027-01-31`, or a time as in RFC 3339.
    #[param(value_type = String)]
    time: Utc,
}

/// Several accounts after one block, with their proofs.
///
/// Only a node that keeps statements answers for an earlier block than its latest.
#[utoipa::path(get, path = "/v1/balances", tag = "accounts", params(Chosen, At),
    responses((status = OK, body = Balances, description = "Those of the accounts that were open then.")))]
pub async fn balances(
    State(api): Shared,
    Extension(caller): Called,
    Query(chosen): Query<Chosen>,
    Query(At { height }): Query<At>,
) -> Result<Response, Rejection> {
    let (addresses, most) = (chosen.addresses()?, caller.most_descendants());
    let kind = match height {
        Some(_) => Kind::Statements,
        None => api.check_serving().map(|()| Kind::Balances)?,
    };
    prove_in_json(&api, kind, &caller, move |api, tip| {
        statements::balances(api, tip, &addresses, height.unwrap_or(tip.height), most)
    })
    .await
}

/// The last final block before a time, and the next.
///
/// A block's time is the start of its beat.
#[utoipa::path(get, path = "/v1/heights", tag = "blocks", params(When),
    responses((status = OK, body = Neighbours, description = "The two blocks' proofs of finality.")))]
pub async fn heights(
    State(api): Shared,
    Extension(caller): Called,
    Query(When { time }): Query<When>,
) -> Result<Response, Rejection> {
    let most = caller.most_descendants();
    prove_in_json(&api, Kind::Statements, &caller, move |api, tip| {
        let height = statements::height_before(api, tip, time)?;
        if height == tip.height {
            api.check_current(tip)?;
        }
        let [before, after] = [height, height + 1].map(|height| statements::finality(api, tip, height, most));
        Ok(Neighbours { before: before?, after: after? })
    })
    .await
}
