//! Balances and nonces, as of the latest final block.

use axum::{Extension, Json, extract::State, response::Response};
use serde::{Deserialize, Deserializer, de::Error};
use tessel_client::AccountStatus;
use tessel_protocol::{Account, AccountProof, Address};

use super::{Called, Shared, with_proof};
use crate::api::Rejection;
use crate::api::extract::Path;
use crate::api::readers::Kind;

/// An address in a path, where a person may have put it.
pub struct Entered(pub Address);

impl<'de> Deserialize<'de> for Entered {
    fn deserialize<D: Deserializer<'de>>(path: D) -> Result<Self, D::Error> {
        Address::entered(&String::deserialize(path)?).map(Self).map_err(D::Error::custom)
    }
}

/// An account's final balance, and the nonce of its next transfer.
///
/// Pending transfers are not counted. A node that is catching up refuses to answer.
#[utoipa::path(get, path = "/v1/accounts/{address}", tag = "accounts", params(("address" = Address, Path)),
    responses((status = OK, body = AccountStatus, description = "The account, after the block named.")))]
pub async fn account(
    State(api): Shared,
    Path(Entered(address)): Path<Entered>,
) -> Result<Json<AccountStatus>, Rejection> {
    api.check_serving()?;
    let tip = api.node.tip();
    let unpaid = Account { address, balance: 0, nonce: 0 };
    let with_settings = |(number, account)| (account, tip.state.records().settings(number));
    let (account, settings) = tip.state.find(&address).map_or((unpaid, None), with_settings);
    Ok(Json(AccountStatus { account, settings, height: tip.height, slot: tip.closed }))
}

/// The same, with a proof that can be verified offline.
///
/// There is no proof for an address that was never paid.
#[utoipa::path(get, path = "/v1/accounts/{address}/proof", tag = "accounts", params(("address" = Address, Path)),
    responses((status = OK, body = AccountProof, description = "The account, after the block in the proof.")))]
pub async fn account_proof(
    State(api): Shared,
    Extension(caller): Called,
    Path(Entered(address)): Path<Entered>,
) -> Result<Response, Rejection> {
    api.check_serving()?;
    let proof =
        api.prove(Kind::Balances, &caller, move |api, tip| api.history.account(tip, &address)).await?;
    let mut proof =
        proof.ok_or(Rejection::NotFound("no final block has paid this address; ask again once one has"))?;
    proof.finality = proof.finality.abridged(caller.most_descendants());
    with_proof(&caller, proof.finality.descendants.len(), &proof)
}
