//! States after blocks that are not final, so that a start need not go through hours of those again.
//!
//! A foothold only saves time. No peer or client is served from one, it is held to its block's header when it is read,
//! and one that is torn or damaged is passed over. So it is listed first, and then written a piece at a time.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_ledger::State;
use tessel_protocol::{Account, Chain, Header, Height, encode};

use crate::{Change, Engine, Store, StoreError, key};

/// The newest may be of a later block than a start has use for.
const KEPT_FOOTHOLDS: usize = 2;
/// About 750 kB, which is the most that a block's sync waits for.
const PIECE_ACCOUNTS: u32 = 16_000;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Foothold {
    height: Height,
    pieces: u32,
}

/// Oldest first.
fn listed(engine: &(dyn Engine + 'static)) -> Result<Vec<Foothold>, StoreError> {
    Ok(engine.read(key::FOOTHOLDS)?.unwrap_or_default())
}

fn replacement(kept: &[Foothold], dropped: &[Foothold]) -> Vec<Change> {
    let removal = |&Foothold { height, pieces }| (0..pieces).map(move |it| (key::foothold(height, it), None));
    dropped.iter().flat_map(removal).chain([(key::FOOTHOLDS.into(), Some(encode(&kept).into()))]).collect()
}

pub(crate) fn save(engine: &(dyn Engine + 'static), height: Height, state: &State) -> Result<(), StoreError> {
    let pieces = state.summary().accounts.div_ceil(PIECE_ACCOUNTS);
    let (mut list, replaced): (Vec<_>, Vec<_>) = listed(engine)?.iter().partition(|it| it.height < height);
    list.push(Foothold { height, pieces });
    engine.write(replacement(&list, &replaced))?;
    let mut accounts = state.accounts();
    for index in 0..pieces {
        let piece = Vec::from_iter(accounts.by_ref().take(PIECE_ACCOUNTS as usize));
        engine.write(vec![(key::foothold(height, index), Some(encode(&piece).into()))])?;
    }
    let (dropped, kept) = list.split_at(list.len().saturating_sub(KEPT_FOOTHOLDS));
    engine.write(replacement(kept, dropped))
}

/// Removes those that a snapshot at this height makes needless.
pub(crate) fn passed(engine: &(dyn Engine + 'static), height: Height) -> Result<Vec<Change>, StoreError> {
    let (dropped, kept): (Vec<_>, Vec<_>) = listed(engine)?.iter().partition(|it| it.height <= height);
    Ok(if dropped.is_empty() { Vec::new() } else { replacement(&kept, &dropped) })
}

impl Foothold {
    fn load(self, engine: &(dyn Engine + 'static), header: &Header) -> Option<State> {
        let mut accounts = Vec::new();
        for index in 0..self.pieces {
            accounts.extend(engine.read::<Vec<Account>>(&key::foothold(self.height, index)).ok()??);
        }
        State::new(accounts, header.state.burned).ok().filter(|state| state.summary() == header.state)
    }
}

impl Store {
    /// The state after a run of stored blocks, given the one before it, and how many bytes of bodies had to be read.
    /// The state is checked against the last header.
    pub fn state_after(
        &self,
        chain: &Chain,
        before: State,
        run: &[Arc<Header>],
    ) -> Result<(State, u64), StoreError> {
        let load = |foothold: Foothold| {
            let place = run.iter().position(|header| header.height == foothold.height)?;
            Some((foothold.load(self.engine(), &run[place])?, &run[place + 1..]))
        };
        let (state, rest) = listed(self.engine())?.into_iter().rev().find_map(load).unwrap_or((before, run));
        let bytes = rest.iter().map(|header| u64::from(header.body.bytes)).sum();
        Ok((self.add_up(chain, state, rest.iter().map(|header| Ok(Header::clone(header))))?, bytes))
    }
}
