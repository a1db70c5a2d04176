//! What an account's statement is made of: its transfers, and its balance after any block, each with its path.
//!
//! A second [`Index`] says which blocks name an address. The [`spans`] make those blocks, and old states, quick to prove.
//! Both only save time. They are made from the bodies by threads of their own, a block that the index does not cover is
//! searched, and whatever comes from a span is checked against a header. So no write waits for them, and neither a crash
//! nor damage can shorten a list.

mod former;
mod sections;
mod shelf;
mod spans;
mod upkeep;
mod way;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessel_ledger::{RANGE_ACCOUNTS, State};
use tessel_protocol::{Account, Address, Chain, Hash, Header, Height, Settings, StateSummary};

use crate::background::Background;
use crate::files::STATEMENTS;
use crate::index::{Index, Key};
use crate::{Order, Store, StoreError};
use spans::Spans;
use way::{RANGES_AT_ONCE, Sets, Way};

/// The least work that a span holds, in transfers.
pub const SPAN_TRANSFERS: u64 = 500_000;

pub(crate) struct Statements {
    pub index: Index,
    spans: Arc<Spans>,
    upkeep: Background,
}

/// A leaf of a block's tree or of a state's: what it holds, its position and its path.
pub type Proved<T> = (T, u32, Vec<Hash>);

pub type AccountWithSettings = (Account, Option<Settings>);

impl Drop for Statements {
    fn drop(&mut self) {
        self.spans.is_closing.store(true, Relaxed);
    }
}

impl Store {
    /// Makes the store answer for statements until it is closed. Call it before [`Self::load_state`] or any write.
    pub fn keep_statements(&self, chain: &Chain, span_transfers: u64) -> Result<(), StoreError> {
        let (folder, is_threaded) = (self.shared.folder.inner(STATEMENTS), self.shared.options.is_threaded);
        let (fs, held) = (Arc::clone(&folder.fs), self.recent().manifest.held.clone());
        let anchored = self.tips().anchored.height;
        let statements = Statements {
            index: Index::of_accounts(
                fs,
                folder.path.join("index"),
                self.chain,
                held,
                anchored,
                is_threaded,
            )?,
            spans: Spans::open(&folder, chain.genesis().state, span_transfers)?.into(),
            upkeep: Background::new("statements", is_threaded)?,
        };
        self.workers()?.statements.get_or_init(|| statements);
        Ok(())
    }

    /// A node that keeps none calls this instead. It may have kept them before, and may again once other blocks have taken
    /// the heights of those that the store has lost.
    pub fn keep_no_statements(&self) -> Result<(), StoreError> {
        let folder = self.shared.folder.inner(STATEMENTS).inner("index");
        Index::tidy(folder.fs, folder.path, self.chain, self.tips().anchored.height)
    }

    pub fn keeps_statements(&self) -> bool {
        self.statements().is_ok()
    }

    fn statements(&self) -> Result<&Statements, StoreError> {
        let none = || StoreError::OutOfOrder("read statements that it does not keep".into());
        self.workers()?.statements.get().ok_or_else(none)
    }

    pub(crate) fn spans(&self) -> Result<&Spans, StoreError> {
        Ok(&self.statements()?.spans)
    }

    /// Has a thread make the spans that are due, given the state after an applied block. Call it every few seconds.
    pub fn tend_statements(&self, height: Height, state: State) -> Result<(), StoreError> {
        let (Statements { spans, upkeep, .. }, store) = (self.statements()?, self.detached());
        let (is_asked, spans) = (spans.latest.lock().replace((height, state)).is_some(), Arc::clone(spans));
        if is_asked {
            return Ok(());
        }
        upkeep.run(move || {
            if let Err(error) = upkeep::run(&store, &spans) {
                tracing::warn!(
                    cause = error.cause(),
                    "statements cannot be prepared, which will be tried again"
                );
            }
            Ok(())
        })
    }

    /// The first `limit` of these heights, from one end, whose blocks may name any of the addresses.
    pub fn heights_naming(
        &self,
        addresses: &[Address],
        heights: Range<Height>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<Height>, StoreError> {
        let keys = Vec::from_iter(addresses.iter().map(Key::of_address));
        Ok(self.statements()?.index.candidates(&keys, heights, order, limit))
    }

    /// Notes the state after an applied block, from which its balances can later be proved. Any that is not noted has to
    /// be worked out backwards. It copies one hash for each range.
    pub fn note_state(&self, height: Height, state: &State) {
        let accounts = state.summary().accounts;
        if let Some(spans) = self.spans().ok().filter(|_| accounts > RANGE_ACCOUNTS) {
            spans.note(height, state.crown(accounts).into());
        }
    }

    /// Those of the addresses that had accounts after an applied block, given a later block's height and state. It takes
    /// back only the range of each. `None` if a body that is needed is not here.
    pub fn accounts_at(
        &self,
        addresses: &[Address],
        height: Height,
        later: (Height, &State),
    ) -> Result<Option<Vec<Proved<AccountWithSettings>>>, StoreError> {
        self.accounts_by(Sets::ByTrails, addresses, height, later)
    }

    fn accounts_by(
        &self,
        sets: Sets,
        addresses: &[Address],
        height: Height,
        later: (Height, &State),
    ) -> Result<Option<Vec<Proved<AccountWithSettings>>>, StoreError> {
        let spans = self.spans()?;
        let Some(summary) = self.summary_at(spans, height)? else { return Ok(None) };
        let numbers = addresses.iter().filter_map(|address| Some(later.1.find(address)?.0));
        let numbers = Vec::from_iter(numbers.filter(|&number| number < summary.accounts));
        if numbers.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let Some(way) = Way::to(self, spans, height, later, sets)? else { return Ok(None) };
        let crown = spans.crown(height, &summary).ok_or(StoreError::Indexing)?;
        let (sorted, mut proved) =
            (Vec::from_iter(BTreeSet::from_iter(numbers.iter().copied())), BTreeMap::new());
        let by_range = Vec::from_iter(sorted.chunk_by(|a, b| a / RANGE_ACCOUNTS == b / RANGE_ACCOUNTS));
        for some in by_range.chunks(RANGES_AT_ONCE) {
            let wanted = Vec::from_iter(some.iter().map(|near| near[0] / RANGE_ACCOUNTS));
            let Some(ranges) = way.follow(&wanted, summary.accounts)? else { return Ok(None) };
            let state = later.1.with_ranges(&ranges);
            for &number in some.iter().copied().flatten() {
                let (account, path) = match state.prove_under(&crown, summary.accounts, number) {
                    None if way.may_lack_trails() => {
                        return self.accounts_by(Sets::Whole, addresses, height, later);
                    }
                    found => found.ok_or_else(|| way.blame(height))?,
                };
                proved.insert(number, ((account, state.records().settings(number)), path));
            }
        }
        Ok(Some(numbers.iter().map(|number| (proved[number].0, *number, proved[number].1.clone())).collect()))
    }

    fn summary_at(&self, spans: &Spans, height: Height) -> Result<Option<StateSummary>, StoreError> {
        Ok(if height == Height(0) { Some(spans.genesis) } else { self.header_at(height)?.map(|it| it.state) })
    }
}

/// What a block adds to a span, in transfers. Reading its header costs as much as some dozens, and any new crown takes room.
fn weight(header: &Header) -> u64 {
    let crown = if header.transfers > 0 { header.state.accounts / RANGE_ACCOUNTS } else { 0 };
    64 + u64::from(header.transfers) + u64::from(crown)
}
