//! Accounts' transfers and past balances, from the store. All of this may block, so the API runs it on its readers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_client::{Balances, Entry, EntryBlock, EntryPage, Period, Position, ProvedAccount, Utc};
use tessel_protocol::{Address, FinalityProof, Height};
use tessel_store::Order;

use super::watches::Hits;
use super::{Api, Rejection};
use crate::handle::Tip;

/// A page takes no further block after this long, since others wait for the reader, or once it is about this large.
const PAGE_TIME: Duration = Duration::from_millis(100);
const PAGE_BYTES: usize = 3_000_000;
/// What a header or an entry takes in JSON, about.
const ITEM_BYTES: usize = 1_300;
/// An old block's proof has up to 15 descendants, and a client should not have to ask for those of each.
const LEAST_DESCENDANTS: usize = 32;
const TEND_INTERVAL: Duration = Duration::from_secs(5);

/// A search for the transfers of some accounts, and how far it has come.
#[derive(Clone)]
pub struct Search {
    pub addresses: Arc<[Address]>,
    pub period: Period,
    pub order: Order,
    pub cursor: Option<Position>,
    pub limit: usize,
    pub most_descendants: usize,
}

/// Shows the store the latest state now and then.
pub async fn run(api: Arc<Api>) {
    let tend = |tip: Arc<Tip>| api.node.store().tend_statements(tip.height, tip.state.clone());
    while tend(api.node.tip()).is_ok() {
        tokio::time::sleep(TEND_INTERVAL).await;
    }
}

impl Search {
    pub(super) fn page(&self, api: &Api, tip: &Tip) -> Result<EntryPage, Rejection> {
        self.page_by(api, tip, None)
    }

    /// The same from a watch's hits, if it has those.
    pub(super) fn page_by(&self, api: &Api, tip: &Tip, hits: Option<Hits>) -> Result<EntryPage, Rejection> {
        let (store, began, order) = (api.node.store(), Instant::now(), self.order);
        check_kept(api)?;
        let (from, to) = heights_of(api, tip, self.period)?;
        // The cursor may be from a node that is further on. The blocks between would be left out.
        if let Some(cursor) = self.cursor.filter(|_| to == tip.height && self.period.to != Some(to)) {
            check_reached(api, tip, cursor.height)?;
        }
        let (mut first, mut last) = (Position::start_of(from), Position::end_of(to));
        match (order, self.cursor) {
            (Order::Ascending, Some(cursor)) => first = first.max(cursor),
            (Order::Descending, Some(cursor)) => last = last.min(cursor),
            (_, None) => {}
        }
        let blocks = match hits {
            Some(hits) => Vec::from_iter(hits.into_iter().map(|(height, indexes)| (height, Some(indexes)))),
            None => {
                first =
                    first.max(Position::start_of(self.first_needed(api, tip, first.height, last.height)?));
                // One more than can fill the page, so that the search ends only if there is none left.
                let heights = store.heights_naming(
                    &self.addresses,
                    first.height..last.height + 1,
                    order,
                    self.limit + 1,
                )?;
                heights.into_iter().map(|height| (height, None)).collect()
            }
        };
        let (mut page, mut room, mut bytes) =
            (EntryPage { from, to, blocks: Vec::new(), next: None }, self.limit, 0);
        for (searched, (height, known)) in blocks.into_iter().enumerate() {
            let is_late = searched > 0 && began.elapsed() >= PAGE_TIME;
            if room == 0 || searched == self.limit || bytes >= PAGE_BYTES || is_late {
                page.next = Some(if order == Order::Ascending {
                    Position::start_of(height)
                } else {
                    Position::end_of(height)
                });
                break;
            }
            let mut choose = |indexes: &mut Vec<u32>| {
                indexes.retain(|&index| (first..=last).contains(&Position { height, index }));
                *indexes = order.of(indexes.drain(..)).collect();
                page.next = indexes.get(room).map(|&index| Position { height, index });
                indexes.truncate(room);
            };
            let found = match known {
                Some(mut indexes) => {
                    choose(&mut indexes);
                    let block = api.history.block(tip, height)?;
                    let prove = |at: u32| (block.transfers.list()[at as usize], at, block.transfers.path(at));
                    Some(indexes.into_iter().map(prove).collect())
                }
                None => store.transfers_naming(&self.addresses, height, &tip.state, choose)?,
            };
            let found: Vec<_> = found.ok_or(Rejection::Lacking { before: height + 1 })?;
            if !found.is_empty() {
                let finality =
                    api.history.finality(tip, height)?.abridged(self.most_descendants.max(LEAST_DESCENDANTS));
                room -= found.len();
                bytes += ITEM_BYTES * (1 + finality.descendants.len() + found.len());
                let entries =
                    found.into_iter().map(|(transfer, index, path)| Entry { transfer, index, path });
                page.blocks.push(EntryBlock { finality, entries: entries.collect() });
            }
            if page.next.is_some() {
                break;
            }
        }
        Ok(page)
    }

