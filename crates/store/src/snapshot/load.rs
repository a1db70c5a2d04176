//! States, from a saved one and the bodies since. Each is checked against its header.

use std::sync::Arc;

use tessel_ledger::{Chunk, Replay, State, take_back};
use tessel_protocol::{Chain, Header, Height};

use super::{Purpose, Saved, damaged};
use crate::{Store, StoreError};

impl Store {
    /// The state at the applied tip: the newest snapshot that is sound, or the genesis if there was none, and the
    /// blocks since. A snapshot that was lost is saved again on the way, since peers ask for it by its height.
    pub fn load_state(
        &self,
        chain: &Chain,
        genesis: impl FnOnce() -> Result<State, StoreError>,
    ) -> Result<State, StoreError> {
        let heals = self.shared.options.heals;
        let (start, state) = match self.load_newest() {
            Ok(Some(snapshot)) => snapshot,
            Ok(None) => (Height(0), genesis()?),
            Err(StoreError::Damaged(cause)) if heals => {
                let state = genesis()?;
                self.go_back(chain, Height(0), &cause)?;
                (Height(0), state)
            }
            Err(error) => return Err(error),
        };
        let state = match self.replay_to_tip(chain, state.clone(), start) {
            Err(StoreError::Damaged(cause)) if heals => {
                self.go_back(chain, start, &cause)?;
                self.replay_to_tip(chain, state, start)?
            }
            state => state?,
        };
        if heals {
            self.drop_damaged_newest()?;
        }
        self.look_for_lost()?;
        self.resume_index(&state)?;
        Ok(state)
    }

    fn replay_to_tip(&self, chain: &Chain, mut state: State, mut start: Height) -> Result<State, StoreError> {
        let (applied, due) = (self.tips().applied.height, self.tips().snapshot_due);
        if start > applied {
            return Err(damaged("snapshot", start, "is ahead of the last applied block"));
        }
        if start < due && due <= applied {
            (state, start) = (self.replay(chain, state, start, due)?, due);
            self.start_saving(Purpose::Snapshot, due, state.clone())?;
        }
        self.replay(chain, state, start, applied)
    }

    fn load_newest(&self) -> Result<Option<(Height, State)>, StoreError> {
        // No snapshot is retired meanwhile.
        let (_turn, mut damage) = (self.shared.snapshots.turn.lock(), None);
        for saved in self.shelf().snapshots.iter().rev() {
            match self.load(saved, &*self.applied_header(saved.height)?) {
                Err(error @ StoreError::Damaged(_)) => {
                    self.shared.snapshots.suspect(damage.get_or_insert(error))
                }
                state => return Ok(Some((saved.height, state?))),
            }
        }
        damage.map_or(Ok(None), Err)
    }

    fn load(&self, saved: &Saved, header: &Header) -> Result<State, StoreError> {
        let (stack, mut failure) = (self.shared.snapshots.stack(&saved.layers)?, None);
        let chunks = (0..Chunk::count(&header.state)).map_while(|index| {
            let accounts = stack.accounts(index).map_err(|error| failure = Some(error)).ok()?;
            Some(Chunk { index, accounts, path: Vec::new() })
        });
        let state = State::from_chunks(&header.state, chunks);
        state.map_err(|error| {
            failure.unwrap_or(damaged("snapshot", header.height, &format!("is wrong: {error}")))
        })
    }

    /// The state after a run of stored blocks, given the one before it, and how many bytes of bodies had to be read.
    pub fn state_after(
        &self,
        chain: &Chain,
        before: State,
        run: &[Arc<Header>],
    ) -> Result<(State, u64), StoreError> {
        let load = |foothold: &Saved| {
            let place =
                run.iter().position(|it| it.height == foothold.height && it.state.root == foothold.root)?;
            Some((self.load(foothold, &run[place]).ok()?, &run[place + 1..]))
        };
        let (state, rest) = self.shelf().footholds.iter().rev().find_map(load).unwrap_or((before, run));
        let bytes = rest.iter().map(|header| u64::from(header.body.bytes)).sum();
        Ok((self.add_up(chain, state, rest.iter().cloned().map(Ok))?, bytes))
    }

    /// The state after an applied block, from the one at the applied tip. `None` if a body between them is not here.
    pub fn state_at(&self, chain: &Chain, height: Height, tip: &State) -> Result<Option<State>, StoreError> {
        let applied = self.tips().applied.height;
        if height > applied || height + 1 < self.history_start()? {
            return Ok(None);
        }
        let expected =
            if height == Height(0) { chain.genesis().state } else { self.applied_header(height)?.state };
        let mut accounts: Vec<_> = tip.accounts().take(expected.accounts as usize).collect();
        for later in (height.0..applied.0).map(|parent| Height(parent + 1)) {
            let (header, damaged) = (self.applied_header(later)?, |how| damaged("body", later, how));
            let body = self.body_or_error(&header.checkpoint())?.ok_or_else(|| damaged("is missing"))?;
            take_back(&mut accounts, self.slot_of(chain, &header), &body)
                .map_err(|_| damaged("is invalid"))?;
        }
        let state = State::new(accounts, expected.burned).ok().filter(|state| state.summary() == expected);
        state.map(Some).ok_or_else(|| damaged("state", height, "does not match its header"))
    }

    fn applied_header(&self, height: Height) -> Result<Arc<Header>, StoreError> {
        self.header_at(height)?.ok_or_else(|| damaged("header", height, "is missing"))
    }

    /// From the state at height `start` to that at `end`.
    fn replay(&self, chain: &Chain, state: State, start: Height, end: Height) -> Result<State, StoreError> {
        self.add_up(chain, state, (start.0..end.0).map(|parent| self.applied_header(Height(parent + 1))))
    }

    /// From the state before a run of stored blocks to the one after it.
    fn add_up(
        &self,
        chain: &Chain,
        state: State,
        run: impl Iterator<Item = Result<Arc<Header>, StoreError>>,
    ) -> Result<State, StoreError> {
        let (mut last, mut replay) = (None, Replay::new(state));
        for header in run {
            let header = last.insert(header?);
            let damaged = |how: &str| damaged("body", header.height, how);
            let body = self.body_or_error(&header.checkpoint())?.ok_or_else(|| damaged("is missing"))?;
            let executed = replay.push(self.slot_of(chain, header), &body);
            executed.map_err(|error| damaged(&format!("is invalid: {error}")))?;
        }
        let state = replay.finish();
        let wrong = last.filter(|last| last.state != state.summary());
        wrong.map_or(Ok(state), |last| Err(damaged("state", last.height, "does not match its header")))
    }
}
