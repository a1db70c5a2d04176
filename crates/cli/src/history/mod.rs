//! The old bodies in a stopped node's store: listing them, carrying them as files, and giving them up.

mod export;
mod file;
mod import;
mod rewind;

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use serde_json::json;
use tessel_ledger::State;
use tessel_node::{Config, founding};
use tessel_protocol::{Chain, Height};
use tessel_replica::Era;
use tessel_store::{Heights, Store};

use crate::printout::{Format, Printout};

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
    /// Read the whole store, and show which heights have sound bodies in it. It changes nothing, so it can check a backup.
    List {
        #[command(flatten)]
        home: Home,
        /// Only see that each file of bodies is there, and long enough. That finds no rot.
        // It gains the time to read every body, which on an archive is hours. Off, since the list may then name a body
        // that has rotted. Give it when the node must soon run again. See journal/B635.
        #[arg(long)]
        quick: bool,
    },
    /// Write a file for each era, with every body of it that the store has.
    Export {
        #[command(flatten)]
        home: Home,
        /// The folder for the files. Those that it has already are checked, and written anew only if they are damaged.
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
        /// Begin with the era that has this height.
        #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
        from: u32,
        /// End with the era that has this height. [default: the last]
        #[arg(long, value_name = "HEIGHT")]
        to: Option<u32>,
    },
    /// Check exported eras against the store's headers, and add the bodies that it lacks. They stay until `forget`.
    Import {
        #[command(flatten)]
        home: Home,
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Only check the files, and change nothing.
        // It gains a check of files whose eras the store has given up. Off, since it imports nothing. See journal/B761.
        #[arg(long)]
        check: bool,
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
    /// Write a new store that ends at a height, to give up later blocks that no node has. The old store is not changed.
    ///
    /// This is the last resort in a stall, and voids those blocks' receipts. See step 7 of "A stall" in the runbook.
    Rewind {
        #[command(flatten)]
        home: Home,
        /// The last block to keep.
        #[arg(long, value_name = "HEIGHT")]
        to: u32,
        /// A new folder, to be put in the place of data/store.
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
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
            Self::List { home, quick } => home.look()?.list(quick),
            Self::Export { home, out, from, to } => {
                ensure!(to.is_none_or(|to| from <= to), "--from is above --to");
                home.look()?.export(&out, Height(from)..Height(to.unwrap_or(u32::MAX)) + 1, format)
            }
            Self::Import { home, files, check: true } => home.look()?.check(&files),
            Self::Import { home, files, check: false } => {
                home.open(Config::open_store)?.import(&files, format)
            }
            Self::Forget { home, below, yes } => home.look()?.forget(Height(below), yes),
            Self::Rewind { home, to, out } => home.look()?.rewind(Height(to), &out),
        }
    }
}

struct Stopped {
    config: Config,
    chain: Chain,
    store: Store,
    last: Height,
    /// The store's folder, unless that is within the home.
    outside: Option<PathBuf>,
}

impl Home {
    fn look(&self) -> Result<Stopped> {
        self.open(Config::look_at_store)
    }

    fn open(&self, open_store: fn(&Config, &Chain) -> Result<Store>) -> Result<Stopped> {
        let config = Config::read(&self.home)?;
        ensure!(config.store_path().is_dir(), "there is no store at {}", config.store_path().display());
        let home = std::fs::canonicalize(if self.home.is_dir() {
            &self.home
        } else {
            tessel_node::files::folder_of(&self.home)
        })?;
        let outside = Some(std::fs::canonicalize(config.store_path())?).filter(|it| !it.starts_with(&home));
        if let Some((named, own)) = outside.as_ref().zip(std::fs::canonicalize(home.join("data/store")).ok())
        {
            ensure!(
                *named == own,
                "this home has a store in {}, but its config names the one in {}: set `data` there to the one that you mean",
                own.display(),
                named.display()
            );
        }
        let chain = founding::read_chain(&config.genesis)?;
        let store = open_store(&config, &chain)?;
        let last = store.applied()?.map_or(Height(0), |tip| tip.height);
        Ok(Stopped { config, chain: store.follow(&chain)?, store, last, outside })
    }
}

impl Stopped {
    fn era_of(&self, height: Height) -> Era {
        Era::of(&self.config.limits(), height)
    }

    fn forgotten_below(&self) -> Result<Height> {
        Ok(self.era_of(self.config.forgotten_below(&self.chain)?).start())
    }

    fn state(&self) -> Result<State> {
        self.config.load_state(self.chain.at_genesis(), &self.store)
    }

    /// Any state checks the blocks up to its own, and those later ones that name no newer account.
    fn best_state(&self) -> Result<State> {
        let chain = self.chain.at_genesis();
        let genesis = || {
            founding::read_accounts(&self.config.accounts, chain).map_err(tessel_store::StoreError::damaged)
        };
        self.state().or_else(|_| Ok(self.store.state_by(chain, genesis, self.last, |_| None)?.1))
    }

