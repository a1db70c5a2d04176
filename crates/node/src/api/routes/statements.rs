//! The transfers from and to chosen accounts: in pages, as CSV, or as they become final.

use std::fmt::Write;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tessel_client::{AccountUpdate, EntryPage, MAX_PAGE_ENTRIES, Period, Position, Utc};
use tessel_protocol::{Address, Height, Transfer};
use tessel_store::Order;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::accounts::Entered;
use super::balances::Chosen;
use super::blocks::{Cursor, wait_beyond};
use super::{
    Called, HEARTBEAT_INTERVAL, JSON_LINES, Shared, Wait, body_of, prove_in_json, to_line, unless_evicted,
};
use crate::api::callers::Caller;
use crate::api::extract::{Path, Query};
use crate::api::readers::Kind;
use crate::api::statements::{self, Search};
use crate::api::watches::Watch;
use crate::api::{Api, Rejection};
use crate::handle::Tip;

const CSV_HEADER: &str = "height,time,id,from,to,amount,fee,nonce,tag\n";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// Which transfers come first. The default is `oldest`.
    #[param(inline)]
    order: Option<First>,
    /// The most entries wanted. A page holds at most 1,000.
    #[param(value_type = Option<u16>, minimum = 1, maximum = 65535)]
    limit: Option<NonZeroU16>,
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    cursor: Option<Position>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum First {
    Oldest,
    Newest,
}

fn search(caller: &Caller, addresses: Arc<[Address]>, period: Period) -> Search {
    let most_descendants = caller.most_descendants();
    Search {
        addresses,
        period,
        order: Order::Ascending,
        cursor: None,
        limit: MAX_PAGE_ENTRIES,
        most_descendants,
    }
}

/// A page of the transfers from and to an account, with their proofs.
///
/// The list has ended only when `next` is null. A node that lacks any block that could hold one of them answers
/// `history_unavailable`, and one that keeps no statements `no_statements`.
#[utoipa::path(get, path = "/v1/accounts/{address}/transfers", tag = "accounts",
    params(("address" = Address, Path), Period, Paging),
    responses((status = OK, body = EntryPage, description = "The next transfers, by block.")))]
pub async fn account_transfers(
    State(api): Shared,
    Extension(caller): Called,
    Path(Entered(address)): Path<Entered>,
    Query(period): Query<Period>,
    Query(Paging { order, limit, cursor }): Query<Paging>,
) -> Result<Response, Rejection> {
    let search = Search {
        order: if matches!(order, Some(First::Newest)) { Order::Descending } else { Order::Ascending },
        limit: limit.map_or(MAX_PAGE_ENTRIES, |limit| MAX_PAGE_ENTRIES.min(limit.get().into())),
        cursor,
        ..search(&caller, [address].into(), period)
    };
    prove_in_json(&api, Kind::Statements, &caller, move |api, tip| search.page(api, tip)).await
}

/// All the transfers from and to an account, oldest first, as CSV with no proofs.
///
/// If the node cannot go on, it breaks the connection off, so that the download fails.
#[utoipa::path(get, path = "/v1/accounts/{address}/transfers.csv", tag = "accounts",
    params(("address" = Address, Path), Period),
    responses((status = OK, body = String, content_type = "text/csv", description = "A header, and a row for each.")))]
pub async fn account_transfers_csv(
    State(api): Shared,
    Extension(caller): Called,
    Path(Entered(address)): Path<Entered>,
    Query(period): Query<Period>,
) -> Result<Response, Rejection> {
    // What is wrong with the whole request shows in its first page, while there can still be a status.
    let (first, rest) = rows(&api, &caller, search(&caller, [address].into(), period)).await?;
    let rest = stream::try_unfold(rest, move |search| {
        let (api, caller) = (Arc::clone(&api), Arc::clone(&caller));
        async move {
            let Some(search) = search else { return Ok(None) };
            loop {
                caller.pause(Duration::MAX).await;
                match unless_evicted(&caller, rows(&api, &caller, search.clone())).await {
                    Err(Rejection::RateLimited { .. }) => {}
                    page => return page.map(Some),
                }
            }
        }
    });
    let pieces = stream::iter([Ok(CSV_HEADER.into()), Ok(first)]).chain(rest);
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], Body::from_stream(pieces)).into_response())
}

/// A page as rows, and the search for the rest. No cell is text of a user's, and none needs quotes.
async fn rows(
    api: &Arc<Api>,
    caller: &Arc<Caller>,
    search: Search,
) -> Result<(Bytes, Option<Search>), Rejection> {
    let holder = Arc::clone(caller);
    let read = move |api: &Api, tip: &_| {
        let (EntryPage { from, to, blocks, next }, mut text) = (search.page(api, tip)?, String::new());
        for block in blocks {
            let header = &block.finality.header;
            let (height, time) = (header.height, Utc(api.node.chain().date_of(header).time));
            for entry in &block.entries {
                let (id, Transfer { from, to, amount, fee, nonce, tag, .. }) =
                    (entry.transfer.id(), entry.transfer);
                let tag = tag.map(|tag| tag.to_string()).unwrap_or_default();
                _ = writeln!(text, "{height},{time},{id},{from},{to},{amount},{fee},{nonce},{tag}");
            }
        }
        let period = Period { from: Some(from), to: Some(to), ..Period::default() };
        Ok((holder.hold(text.into())?, next.map(|_| Search { period, cursor: next, ..search })))
    };
    api.prove(Kind::Statements, caller, read).await
}

