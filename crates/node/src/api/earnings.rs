//! What this node's validator earns (E14).

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use tessel_client::Earnings;
use tessel_ledger::Refusal;
use tessel_protocol::{Address, Transfer};
use tessel_replica::Status;

use super::readers::Kind;
use super::{Api, Rejection, lock};

/// Its own lane at the readers.
const LANE: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);

/// The wages that were paid at the handover to an epoch.
pub struct Wages {
    epoch: u32,
    /// `None` if this node lacks that block.
    paid: Option<Vec<Transfer>>,
}

pub fn of(api: &Api, status: &Status) -> Option<Earnings> {
    let (me, registry) = (status.validator?, status.registry.as_ref()?);
    let seat = registry.seats.iter().find(|seat| seat.number == me);
    let owner = seat.and_then(|seat| seat.owner);
    let accrued = match seat.is_some_and(|seat| seat.owner.is_some() && !seat.convicted) {
        true => registry.wage(&status.chain, api.node.tip().state.summary().burned),
        false => 0,
    };
    let wages = lock(&api.wages);
    let paid =
        wages.as_ref().filter(|it| it.epoch == status.chain.epoch().number).and_then(|it| it.paid.as_ref());
    let last = paid.map(|paid| paid.iter().filter(|it| Some(it.to) == owner).map(|it| it.amount).sum());
    Some(Earnings { owner, share: registry.pay?.share, accrued, last })
}

/// Reads each closing block once, so that a request for the status waits for no old block.
pub async fn run(api: Arc<Api>) {
    let mut blocks = api.desk.blocks();
    loop {
        let (status, reader) = (api.node.status(), Arc::clone(&api));
        let epoch = status.chain.epoch().number;
        let is_paying =
            status.validator.is_some() && status.registry.as_ref().is_some_and(|it| it.pay.is_some());
        if is_paying && epoch > 0 && lock(&api.wages).as_ref().is_none_or(|it| it.epoch != epoch) {
            match api.readers.run(Kind::Followers, LANE, move || read(&reader, epoch - 1)).await {
                // The handover may be known a moment before its block is applied.
                Err(Rejection::Busy(_) | Rejection::NotFound(_)) => {}
                paid => *lock(&api.wages) = Some(Wages { epoch, paid: paid.ok() }),
            }
        }
        if blocks.changed().await.is_err() {
            return;
        }
    }
}

fn read(api: &Api, closed: u32) -> Result<Vec<Transfer>, Rejection> {
    let handover = api.node.store().handover(closed).ok_or(Refusal::HistoryUnavailable)?;
    let block = api.history.block(&api.node.tip(), handover.finality.header.height)?;
    Ok(block.transfers.list().iter().filter(|it| it.from == Address::MINT).copied().collect())
}
