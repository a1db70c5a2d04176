//! Writing a batch, and handing on the work that it leaves.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tessel_ledger::State;
use tessel_protocol::Height;

use crate::batch::Step;
use crate::evidence::EvidenceFile;
use crate::guards::Confirmed;
use crate::index::Source;
use crate::log::Segment;
use crate::record::Record;
use crate::snapshot::{KEPT, Purpose};
use crate::transaction::Transaction;
use crate::{Batch, ErasDisk, Store, StoreError};

/// What writes share. They take turns.
pub(crate) struct Writer {
    /// The number of the next frame.
    pub next: u64,
    /// `None` until the first write, so that a store that is only read does not change.
    segment: Option<Segment>,
    /// The latest era of the blocks in it.
    era: Option<u64>,
    /// Whether a segment has been closed, or bodies pruned, since the last fold was asked for.
    is_fold_due: bool,
    /// After a failed write, nobody knows what the disk holds.
    has_failed: bool,
    pub guards: Option<(Confirmed, EvidenceFile)>,
}

impl Writer {
    pub fn check(&self) -> io::Result<()> {
        if self.has_failed { Err(io::Error::other("an earlier write failed")) } else { Ok(()) }
    }

    pub fn before(next: u64) -> Self {
        Self { next, segment: None, era: None, is_fold_due: false, has_failed: false, guards: None }
    }
}

impl Store {
    /// Takes all the batch's steps or none, and returns once they are synced.
    pub fn write(&self, batch: Batch) -> Result<(), StoreError> {
        self.commit(batch)?
            .map_or(Ok(()), |(height, state)| self.start_saving(Purpose::Snapshot, height, state))
    }

    /// Syncs the batch, and returns the snapshot that it asks for.
    fn commit(&self, batch: Batch) -> Result<Option<(Height, State)>, StoreError> {
        if self.shared.options.is_read_only {
            return Err(StoreError::OutOfOrder("write while it is open only to be read".into()));
        }
        let workers = self.workers()?;
        workers.folding.check()?;
        workers.saving.check()?;
        workers.moving.check()?;
        let (mut skipped, mut saved, mut foothold, mut evidence) = (None, None, None, Vec::new());
        for step in &batch.0 {
            match step {
                Step::SkipTo(header, state) => skipped = Some((header.height, state)),
                Step::Snapshot(height, state) => saved = Some((*height, state.clone())),
                Step::Foothold(height, state) => foothold = Some((*height, state.clone())),
                Step::Evidence(new) => evidence.push(new.clone()),
                Step::HandoversOfEvidence(all) => *self.shared.guarded_handovers.lock() = all.clone(),
                Step::Handover(handover) => self.mark_for(handover)?,
                Step::Registry(block, registry) => self.save_registry(block, registry)?,
                _ => {}
            }
        }
        let turn = skipped.map(|_| self.shared.snapshots.turn.lock());
        let mut writer = self.shared.writer.lock();
        writer.check()?;
        let mut transaction = Transaction::new(self);
        batch.0.iter().try_for_each(|step| transaction.take(step))?;
        if !evidence.is_empty() {
            let handovers = Vec::from_iter(self.handovers_to_show(0));
            self.save_later_handovers(&handovers)?;
            if let Some((_, file)) = &writer.guards {
                file.save(&*self.shared.folder.fs, [self.cases(), evidence].concat(), handovers)?;
            }
        }
        let (mut records, bodies) = transaction.finish();
        // It comes first, since the batch may recover some of them.
        if let Some(lost) = self.take_new_losses() {
            workers.indexes().for_each(|index| index.set_lost(lost.iter().cloned().collect()));
            records.insert(0, Record::Lost(lost));
        }
        if let Some((height, state)) = skipped {
            // Nothing else here leads to this state, so it must count in the same frame as the new tip.
            records.extend(self.stage(Purpose::Snapshot, height, state)?);
        }
        let pruned = records
            .iter()
            .filter_map(|it| if let Record::Pruned(heights) = it { Some(heights) } else { None });
        let pruned = Vec::from_iter(pruned.cloned());
        self.append(&mut writer, records, bodies, || {
            for step in &batch.0 {
                if let Step::Apply(header, transfers) | Step::Recover(header, _, transfers) = step {
                    workers.indexes().for_each(|index| index.add(header.height, transfers));
                }
            }
        })?;
        for heights in &pruned {
            let gaps = Vec::from_iter(self.recent().manifest.held.gaps(heights));
            workers.indexes().for_each(|index| gaps.iter().for_each(|gap| index.forget(gap.clone())));
        }
        if let Some(state) = skipped.map(|(_, state)| state).or(saved.as_ref().map(|(_, state)| state)) {
            self.lend_addresses(&writer, state)?;
        }
        writer.is_fold_due |= !pruned.is_empty();
        self.start_folding(writer)?;
        if self.shared.outgoing.is_due.swap(false, Relaxed) && self.shared.options.eras_disk != ErasDisk::Same
        {
            let store = self.detached();
            workers.moving.run(move || store.move_out().map_err(|error| store.in_eras(error)))?;
        }
        turn.map_or(Ok(()), |_turn| self.remove_spent_layers())?;
        foothold.map_or(Ok(()), |(height, state)| self.start_saving(Purpose::Foothold, height, state))?;
        Ok(saved)
    }

