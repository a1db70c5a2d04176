//! The [guard](crate::guards) `evidence`, and what a start makes of it.
//!
//! The file and the store may each have been lost, or put back from a copy of any age. A start joins the two, epoch by
//! epoch, so that neither erases a charge or a halt that the other has.
//!
//! Operators may have given up blocks since the file was written. A handover among those would contradict the chain that
//! goes on, so a start takes only the handovers that the evidence needs, and none that the store was rewound to give up.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Chain, Checkpoint, Evidence, Handover, Hash, Height, Verified};

use crate::epochs::Epochs;
use crate::files::{GIVEN_UP, LATER_HANDOVERS};
use crate::fs::{Draft, Fs};
use crate::twice::{half, read_copies};
use crate::{Store, StoreError};

/// The evidence of every epoch. That of the last was written last, and decides whether the node has halted.
type Cases = Vec<Arc<Evidence>>;
type Handovers = Vec<Arc<Handover>>;

pub(crate) struct EvidenceFile(PathBuf);

impl EvidenceFile {
    pub fn at(folder: &Path) -> Self {
        Self(folder.join("evidence"))
    }

    /// What the store must be given to hold all that it or the file does, and the handovers that came with the file.
    pub fn join(&self, fs: &dyn Fs, store: &Store, chain: &Chain) -> Result<(Cases, Handovers), StoreError> {
        self.set_aside_given_up(fs, store, chain)?;
        let (news, mut handovers) = self.merge(fs, store, chain)?;
        if handovers.len() > store.handovers(0).count() {
            // Whether a fork halts depends on every later handover. Any other case needs only those that lead to it.
            let cases = [store.cases(), news.clone()].concat();
            if follow(chain, &handovers).is_ok_and(|end| !cases.iter().any(|it| it.proves_fork(&end))) {
                handovers.truncate(cases.iter().map(|it| it.epoch_number() as usize).max().unwrap_or(0));
            }
        }
        Ok((news, handovers))
    }

    /// Leaves the file with no handover that was given up, and no case of an epoch after one. A halt is never given up.
    fn set_aside_given_up(&self, fs: &dyn Fs, store: &Store, chain: &Chain) -> Result<(), StoreError> {
        let mut given_up = store.given_up()?;
        given_up.retain(|&block| !store.handovers(0).any(|it| it.finality.header.checkpoint() == block));
        if given_up.is_empty() {
            return Ok(());
        }
        let (mut cases, mut handovers) = self.read(fs, chain)?;
        let Some(kept) = handovers.iter().position(|it| given_up.contains(&it.finality.header.checkpoint()))
        else {
            return Ok(());
        };
        let end = follow(chain, &handovers)?;
        if cases.iter().any(|it| it.halts(&end)) {
            return Ok(());
        }
        // Named by its content, so that it replaces no other.
        let name = format!("given-up-{}", Hash::of("tessel/given-up-evidence", &(&cases, &handovers)));
        Self(self.0.with_extension(name)).save(fs, cases.clone(), handovers.clone())?;
        cases.retain(|it| it.epoch_number() as usize <= kept);
        handovers.truncate(kept);
        Ok(if cases.is_empty() { fs.remove(&self.0) } else { self.save(fs, cases, handovers) }?)
    }

    fn merge(&self, fs: &dyn Fs, store: &Store, chain: &Chain) -> Result<(Cases, Handovers), StoreError> {
        let (stored, own) = (store.cases(), Vec::from_iter(store.handovers(0)));
        let (filed, handovers) = self.read(fs, chain)?;
        let handovers = store.later_handovers_or(handovers)?;
        if filed.is_empty() || filed == stored {
            return Ok((stored.last().cloned().into_iter().collect(), handovers));
        }
        let (of_store, of_file) = (store.follow(chain)?, follow(chain, &handovers)?);
        let is_one_branch = own.iter().zip(&handovers).all(|(a, b)| a.finality.header == b.finality.header);
        let further = if handovers.len() > own.len() { &of_file } else { &of_store };
        let halts = |cases: &Cases, its_own| {
            cases.iter().rfind(|it| it.halts(if is_one_branch { further } else { its_own })).cloned()
        };
        let (store_halt, file_halt) = (halts(&stored, &of_store), halts(&filed, &of_file));
        let is_store_first = store_halt.is_some() || file_halt.is_none();

        let mut joined = by_epoch(stored.iter().cloned());
        for case in &filed {
            let known = joined.entry(case.epoch_number()).or_insert_with(|| Arc::clone(case));
            if known.epoch != case.epoch {
                // Two branches each have an epoch of this number, and a store has room for one.
                let (spare, its_handovers) = match is_store_first {
                    true => (Arc::clone(case), &handovers),
                    false => (std::mem::replace(known, Arc::clone(case)), &own),
                };
                let aside = self.0.with_extension(format!("epoch-{}", spare.epoch_number()));
                Self(aside).save(fs, vec![spare], its_handovers.clone())?;
            } else if known != case {
                let chain = if is_one_branch { further } else { &of_file };
                chain.in_epoch(case.epoch_number()).ok_or_else(|| self.damaged())?;
                for charge in &case.charges {
                    Arc::make_mut(known).add(&Verified::from_own_disk(charge.offence.clone()), chain);
                }
            }
        }
        let newest = [stored.last(), filed.last()].into_iter().flatten().map(|it| it.epoch_number()).max();
        let last = store_halt.or(file_halt).map(|it| it.epoch_number()).or(newest);
        let last = last.and_then(|number| joined.remove(&number));
        let news = joined.into_values().filter(|it| !stored.contains(it)).chain(last).collect();
        Ok((news, if is_one_branch || !is_store_first { handovers } else { Vec::new() }))
    }