    fn list(&self, is_quick: bool) -> Result<Printout> {
        // First, since it also takes back the bodies that were lost and are there again.
        let state_error = self.state().err().map(|error| format!("{error:#}"));
        let (damaged, forgotten) = (self.find_damage(is_quick)?, self.forgotten_below()?);
        let (mut held, borrowed) = (self.store.held()?, self.config.borrowed_eras()?);
        damaged.iter().for_each(|run| held.remove(run.clone()));
        let mut text =
            format!("Of {} final blocks, this store has the bodies of {}.", self.last, describe(&held));
        if forgotten > Height(1) {
            text += &format!("\nThose below height {forgotten} are given up.");
        }
        if !damaged.is_empty() {
            text += &format!("\nWarning: the blocks of {} are damaged or missing.", describe(&damaged));
        }
        let reported = self.store.confirmed_height();
        text += &self.warning_if_short();
        text.extend(
            state_error.iter().map(|error| format!("\nWarning: its balances cannot be read: {error}.")),
        );
        let mut flaws = Vec::from_iter(self.config.imported().err().map(|error| error.to_string()));
        let guards = self.store.damaged_guards(&self.config.data);
        flaws.extend(guards.iter().map(|file| format!("{} is damaged", file.display())));
        if matches!(self.store.applied(), Ok(Some(tip)) if self.store.registry(tip.registry()).is_none()) {
            flaws.push("its registry of seats, in store/registries, is damaged or missing".into());
        }
        flaws.extend(self.config.unclaimed_eras()?.map(|folder| {
            format!(
                "this store has only a link to its old blocks, in {}. If it is a copy, make it again with `cp -RL`",
                folder.display()
            )
        }));
        text.extend(flaws.iter().map(|flaw| format!("\nWarning: {flaw}.")));
        if let Some(folder) = &self.outside {
            text += &format!(
                "\nWarning: that store is in {}, so this home is no backup of it.",
                folder.display()
            );
        }
        if let Some(folder) = &borrowed {
            text += &format!(
                "\nWarning: this copy has only a link to the original's old blocks, in {}. Copy with `cp -RL`.",
                folder.display()
            );
        }
        let is_whole = damaged.is_empty() && state_error.is_none() && flaws.is_empty();
        Ok(Printout::new(
            text,
            json!({
                "height": self.last, "held": runs(&held), "forgotten_below": forgotten, "damaged": runs(&damaged),
                "is_sound": is_whole && borrowed.is_none() && self.outside.is_none() && self.last >= reported,
            }),
        ))
    }

    fn warning_if_short(&self) -> String {
        match self.store.confirmed_height() {
            reported if reported <= self.last => String::new(),
            reported => format!(
                "\nWarning: it is cut short, or an old copy: the node had reported height {reported}."
            ),
        }
    }

    /// The heights whose header or body the store should have, and cannot give.
    fn find_damage(&self, is_quick: bool) -> Result<Heights> {
        let (mut damaged, held, all) = (Heights::new(), self.store.held()?, Height(1)..self.last + 1);
        let bar = ProgressBar::new(self.last.0.into());
        for era in Era::covering(&self.config.limits(), all.clone()) {
            let heights = era.start()..era.heights().end.min(all.end);
            bar.set_position(heights.start.0.into());
            if is_quick && self.store.look_over(heights.clone()).is_ok() {
                continue;
            }
            for height in (heights.start.0..heights.end.0).map(Height) {
                match self.store.reads_back(height) {
                    Ok(is_read) if is_read || !held.contains(&height) => {}
                    Err(error) if !error.is_damage() => return Err(error.into()),
                    _ => damaged.insert(one(height)),
                }
            }
        }
        bar.finish_and_clear();
        Ok(&damaged | &within(&self.store.lost(), self.forgotten_below()?..all.end))
    }

    fn forget(&self, below: Height, is_meant: bool) -> Result<Printout> {
        ensure!(
            below <= self.last + 1,
            "this node's last block is {}, and later ones cannot be given up",
            self.last
        );
        let below = self.era_of(below).start();
        let lost = within(&self.store.held()?, Height(1)..below);
        let what = format!("below height {below}, where this store has the bodies of {}", describe(&lost));
        ensure!(
            is_meant,
            "nothing was changed. This would give up the eras {what}. They may be the last copies, so export them first, and then add --yes"
        );
        let mut text = format!("From its next start, the node keeps no era {what}.");
        if self.config.forget_below(below, &self.store, &self.chain)? {
            text += "\nThe disk was full, so their files have been removed already.";
        }
        Ok(Printout::new(text, json!({ "forgotten_below": below, "held": runs(&lost) })))
    }
}

fn one(height: Height) -> Range<Height> {
    height..height + 1
}

fn each(heights: &Heights) -> impl Iterator<Item = Height> {
    heights.iter().flat_map(|run| run.start.0..run.end.0).map(Height)
}

fn within(heights: &Heights, range: Range<Height>) -> Heights {
    heights & &Heights::from_iter(Some(range).filter(|range| !range.is_empty()))
}

/// The first and the last height of each run.
fn runs(heights: &Heights) -> Vec<[Height; 2]> {
    heights.iter().map(|run| [run.start, run.end - 1]).collect()
}

fn describe(heights: &Heights) -> String {
    let runs = Vec::from_iter(runs(heights).into_iter().map(|[first, last]| format!("{first} to {last}")));
    if runs.is_empty() { "no height".into() } else { format!("heights {}", runs.join(", ")) }
}