/// The transfers from and to some accounts after a cursor, and each new one as it becomes final.
///
/// One update is written on each line. After any transfers, and otherwise every few seconds, come the accounts' balances,
/// which show that none was left out. After a disconnect, resume with the height of the last of those. The stream has
/// no end, unless `wait_ms` is given and no transfer comes for that long.
#[utoipa::path(get, path = "/v1/feed/accounts", tag = "accounts", params(Chosen, Cursor, Wait),
    responses((status = OK, body = AccountUpdate, content_type = "application/x-ndjson", description = "The feed.")))]
pub async fn account_feed(
    State(api): Shared,
    Extension(caller): Called,
    Query(chosen): Query<Chosen>,
    Query(Cursor { after }): Query<Cursor>,
    Query(wait): Query<Wait>,
) -> Result<Response, Rejection> {
    let search = search(&caller, chosen.addresses()?, Period::default());
    api.check_branch().and(statements::check_kept(&api))?;
    let (next, now) = (Position::start_of(after + 1), Instant::now());
    let watcher = Watcher {
        watch: api.watches.watch(&caller, &search.addresses)?.into(),
        api,
        caller,
        search,
        next,
        patience: wait.or(Duration::MAX),
        last_entry: now,
        last_balances: now,
    };
    let lines = stream::unfold(Some(watcher), |watcher| async {
        let mut watcher = watcher?;
        Some(match unless_evicted(&Arc::clone(&watcher.caller), watcher.next_lines()).await {
            Ok(lines) => (lines?, Some(watcher)),
            Err(rejection) => (to_line(&AccountUpdate::Closed { problem: rejection.problem() }).into(), None),
        })
    });
    Ok(([(CONTENT_TYPE, JSON_LINES)], body_of(lines)).into_response())
}

struct Watcher {
    api: Arc<Api>,
    caller: Arc<Caller>,
    watch: Arc<Watch>,
    search: Search,
    next: Position,
    patience: Duration,
    last_entry: Instant,
    last_balances: Instant,
}

impl Watcher {
    /// `None` at the end.
    async fn next_lines(&mut self) -> Result<Option<Bytes>, Rejection> {
        let began = Instant::now();
        while let Some(silence) = HEARTBEAT_INTERVAL.checked_sub(began.elapsed())
            && self.caller.pause(silence).await
        {
            let left = |since: Instant, time: Duration| time.saturating_sub(since.elapsed());
            // Until something is due, blocks that concern only others go by unseen.
            let quiet =
                left(self.last_entry, self.patience).min(left(self.last_balances, HEARTBEAT_INTERVAL));
            if !quiet.is_zero() {
                drop(timeout(quiet, self.watch.news(self.next.height, || self.api.node.is_halted())).await);
            }
            let (left, silence) = (left(self.last_entry, self.patience), left(began, HEARTBEAT_INTERVAL));
            let done = self.next.height - 1;
            if wait_beyond(&self.api, done, left.min(silence)).await? > done {
                match self.read().await {
                    Ok(lines) if lines.is_empty() => {}
                    Err(Rejection::RateLimited { .. }) => {}
                    lines => return lines.map(Some),
                }
            } else if left <= silence {
                return Ok(None);
            }
        }
        Ok(Some(to_line(&AccountUpdate::Heartbeat).into()))
    }

    /// The next page, and if that reaches the tip, any balances that are due.
    async fn read(&mut self) -> Result<Bytes, Rejection> {
        let (search, holder) =
            (Search { cursor: Some(self.next), ..self.search.clone() }, Arc::clone(&self.caller));
        let are_due =
            self.last_entry > self.last_balances || self.last_balances.elapsed() >= HEARTBEAT_INTERVAL;
        let (watch, from) = (Arc::clone(&self.watch), self.next.height);
        let read = move |api: &Api, tip: &Tip| {
            // The node's tip may be a block ahead of the last that was searched for hits.
            let known = watch.hits(from, search.limit).and_then(|(hits, tip)| Some((hits, tip?)));
            let (hits, own) = known.filter(|(_, tip)| tip.height >= from).unzip();
            let tip = own.as_deref().unwrap_or(tip);
            let EntryPage { to, blocks, next, .. } = search.page_by(api, tip, hits)?;
            let has_entries = !blocks.is_empty();
            let balances = (next.is_none() && (are_due || has_entries))
                .then(|| statements::balances(api, tip, &search.addresses, to, search.most_descendants))
                .transpose()?;
            let step = Step { to, next, has_entries, has_balances: balances.is_some() };
            let updates = blocks.into_iter().map(|block| AccountUpdate::Block { block: block.into() });
            let updates = updates.chain(balances.map(|it| AccountUpdate::Balances { balances: it.into() }));
            Ok((holder.hold(Vec::from_iter(updates.map(|it| to_line(&it))).concat().into())?, step))
        };
        let ((lines, step), now) = (self.api.prove(Kind::Watches, &self.caller, read).await?, Instant::now());
        self.next = step.next.unwrap_or(Position::start_of(step.to + 1));
        self.last_entry = if step.has_entries { now } else { self.last_entry };
        self.last_balances = if step.has_balances { now } else { self.last_balances };
        Ok(lines)
    }
}

/// What one read of a feed came to.
struct Step {
    to: Height,
    next: Option<Position>,
    has_entries: bool,
    has_balances: bool,
}