    fn read(&self, fs: &dyn Fs, chain: &Chain) -> Result<(Cases, Handovers), StoreError> {
        let Some(copies) = read_copies(fs, &self.0, crate::guards::VERSION, chain.id())? else {
            return Ok(Default::default());
        };
        let (last, Epochs { handovers, evidence }) =
            copies.into_iter().next().ok_or_else(|| self.damaged())?;
        Ok((evidence.into_values().chain([last]).collect(), handovers))
    }

    /// Of two cases of one epoch, the later counts.
    pub fn save(&self, fs: &dyn Fs, mut cases: Cases, handovers: Handovers) -> io::Result<()> {
        let Some(last) = cases.pop() else { return Ok(()) };
        let evidence = by_epoch(cases.into_iter().filter(|it| it.epoch_number() != last.epoch_number()));
        let content = half(crate::guards::VERSION, last.chain, &(&last, Epochs { handovers, evidence }));
        Draft::replace(fs, &self.0, content.repeat(2).into()).map(drop)
    }

    fn damaged(&self) -> StoreError {
        StoreError::Evidence(self.0.clone())
    }
}

impl Store {
    /// The evidence of every epoch that has any.
    pub fn cases(&self) -> Cases {
        let manifest = &self.recent().manifest;
        let last = manifest.evidence.as_ref().map(|it| it.epoch_number());
        let earlier = manifest.epochs.evidence.values().filter(|it| Some(it.epoch_number()) != last);
        earlier.chain(&manifest.evidence).cloned().collect()
    }

    /// The log has only the store's own handovers, and the file `evidence` may be lost.
    pub(crate) fn save_later_handovers(&self, handovers: &Handovers) -> io::Result<()> {
        if handovers.len() <= self.recent().manifest.epochs.handovers.len() {
            return Ok(());
        }
        self.save_list(LATER_HANDOVERS, handovers)
    }

    /// What a start makes of a store whose file `evidence` is lost.
    #[cfg(feature = "simulation")]
    pub(crate) fn with_later_handovers(self) -> Result<Self, StoreError> {
        self.show_handovers(self.later_handovers_or(Vec::new())?);
        Ok(self)
    }

    /// Those that it saved, if they go on from both its own and `filed`.
    fn later_handovers_or(&self, filed: Handovers) -> Result<Handovers, StoreError> {
        let later = self.list(LATER_HANDOVERS)?;
        let goes_on = begins_with(&later, &Vec::from_iter(self.handovers(0))) && begins_with(&later, &filed);
        Ok(if goes_on && !self.cases().is_empty() { later } else { filed })
    }

    /// Notes that this store gives up what follows a height in `old`, and in the evidence in the folder `beside`.
    pub fn give_up_after(
        &self,
        end: Height,
        old: &Self,
        beside: &Path,
        chain: &Chain,
    ) -> Result<(), StoreError> {
        let (_, filed) = EvidenceFile::at(beside).read(&*old.shared.folder.fs, chain)?;
        let mut given_up = old.given_up()?;
        for handovers in [old.handovers(0).collect(), old.list(LATER_HANDOVERS)?, filed] {
            let first = handovers.iter().map(|it| &it.finality.header).find(|it| it.height > end);
            given_up.extend(first.map(|it| it.checkpoint()).filter(|it| !given_up.contains(it)));
        }
        Ok(if given_up.is_empty() { Ok(()) } else { self.save_list(GIVEN_UP, &given_up) }?)
    }

    fn given_up(&self) -> Result<Vec<Checkpoint>, StoreError> {
        self.list(GIVEN_UP)
    }

    fn save_list(&self, name: &str, list: &[impl BorshSerialize]) -> io::Result<()> {
        let (folder, content) = (&self.shared.folder, half(crate::guards::VERSION, self.chain, &list));
        Draft::replace(&*folder.fs, &folder.path.join(name), content.repeat(2).into()).map(drop)
    }

    fn list<T: BorshDeserialize>(&self, name: &str) -> Result<Vec<T>, StoreError> {
        let (folder, version) = (&self.shared.folder, crate::guards::VERSION);
        let copies = read_copies(&*folder.fs, &folder.path.join(name), version, self.chain)?;
        Ok(copies.into_iter().flatten().next().unwrap_or_default())
    }
}

fn begins_with(all: &Handovers, first: &Handovers) -> bool {
    all.len() >= first.len() && all.iter().zip(first).all(|(a, b)| a.finality.header == b.finality.header)
}

fn by_epoch(cases: impl Iterator<Item = Arc<Evidence>>) -> BTreeMap<u32, Arc<Evidence>> {
    cases.map(|it| (it.epoch_number(), it)).collect()
}

fn follow(chain: &Chain, handovers: &[Arc<Handover>]) -> Result<Chain, StoreError> {
    let mut later = handovers.iter().skip(chain.epoch().number as usize);
    later.try_fold(chain.clone(), |chain, it| chain.after(it)).map_err(StoreError::damaged)
}
