//! States, from a saved one and the bodies since. Each is checked against its header.

use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::{BATCH_ACCOUNTS, Chunk, Replay, State, StateError, Threads, take_back};
use tessel_protocol::{Chain, Header, Height};

use super::{Purpose, Saved, damaged};
use crate::{Store, StoreError};

type Read = Result<Arc<Header>, StoreError>;

impl Store {
    /// The state at the applied tip: the newest snapshot that is sound, or the genesis if there was none, and the
    /// blocks since. A snapshot that was lost is saved again on the way, since peers ask for it by its height.
    pub fn load_state(
        &self,
        chain: &Chain,
        genesis: impl FnOnce() -> Result<State, StoreError>,
    ) -> Result<State, StoreError> {
        let has_gone_forward = self.shared.options.heals && self.go_forward()?;
        let state = match self.load_at_once(chain) {
            Ok(Some(state)) => state,
            Err(error) if !error.is_damage() => return Err(error),
            _ => self.load_in_steps(chain, has_gone_forward, genesis)?,
        };
        if self.shared.options.heals {
            self.drop_damaged_newest()?;
            self.mend_registry(chain, &state)?;
        }
        match self.look_for_lost(Height(1)..Height(u32::MAX)) {
            Err(StoreError::Hung(_)) => {}
            looked => looked?,
        }
        self.resume_index(&state)?;
        Ok(state)
    }