    /// Where the search of these heights begins. Bodies may be lacking only from before any of the accounts was opened.
    fn first_needed(&self, api: &Api, tip: &Tip, first: Height, last: Height) -> Result<Height, Rejection> {
        let (store, heights) = (api.node.store(), first..first.max(last + 1));
        let Some(gap) = store.held()?.gaps(&heights).last().filter(|gap| !gap.is_empty()) else {
            return Ok(first);
        };
        let opened = store.final_header(gap.end - 1)?.map_or(u32::MAX, |header| header.state.accounts);
        let is_older = |address| tip.state.find(address).is_some_and(|(number, _)| number < opened);
        if self.addresses.iter().any(is_older) { Err(lacking(api)) } else { Ok(gap.end) }
    }
}

/// Any node can give them at its tip.
pub(super) fn balances(
    api: &Api,
    tip: &Tip,
    addresses: &[Address],
    height: Height,
    most_descendants: usize,
) -> Result<Balances, Rejection> {
    let accounts = if height == tip.height {
        let found = addresses.iter().filter_map(|address| tip.state.find(address));
        let settings = |number| tip.state.records().settings(number);
        found.map(|(number, account)| ((account, settings(number)), number, tip.state.path(number))).collect()
    } else {
        check_kept(api).and(check_reached(api, tip, height))?;
        api.node
            .store()
            .accounts_at(addresses, height, (tip.height, &tip.state))?
            .ok_or_else(|| lacking(api))?
    };
    let accounts = accounts.into_iter().map(|((account, settings), number, path)| ProvedAccount {
        account,
        settings,
        number,
        path,
    });
    Ok(Balances { finality: finality(api, tip, height, most_descendants)?, accounts: accounts.collect() })
}

/// `None` if there is no block at that height.
pub(super) fn finality(
    api: &Api,
    tip: &Tip,
    height: Height,
    most_descendants: usize,
) -> Result<Option<FinalityProof>, Rejection> {
    let proof = (Height(1)..=tip.height).contains(&height).then(|| api.history.finality(tip, height));
    Ok(proof.transpose()?.map(|proof| proof.abridged(most_descendants)))
}

/// The height of the last block before a time.
pub(super) fn height_before(api: &Api, tip: &Tip, Utc(time): Utc) -> Result<Height, Rejection> {
    let (mut low, mut high, mut is_known) = (0, tip.height.0, true);
    while low < high {
        let middle = low.midpoint(high) + 1;
        // A node that began at a checkpoint may not have fetched the earliest headers yet.
        match api.node.store().final_header(Height(middle))? {
            Some(header) if api.node.chain().date_of(&header).time >= time => high = middle - 1,
            header => (low, is_known) = (middle, header.is_some()),
        }
    }
    if is_known { Ok(Height(low)) } else { Err(lacking(api)) }
}

/// The first and the last. If the period has no block, the first is above the last.
fn heights_of(api: &Api, tip: &Tip, period: Period) -> Result<(Height, Height), Rejection> {
    let before = |time: Option<Utc>| time.map(|time| height_before(api, tip, time)).transpose();
    let to = period.to.into_iter().chain(before(period.before)?).min().unwrap_or(tip.height);
    check_reached(api, tip, to)?;
    // A node that is behind does not get to say where the chain ends.
    if to == tip.height && period.to != Some(to) {
        api.check_current(tip)?;
        if period.before.is_some_and(|Utc(end)| end <= api.node.now()) {
            return Err(Rejection::NotFound(
                "this node has no final block from after the period yet, so its list could be short; ask again, or another node",
            ));
        }
    }
    Ok((period.from.unwrap_or_default().max(before(period.since)?.unwrap_or_default() + 1), to))
}

fn check_reached(api: &Api, tip: &Tip, height: Height) -> Result<(), Rejection> {
    let unreached =
        Rejection::NotFound("this node has no final block at that height; /v1/status names its latest");
    if height > tip.height { api.check_current(tip).and(Err(unreached)) } else { Ok(()) }
}

pub(super) fn check_kept(api: &Api) -> Result<(), Rejection> {
    if api.node.store().keeps_statements() { Ok(()) } else { Err(Rejection::NoStatements) }
}

fn lacking(api: &Api) -> Rejection {
    api.node.store().history_start().map_or_else(Rejection::from, |before| Rejection::Lacking { before })
}
