//! What an account's statement is made of: its transfers, and its balance after any block, each with its path.
//!
//! A second [`Index`] says which blocks name an address. The [`spans`] make those blocks, and old states, quick to prove.
//! Both only save time. They are made from the bodies by threads of their own, a block that the index does not cover is
//! searched, and whatever comes from a span is checked against a header. So no write waits for them, and neither a crash
//! nor damage can shorten a list.

mod spans;
mod upkeep;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessel_ledger::{Excerpt, State, account_paths, take_back};
use tessel_protocol::{Account, AccountNumber, Address, Chain, Hash, Header, Height, StateSummary};
use tessel_protocol::{Transfer, merkle};

use crate::background::Background;
use crate::files::STATEMENTS;
use crate::index::{Index, Key};
use crate::{Order, Store, StoreError};
use spans::Spans;

/// The least work that a span holds, in transfers.
pub const SPAN_TRANSFERS: u64 = 500_000;
/// A balance is not worked out across more than this many spans' worth of blocks. Their spans are then still to be made.
const MOST_SPANS_TAKEN_BACK: u64 = 4;

pub(crate) struct Statements {
    pub index: Index,
    pub spans: Arc<Spans>,
    upkeep: Background,
}

/// A leaf of a block's tree or of a state's: what it holds, its position and its path.
pub type Proved<T> = (T, u32, Vec<Hash>);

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
            spans: Spans::open(folder.inner("spans"), chain.genesis().state, span_transfers)?.into(),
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

    /// An applied block's transfers from or to any of the addresses. `choose` is shown their positions, and leaves those
    /// that are wanted. `None` if the body is not here. `later` is the state after that block or any later one.
    pub fn transfers_naming(
        &self,
        addresses: &[Address],
        height: Height,
        later: &State,
        choose: impl FnOnce(&mut Vec<u32>),
    ) -> Result<Option<Vec<Proved<Transfer>>>, StoreError> {
        let Some(header) = self.header_at(height)? else { return Ok(None) };
        let block = header.checkpoint();
        let Some((place, _)) = self.place(&block)? else { return Ok(None) };
        let Some((body, nonces)) = self.body(&block)?.zip(self.nonces(&block)?) else { return Ok(None) };
        let wrong = || StoreError::damaged(format!("the body at height {height} does not match its header"));
        let excerpt =
            Excerpt::read(&body, &nonces, place.body.slot, self.chain, later).map_err(|_| wrong())?;
        let mut positions = excerpt.positions(addresses);
        choose(&mut positions);
        if positions.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let spans = &self.statements()?.spans;
        let outline = match spans.outline(&header) {
            Some(outline) => outline,
            None => {
                let outline = excerpt.outline().map_err(|_| wrong())?;
                spans.note(height, &outline);
                Some(merkle::Tree::new(outline))
                    .filter(|it| it.root() == header.transfers_root)
                    .ok_or_else(wrong)?
            }
        };
        let proved = excerpt.prove(&positions, &outline).map_err(|_| wrong())?;
        Ok(Some(
            proved.into_iter().zip(positions).map(|((transfer, path), at)| (transfer, at, path)).collect(),
        ))
    }

    /// Those of the addresses that had accounts after an applied block, given a later block's height and state. It
    /// hashes every account. `None` if a body that is needed is not here.
    pub fn accounts_at(
        &self,
        addresses: &[Address],
        height: Height,
        later: (Height, &State),
    ) -> Result<Option<Vec<Proved<Account>>>, StoreError> {
        let spans = &self.statements()?.spans;
        let Some(summary) = self.summary_at(spans, height)? else { return Ok(None) };
        let numbers = addresses.iter().filter_map(|address| Some(later.1.find(address)?.0));
        let numbers = Vec::from_iter(numbers.filter(|&number| number < summary.accounts));
        if numbers.is_empty() {
            return Ok(Some(Vec::new()));
        }
        Ok(self.rewind(spans, height, later, &numbers)?.map(|Rewound { accounts, paths }| {
            numbers
                .into_iter()
                .zip(paths)
                .map(|(number, path)| (accounts[number as usize], number, path))
                .collect()
        }))
    }

    /// The state after a block, from the nearest later one that is known.
    fn rewind(
        &self,
        spans: &Spans,
        height: Height,
        (tip, state): (Height, &State),
        numbers: &[AccountNumber],
    ) -> Result<Option<Rewound>, StoreError> {
        let span = spans.first_ending_from(height).filter(|span| span.end <= tip + 1);
        let between = height + 1..span.as_ref().map_or(tip + 1, |span| span.end);
        let is_held = between.is_empty() || self.held()?.gaps(&between).next().is_none();
        let Some(summary) = self.summary_at(spans, height)?.filter(|_| is_held) else { return Ok(None) };
        let (mut work, mut blocks) = (0, Vec::new());
        for later in between.start.0..between.end.0 {
            let Some(header) = self.header_at(Height(later))? else { return Ok(None) };
            work += weight(&header);
            if work > MOST_SPANS_TAKEN_BACK * spans.work(state) {
                return Err(StoreError::Indexing);
            }
            blocks.extend((header.transfers > 0).then(|| header.checkpoint()));
        }

        let mut accounts = Vec::with_capacity(summary.accounts as usize);
        accounts.extend(state.accounts().take(summary.accounts as usize));
        if span.as_ref().is_some_and(|span| !spans.restore(span, &mut accounts)) {
            return Err(StoreError::Indexing);
        }
        let wrong = || StoreError::damaged(format!("the state at height {height} does not match its header"));
        for block in blocks {
            let Some(((place, _), body)) = self.place(&block)?.zip(self.body(&block)?) else {
                return Ok(None);
            };
            take_back(&mut accounts, place.body.slot, &body).map_err(|_| wrong())?;
        }
        match (account_paths(&accounts, numbers), span) {
            ((root, paths), _) if root == summary.root => Ok(Some(Rewound { accounts, paths })),
            (_, Some(span)) => {
                spans.discard(&span);
                Err(StoreError::Indexing)
            }
            (_, None) => Err(wrong()),
        }
    }

    fn summary_at(&self, spans: &Spans, height: Height) -> Result<Option<StateSummary>, StoreError> {
        Ok(if height == Height(0) { Some(spans.genesis) } else { self.header_at(height)?.map(|it| it.state) })
    }
}

struct Rewound {
    accounts: Vec<Account>,
    paths: Vec<Vec<Hash>>,
}

/// What it costs to take a block back, in transfers. Reading its header costs as much as some dozens.
fn weight(header: &Header) -> u64 {
    64 + u64::from(header.transfers)
}