    /// The latest state up to `end` that the newest snapshot leads to, if `spare` gives the bodies that are lost here.
    pub fn state_by(
        &self,
        chain: &Chain,
        genesis: impl FnOnce() -> Result<State, StoreError>,
        end: Height,
        spare: impl Fn(Height) -> Option<Bytes>,
    ) -> Result<(Height, State), StoreError> {
        let newest =
            self.load_newest(chain).or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })?;
        let (mut height, state) = newest.map_or_else(|| genesis().map(|it| (Height(0), it)), Ok)?;
        let (mut replay, mut expected) =
            (Replay::after(&state.summary(), state.records().clone()), state.summary());
        while height < end
            && let Some(header) = self.header_at(height + 1)?
            && let Some(body) = spare(header.height).or_else(|| self.body(&header.checkpoint()).ok()?)
            && replay.push(self.slot_of(chain, &header), &body).is_ok()
        {
            (height, expected) = (header.height, header.state);
        }
        let state = Some(replay.finish(&state)).filter(|state| state.summary() == expected);
        Ok((height, state.ok_or_else(|| damaged("state", height, "does not match its header"))?))
    }

    /// Adds the blocks to the newest snapshot as that is read, so that nothing is hashed or held twice.
    fn load_at_once(&self, chain: &Chain) -> Result<Option<State>, StoreError> {
        let (turn, tips) = (self.shared.snapshots.turn.lock(), self.tips());
        let (applied, due) = (tips.applied.height, tips.snapshot_due);
        let Some(saved) = self.shelf().snapshots.pop().filter(|it| it.height <= applied) else {
            return Ok(None);
        };
        if due <= saved.height || due > applied {
            return self.load(chain, &saved, &*self.applied_header(saved.height)?, applied).map(Some);
        }
        let lost = self.load(chain, &saved, &*self.applied_header(saved.height)?, due)?;
        drop(turn);
        self.start_saving(Purpose::Snapshot, due, lost.clone())?;
        self.replay(chain, lost, due, applied).map(Some)
    }

    /// Checks the snapshot apart from the blocks, and so can tell which is damaged.
    fn load_in_steps(
        &self,
        chain: &Chain,
        has_gone_forward: bool,
        genesis: impl FnOnce() -> Result<State, StoreError>,
    ) -> Result<State, StoreError> {
        let (heals, mut unread, mut first) = (self.shared.options.heals, Some(genesis), None);
        let mut genesis = || {
            first = unread.take().map(|read| read()).transpose()?.or(first.take());
            first.clone().ok_or_else(|| damaged("state", Height(0), "is missing"))
        };
        loop {
            let (start, state) = match self.load_newest(chain) {
                Ok(Some(snapshot)) => snapshot,
                Ok(None) => (Height(0), genesis()?),
                Err(StoreError::Damaged(cause)) if heals => {
                    let state = genesis()?;
                    if self.go_back(chain, Height(0), has_gone_forward, &cause)? {
                        continue;
                    }
                    (Height(0), state)
                }
                Err(error) => return Err(error),
            };
            match self.replay_to_tip(chain, state.clone(), start) {
                Err(StoreError::Damaged(cause)) if heals => {
                    if !self.go_back(chain, start, has_gone_forward, &cause)? {
                        return self.replay_to_tip(chain, state, start);
                    }
                }
                state => return state,
            }
        }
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

    fn load_newest(&self, chain: &Chain) -> Result<Option<(Height, State)>, StoreError> {
        // No snapshot is retired meanwhile.
        let (_turn, mut damage) = (self.shared.snapshots.turn.lock(), None);
        for saved in self.shelf().snapshots.iter().rev() {
            match self.load(chain, saved, &*self.applied_header(saved.height)?, saved.height) {
                // An older one loses nothing. But if none serves, a read that failed is no reason to go back.
                Err(error) if error.is_damage() => {
                    self.shared.snapshots.suspect(&error);
                    damage = damage.filter(|_| matches!(error, StoreError::Damaged(_))).or(Some(error));
                }
                state => return Ok(Some((saved.height, state?))),
            }
        }
        damage.map_or(Ok(None), Err)
    }

    /// The state at height `end`, from one that was saved after `header` and the applied blocks between the two.
    fn load(&self, chain: &Chain, saved: &Saved, header: &Header, end: Height) -> Result<State, StoreError> {
        const BATCH_CHUNKS: u32 = BATCH_ACCOUNTS as u32 / Chunk::ACCOUNTS;
        let stack = self.shared.snapshots.stack(&saved.layers)?;
        let records = stack.all_records(Chunk::count(&header.state))?;
        self.shared.snapshots.hold(saved, &records);
        let replay = Replay::after(&header.state, records);
        let (replay, last) = self.add_up(chain, replay, self.applied_between(header.height, end))?;
        let read = |batch| {
            let mut accounts = Vec::with_capacity(BATCH_ACCOUNTS.min(replay.accounts()));
            for chunk in
                (batch as u32 * BATCH_CHUNKS..Chunk::count(&header.state)).take(BATCH_CHUNKS as usize)
            {
                accounts.extend(stack.accounts(chunk)?);
            }
            replay.add_to(batch, &mut accounts);
            Ok::<_, StoreError>(accounts)
        };
        let threads = if self.shared.options.is_threaded { Threads::for_loading() } else { Threads::ONE };
        let batches = 0..replay.accounts().div_ceil(BATCH_ACCOUNTS);
        let expected = last.map_or(header.state, |last| last.state);
        State::from_batches(batches, read, replay.records().clone(), replay.burned(), threads)?
            .and_then(|state| (state.summary() == expected).then_some(state).ok_or(StateError::WrongChunks))
            .map_err(|error| damaged("snapshot", header.height, &format!("is wrong: {error}")))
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
            Some((self.load(chain, foothold, &run[place], foothold.height).ok()?, &run[place + 1..]))
        };
        let (state, rest) = self.shelf().footholds.iter().rev().find_map(load).unwrap_or((before, run));
        let bytes = rest.iter().map(|header| u64::from(header.body.bytes)).sum();
        Ok((self.catch_up(chain, state, rest.iter().cloned().map(Ok))?, bytes))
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
        let mut records = tip.records().clone();
        for later in (height.0..applied.0).map(|parent| Height(parent + 1)) {
            let (header, damaged) = (self.applied_header(later)?, |how| damaged("body", later, how));
            let body = self.body_or_error(&header.checkpoint())?.ok_or_else(|| damaged("is missing"))?;
            take_back(&mut accounts, &mut records, self.slot_of(chain, &header), &body)
                .map_err(|_| damaged("is invalid"))?;
        }
        let state = State::load_with(accounts.into_iter(), records, expected.burned).ok();
        state
            .filter(|state| state.summary() == expected)
            .map(Some)
            .ok_or_else(|| damaged("state", height, "does not match its header"))
    }

    pub(crate) fn applied_header(&self, height: Height) -> Result<Arc<Header>, StoreError> {
        self.header_at(height)?.ok_or_else(|| damaged("header", height, "is missing"))
    }

    /// Those after `start`, up to `end`.
    fn applied_between(&self, start: Height, end: Height) -> impl Iterator<Item = Read> {
        (start.0..end.0).map(|parent| self.applied_header(Height(parent + 1)))
    }

    /// From the state at height `start` to that at `end`.
    pub(crate) fn replay(
        &self,
        chain: &Chain,
        state: State,
        start: Height,
        end: Height,
    ) -> Result<State, StoreError> {
        self.catch_up(chain, state, self.applied_between(start, end))
    }

    /// From the state before a run of stored blocks to the one after it.
    fn catch_up(
        &self,
        chain: &Chain,
        state: State,
        run: impl Iterator<Item = Read>,
    ) -> Result<State, StoreError> {
        let replay = Replay::after(&state.summary(), state.records().clone());
        let (replay, last) = self.add_up(chain, replay, run)?;
        let state = replay.finish(&state);
        let wrong = last.filter(|last| last.state != state.summary());
        wrong.map_or(Ok(state), |last| Err(damaged("state", last.height, "does not match its header")))
    }

    /// The sum of a run of stored blocks, and the header of the last.
    fn add_up(
        &self,
        chain: &Chain,
        mut replay: Replay,
        run: impl Iterator<Item = Read>,
    ) -> Result<(Replay, Option<Arc<Header>>), StoreError> {
        let mut last = None;
        for header in run {
            let header = last.insert(header?);
            let damaged = |how: &str| damaged("body", header.height, how);
            let body = self.body_or_error(&header.checkpoint())?.ok_or_else(|| damaged("is missing"))?;
            let executed = replay.push(self.slot_of(chain, header), &body);
            executed.map_err(|error| damaged(&format!("is invalid: {error}")))?;
        }
        Ok((replay, last))
    }
}
