//! The owners of a host's seats, who go through the nodes' API as `tessel validator` does.

use std::sync::Arc;
use std::{thread, time::Duration};

use anyhow::Result;
use futures_util::future::join_all;
use tessel_client::{Client, Endpoint, Verifier};
use tessel_protocol::{Chain, Newcomer, Time};

use super::site::Site;
use crate::clock;
use crate::owner::{Owner, Sight, Step};
use crate::scenario::seats::name_of;

const LOOKS_PER_SLOT: u32 = 4;

/// They go on until the drill's process ends. Each time they turn to the next node, since any may be down.
pub fn start(site: &Arc<Site>, chain: &Arc<Chain>, start: Time) -> Result<()> {
    let (site, verifier, mut wallets) =
        (Arc::clone(site), Verifier::new(Arc::clone(chain)), site.scenario.owners());
    wallets.retain(|&number, _| site.layout.host_of(number) == site.host);
    let Some(&first) = wallets.keys().next() else { return Ok(()) };
    let nodes =
        site.scenario.upstreams(first).into_iter().chain([first]).filter(|&it| site.scenario.is_honest(it));
    let connect =
        |node| Ok(Client::at(Endpoint::from_address(&site.layout.url(node), None)?, verifier.clone()));
    let (clients, slot) = (nodes.map(connect).collect::<Result<Vec<_>>>()?, chain.slot_duration());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let attend = async move {
        for client in clients.iter().cycle() {
            tokio::time::sleep(clock::until(start).max(slot / LOOKS_PER_SLOT)).await;
            let owners = Owner::all(&site.scenario, &wallets, clock::now().since(start));
            let steps = join_all(owners.iter().map(|owner| take_step(&site, client, owner)));
            _ = tokio::time::timeout(slot, steps).await;
        }
    };
    thread::spawn(move || runtime.block_on(attend));
    Ok(())
}

async fn take_step(site: &Site, client: &Client, owner: &Owner) -> Result<(), tessel_client::Error> {
    let (chain, address) = (&client.present_chain().await?, owner.wallet.address());
    let account = async |address| {
        Ok::<_, tessel_client::Error>(client.account_proof(address).await?.map(|it| it.account))
    };
    // With the nonces first, a step that has been taken meanwhile cannot be taken twice.
    let (own, escrow) = (account(address).await?, account(owner.escrow(chain)).await?);
    let registry = &client.endpoint().seats().await?.registry;
    let introduce = |node| {
        let keys = site.layout.plan(&site.scenario).keys(node);
        let (validator, consent) = (keys.entry(name_of(node)), chain.consent(&keys.vote_key(), address)?);
        Some(Newcomer { validator, address: site.layout.public_address(node)?, consent })
    };
    match owner.step(&Sight { chain, registry, own, escrow, slot: chain.slot_at(clock::now()) }, introduce) {
        Some(Step::Pay(transfer)) => {
            client.submit(&owner.wallet.sign(transfer), Duration::ZERO).await.map(drop)
        }
        Some(Step::Order(order)) => client.endpoint().request_seat(&owner.wallet.sign_order(*order)).await,
        None => Ok(()),
    }
}
