//! The old bodies in a stopped node's store: listing them, carrying them as files, and giving them up.
//!
//! An era's file is [`MAGIC`], the chain's id, the first and the last height in it, and how many blocks follow. Each is its height, the length of its record, and
//! the record: its body and then its nonces. Numbers take four bytes, little end first. Nothing in it is trusted, since each
//! record is checked against the store's own header.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::json;
use tessel_ledger::State;
use tessel_node::files::{Draft, PUBLIC};
use tessel_node::{Config, founding};
use tessel_protocol::{Chain, ChainId, Height, MAX_BODY_BYTES};
use tessel_replica::{Era, OldBlock};
use tessel_store::{Batch, Heights, Store};

use crate::printout::{Format, Printout};

const MAGIC: [u8; 13] = *b"tessel era 1\n";
/// A transfer's nonce is shorter than the transfer.
const MAX_RECORD_BYTES: usize = 2 * MAX_BODY_BYTES;
/// An import is synced after so much, or so many blocks.
const BATCH_BYTES: usize = 16_000_000;
const BATCH_BLOCKS: usize = 512;

/// List a wallet's transfers, or manage the old blocks in a stopped node's store.
///
/// The list has a line for each transfer, oldest first. Each is verified, and together they must lead from one proved
/// balance to another, or nothing is printed. Ask a follower, an archive, or a devnet's node.
#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    pub store: Option<Command>,
    #[command(flatten)]
    pub statement: crate::statement::History,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show which heights have their bodies in the store.
    List {
        #[command(flatten)]
        home: Home,
    },
    /// Write a file for each era, with every body of it that the store has.
    Export {
        #[command(flatten)]
        home: Home,
        /// The folder for the files. Those that it has already are left as they are.
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
        /// Begin with the era that has this height.
        #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
        from: u32,
        /// End with the era that has this height. [default: the last]
        #[arg(long, value_name = "HEIGHT")]
        to: Option<u32>,
    },
    /// Check exported eras against the store's headers, and add the bodies that it lacks.
    Import {
        #[command(flatten)]
        home: Home,
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Give up old eras, even if this node has their last copies. Without --yes, it only says what would go.
    Forget {
        #[command(flatten)]
        home: Home,
        /// The eras that end below this height go. With 1 none does, and the node fetches those that it gave up before.
        #[arg(long, value_name = "HEIGHT")]
        below: u32,
        /// Do it. If no other node or file has these blocks, their transfers can never be proved again.
        // It gains the disk back. Off, since what goes may be nowhere else. Give it once the eras are exported, or
        // known to be elsewhere. See journal/100.
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct Home {
    /// The node's folder, or its config.toml.
    #[arg(long, visible_alias = "config")]
    home: PathBuf,
}

impl Command {
    pub fn run(self, format: Format) -> Result<Printout> {
        match self {
            Self::List { home } => home.open()?.list(),
            Self::Export { home, out, from, to } => {
                ensure!(to.is_none_or(|to| from <= to), "--from is above --to");
                home.open()?.export(&out, Height(from)..Height(to.unwrap_or(u32::MAX)) + 1, format)
            }
            Self::Import { home, files } => home.open()?.import(&files, format),
            Self::Forget { home, below, yes } => home.open()?.forget(Height(below), yes),
        }
    }
}

struct Stopped {
    config: Config,
    chain: Chain,
    store: Store,
    last: Height,
}

impl Home {
    fn open(&self) -> Result<Stopped> {
        let config = Config::read(&self.home)?;
        ensure!(config.store_path().is_dir(), "there is no store at {}", config.store_path().display());
        let chain = founding::read_chain(&config.genesis)?;
        let store = config.open_store(&chain)?;
        let last = store.applied()?.map_or(Height(0), |tip| tip.height);
        Ok(Stopped { config, chain: store.follow(&chain)?, store, last })
    }
}

impl Stopped {
    fn era_of(&self, height: Height) -> Era {
        Era::of(&self.config.limits(), height)
    }

    fn held_in(&self, heights: &Range<Height>) -> Result<Heights> {
        let held = self.store.held()?;
        Ok(held
            .overlapping(heights)
            .map(|run| run.start.max(heights.start)..run.end.min(heights.end))
            .collect())
    }

    fn list(&self) -> Result<Printout> {
        let (held, forgotten) = (self.store.held()?, self.era_of(self.config.forgotten_below()?).start());
        let mut text =
            format!("Of {} final blocks, this store has the bodies of {}.", self.last, describe(&held));
        if forgotten > Height(1) {
            text += &format!("\nThose below height {forgotten} are given up.");
        }
        Ok(Printout::new(
            text,
            json!({ "height": self.last, "held": runs(&held), "forgotten_below": forgotten }),
        ))
    }

    fn export(&self, folder: &Path, heights: Range<Height>, format: Format) -> Result<Printout> {
        fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let (state, mut files, mut damaged) =
            (self.config.load_state(self.chain.at_genesis(), &self.store)?, Vec::new(), Heights::new());
        for era in Era::covering(&self.config.limits(), heights.start..heights.end.min(self.last + 1)) {
            let held = self.held_in(&era.heights())?;
            let Some((first, last)) = held.first().zip(held.last()) else { continue };
            let blocks: u32 = held.iter().map(|run| run.end.0 - run.start.0).sum();
            // The same name means the same content, so an export that was cut short goes on where it stopped.
            let chain = &self.chain.id().to_string()[..8];
            let path =
                folder.join(format!("{chain}-{:010}-{:010}-{blocks}.era", first.start.0, last.end.0 - 1));
            if !path.try_exists()? {
                let lost = self.write(&path, &held, ([first.start, last.end - 1], blocks), &state);
                let lost = lost.with_context(|| format!("cannot write {}", path.display()))?;
                if !lost.is_empty() {
                    damaged.extend(lost);
                    continue;
                }
                format.progress(&format!("Wrote {}.", path.display()));
            }
            files.push(path);
        }
        ensure!(
            damaged.is_empty(),
            "the bodies of {} are damaged, so their eras were left out: let the node fetch them again, and export once more",
            describe(&damaged)
        );
        ensure!(
            !files.is_empty(),
            "this store has no body in those eras; `tessel history list` shows what it has"
        );
        Ok(Printout::new(
            format!("{} has {} of this store's eras.", folder.display(), files.len()),
            json!({ "files": files }),
        ))
    }

    /// Returns the heights that are damaged. If there are any, no file is left.
    fn write(
        &self,
        path: &Path,
        held: &Heights,
        contents: ([Height; 2], u32),
        state: &State,
    ) -> Result<Heights> {
        let (draft, mut damaged) = (Draft::new(path, PUBLIC)?, Heights::new());
        let mut file = BufWriter::new(draft.file());
        (MAGIC, self.chain.id(), contents).serialize(&mut file)?;
        for height in held.iter().flat_map(|run| run.start.0..run.end.0).map(Height) {
            match OldBlock::read(&self.store, &self.chain, height, state)? {
                Some(block) => (height, &block.record()[..]).serialize(&mut file)?,
                None => damaged.insert(height..height + 1),
            }
        }
        file.into_inner().map_err(|error| error.into_error())?;
        if damaged.is_empty() {
            draft.create()?;
        }
        Ok(damaged)
    }

    fn import(&self, paths: &[PathBuf], format: Format) -> Result<Printout> {
        let (state, mut added) =
            (self.config.load_state(self.chain.at_genesis(), &self.store)?, Heights::new());
        for path in paths {
            let mut pending = Pending::default();
            let read = self.read(path, &state, |block| {
                added.insert(block.header.height..block.header.height + 1);
                pending.add(&self.store, block)
            });
            // What came before a fault has been checked, and may be nowhere else.
            pending.write(&self.store)?;
            read.with_context(|| {
                format!("cannot import all of {}, having added {}", path.display(), describe(&added))
            })?;
            format.progress(&format!("Checked {}.", path.display()));
        }
        Ok(Printout::new(
            format!("Added the bodies of {}.", describe(&added)),
            json!({ "added": runs(&added) }),
        ))
    }

    /// Hands on each block of a file that the store lacks. One that is false spoils no other.
    fn read(&self, path: &Path, state: &State, mut add: impl FnMut(OldBlock) -> Result<()>) -> Result<()> {
        const SHORT: &str = "it is cut short";
        let (mut file, mut false_ones) = (BufReader::new(File::open(path)?), Heights::new());
        let start = <([u8; MAGIC.len()], ChainId, [Height; 2], u32)>::deserialize_reader(&mut file).ok();
        let (_, chain, [first, last], blocks) =
            start.filter(|it| it.0 == MAGIC).context("it is not from `tessel history export`")?;
        ensure!(chain == self.chain.id(), "it is of another chain, {chain}");
        let forgotten = self.era_of(self.config.forgotten_below()?).start();
        for _ in 0..blocks {
            let (height, length) = <(Height, u32)>::deserialize_reader(&mut file).context(SHORT)?;
            ensure!(
                length as usize <= MAX_RECORD_BYTES && (first.max(Height(1))..=last).contains(&height),
                "it is damaged"
            );
            ensure!(
                height >= forgotten,
                "this node has given up height {height}: first run `tessel history forget --below {height} --yes`"
            );
            let header = self.store.final_header(height)?.filter(|_| height <= self.last);
            let header = header.with_context(|| {
                format!("this node has yet to get the header at height {height}: let it catch up first")
            })?;
            let mut record = vec![0; length as usize];
            file.read_exact(&mut record).context(SHORT)?;
            match OldBlock::check(&self.chain, header.into(), record.into(), state) {
                None => false_ones.insert(height..height + 1),
                Some(block) if OldBlock::read(&self.store, &self.chain, height, state)?.is_none() => {
                    add(block)?
                }
                Some(_) => {}
            }
        }
        ensure!(
            false_ones.is_empty(),
            "it is damaged: its bodies of {} do not match their headers",
            describe(&false_ones)
        );
        ensure!(
            file.stream_position()? == file.seek(SeekFrom::End(0))?,
            "it is damaged: there is more after its last block"
        );
        Ok(())
    }

    fn forget(&self, below: Height, is_meant: bool) -> Result<Printout> {
        ensure!(
            below <= self.last + 1,
            "this node's last block is {}, and later ones cannot be given up",
            self.last
        );
        let below = self.era_of(below).start();
        let lost = if below > Height(1) { self.held_in(&(Height(1)..below))? } else { Heights::new() };
        let what = format!("below height {below}, where this store has the bodies of {}", describe(&lost));
        ensure!(
            is_meant,
            "nothing was changed. This would give up the eras {what}. They may be the last copies, so export them first, and then add --yes"
        );
        self.config.forget_below(below)?;
        let text = format!("From its next start, the node keeps no era {what}.");
        Ok(Printout::new(text, json!({ "forgotten_below": below, "held": runs(&lost) })))
    }
}

/// Blocks that are checked, and not yet written.
#[derive(Default)]
struct Pending {
    batch: Batch,
    bytes: usize,
}

impl Pending {
    fn add(&mut self, store: &Store, OldBlock { header, body, transfers }: OldBlock) -> Result<()> {
        self.bytes += body.len();
        self.batch.recover(header, body, transfers);
        if self.bytes >= BATCH_BYTES || self.batch.steps().len() >= BATCH_BLOCKS {
            self.write(store)
        } else {
            Ok(())
        }
    }

    fn write(&mut self, store: &Store) -> Result<()> {
        let Self { batch, .. } = std::mem::take(self);
        if !batch.is_empty() {
            store.write(batch)?;
        }
        Ok(())
    }
}

/// The first and the last height of each run.
fn runs(heights: &Heights) -> Vec<[Height; 2]> {
    heights.iter().map(|run| [run.start, run.end - 1]).collect()
}

fn describe(heights: &Heights) -> String {
    let runs = Vec::from_iter(runs(heights).into_iter().map(|[first, last]| format!("{first} to {last}")));
    if runs.is_empty() { "no height".into() } else { format!("heights {}", runs.join(", ")) }
}