    /// Appends a frame and syncs it. `synced` is called before any reader sees it.
    pub(crate) fn append(
        &self,
        writer: &mut Writer,
        records: Vec<Record>,
        bodies: Vec<Bytes>,
        synced: impl FnOnce(),
    ) -> Result<(), StoreError> {
        writer.check()?;
        writer.has_failed = true;
        let (log, options) = (&self.shared.log, &self.shared.options);
        let blocks =
            records.iter().filter_map(|it| if let Record::Block(.., body) = it { Some(body) } else { None });
        let era = blocks.map(|body| self.recent().manifest.era_of(body.height)).max();
        // A segment ends with its era, so that it can become a file of that era without being copied.
        let has_room = |segment: &Segment| {
            segment.bytes < options.stagger.shrink(options.segment_bytes)
                && segment.record_bytes < options.stagger.shrink(options.segment_record_bytes)
                && (writer.era.is_none() || era <= writer.era)
        };
        let segment = match writer.segment.take().filter(has_room) {
            Some(segment) => segment,
            None => {
                (writer.era, writer.is_fold_due) = (None, true);
                log.begin(writer.next)?
            }
        };
        let mut frame = log.append(writer.segment.insert(segment), writer.next, records, bodies)?;
        let tips =
            frame.records.iter().find_map(|it| if let Record::Tips(tips) = it { Some(*tips) } else { None });
        if let Some((confirmed, _)) = &mut writer.guards {
            confirmed.advance(writer.next, tips.map_or(Height(0), |tips| tips.applied.height))?;
        }
        synced();
        // That record is a copy of the list in memory, to which readers may have added during the sync.
        frame.records.retain(|record| !matches!(record, Record::Lost(_)));
        self.shared.recent.write().take(&frame);
        (writer.next, writer.era, writer.has_failed) = (writer.next + 1, writer.era.max(era), false);
        Ok(())
    }

    pub(crate) fn start_folding(
        &self,
        mut writer: parking_lot::MutexGuard<Writer>,
    ) -> Result<(), StoreError> {
        let is_due = std::mem::take(&mut writer.is_fold_due);
        let Some(open) = writer.segment.as_ref().filter(|_| is_due).map(|it| it.number) else {
            return Ok(());
        };
        drop(writer);
        let store = self.detached();
        self.workers()?.folding.run(move || store.fold_up_to(open))
    }

    /// States that come faster than they can be saved are passed over, if they would not be kept.
    pub(crate) fn start_saving(
        &self,
        purpose: Purpose,
        height: Height,
        state: State,
    ) -> Result<(), StoreError> {
        if self.shared.options.is_read_only {
            return Ok(());
        }
        let store = self.detached();
        store.shared.unsaved[purpose as usize].fetch_add(1, Relaxed);
        self.workers()?.saving.run(move || {
            let is_kept = store.shared.unsaved[purpose as usize].fetch_sub(1, Relaxed) <= KEPT;
            if is_kept { store.save(purpose, height, &state) } else { Ok(()) }
        })
    }

    pub(crate) fn resume_index(&self, state: &State) -> Result<(), StoreError> {
        if self.shared.options.is_read_only {
            return Ok(());
        }
        self.lend_addresses(&self.shared.writer.lock(), state)
    }

    /// The index needs them to read the bodies that it lacks. No write may come between.
    fn lend_addresses(&self, _turn: &Writer, state: &State) -> Result<(), StoreError> {
        for index in self.workers()?.indexes() {
            let (store, addresses) = (self.detached(), state.as_ref().clone());
            let source: Source = Box::new(move |height| store.transfers(height, &addresses));
            let recent = self.recent();
            let (held, lost) = (recent.manifest.held.clone(), recent.manifest.lost.clone());
            drop(recent);
            index.set_lost(lost);
            index.resume(held, source);
        }
        Ok(())
    }
}

#[cfg(feature = "simulation")]
impl Store {
    /// The first half of [`Self::write`]. It returns the snapshot that the batch asks for, so that a
    /// simulation can let time pass, and the power fail, before that is saved.
    pub fn write_but_for_snapshot(&self, batch: Batch) -> Result<Option<(Height, State)>, StoreError> {
        self.commit(batch)
    }

    /// Gives a held body nonces that are wrong, under a checksum that is right, as a bug might.
    pub fn spoil_nonces(&self, height: Height) -> Result<(), StoreError> {
        let missing =
            || StoreError::OutOfOrder(format!("spoil a body that is not there, at height {height}"));
        let header = self.header_at(height)?.ok_or_else(missing)?;
        let parts = [self.body(&header.checkpoint())?.ok_or_else(missing)?, vec![0xff; 99].into()];
        let mut transaction = Transaction::new(self);
        transaction.recover(&header, tessel_protocol::Slot(0), parts)?;
        let (records, bodies) = transaction.finish();
        self.append(&mut self.shared.writer.lock(), records, bodies, || ())
    }

    /// The second half of [`Self::write`].
    pub fn save_snapshot(&self, height: Height, state: State) -> Result<(), StoreError> {
        self.start_saving(Purpose::Snapshot, height, state)
    }
}
