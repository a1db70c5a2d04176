//! An operator's access to the signing record. Each command takes its lock, so for all but `vouch` the node must be stopped.

mod words;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_node::{Config, files, founding::read_chain, remote};
use tessel_protocol::{Chain, Marks};
use tessel_signer::{Assurance, Interchange, Loss, Signer, SignerError};
use tokio::task::spawn_blocking;

use self::words::{Seat, Sources};
use crate::printout::Printout;
use crate::saving::{self, save};

const WITHOUT_A_HISTORY: &str = "If that disk has failed, make sure that the old node cannot start, and start the new one \
                                 with no history: it joins a live chain by itself";

/// Serve, inspect, move, create or vouch for a validator's signing record. Stop the node first, except to vouch or admit.
///
/// At a remote signer, stop the signer and leave its nodes running: `vouch`, `begin` and `init` ask them for their blocks.
#[derive(Subcommand)]
pub enum Command {
    /// Hold this home's key and signing record for nodes on other machines, until SIGINT or SIGTERM.
    ///
    /// It signs for one admitted node at a time, and never signs two votes that conflict, whatever the nodes ask.
    /// An old image of its disk can, so never restore that.
    /// With no signing record, it begins one once a node has proved to it where the live chain is.
    Serve {
        #[command(flatten)]
        home: Home,
        /// Where nodes connect. Keep it on a private network.
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
    },
    /// Let a node use this home's signer, and write the key file for that node. The signer may be running.
    Admit {
        #[command(flatten)]
        home: Home,
        /// What the signer's log calls it.
        name: String,
        /// Where the other validators reach that node.
        #[arg(long, value_name = "IP:PORT")]
        address: SocketAddr,
        /// The file to write. It is secret, but cannot sign a vote.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Show the marks above which the validator may still sign.
    Show(Home),
    /// Write the record in the format of EIP-3076. This copy of the validator then gives it up, and refuses to start.
    Export {
        #[command(flatten)]
        home: Home,
        file: PathBuf,
    },
    /// Read a record in the format of EIP-3076. It can only raise the marks.
    Import {
        #[command(flatten)]
        home: Home,
        file: PathBuf,
    },
    /// Say that this validator's disk has not been restored, wiped, replaced or given a history since the validator was last sure of it.
    ///
    /// After a reboot a disk may be an old image, and the validator cannot tell. It waits until enough validators that
    /// are sure of their own disks have answered, or everyone has. If most have rebooted and someone stays away, that
    /// never happens, and this command ends the wait. It holds until the next reboot, and the node may be running.
    ///
    /// It risks nothing if it is true. If a third of the validators vouch for old disks, the chain can fork and lose
    /// final payments. The command refuses if the store is behind what this node has reported, or lacks a vote of its
    /// own that an upstream has, and while an upstream does not answer.
    Vouch {
        #[command(flatten)]
        home: Home,
        /// This disk may be old, and no witness will come. Go on without one, and be none for others. First put in the
        /// store of any follower that is further on: this is refused while an upstream is, or does not answer.
        // It ends a wait for witnesses when too few intact disks are left to vouch for. Off, since the chain can then
        // fork. Give it only by the runbook in docs/operate/runbook.md. See journal/330.
        #[arg(long)]
        accept_risk: bool,
        #[command(flatten)]
        sources: Sources,
    },
    /// Say that this chain has never run, as a founder who ran `tessel init` after its start.
    ///
    /// That is needed only if over a third of the founders were late. The chain then begins once every validator is up.
    ///
    /// Never do this after losing a disk. If every validator does, the chain begins anew and all its payments are lost.
    Begin {
        #[command(flatten)]
        home: Home,
        #[command(flatten)]
        sources: Sources,
    },
    /// Start a new record, when the old one is lost and the chain cannot go on without this validator.
    ///
    /// A validator with no record rejoins a live chain by itself, safely, and needs none of this. On a
    /// stalled chain nobody can tell what it signed before. It will sign nothing for a round that has
    /// ended, but a new vote may still conflict with a lost one, and that is a provable offence.
    ///
    /// If a third of the validators do this after losing votes, the chain can fork and lose final payments. So first
    /// start every validator that still has its disk, and put in the store of any follower that is further on.
    /// The command refuses while the store is behind an upstream's, or behind what this node has reported.
    ///
    /// Let the node catch up first. Otherwise it may find a later vote of its own, and need this once more.
    Init {
        #[command(flatten)]
        home: Home,
        /// No copy of the old record exists, this key runs nowhere else, and I accept that it may be convicted.
        // It ends a stall that waits for validators with no record: the chain went on within 5 s of the
        // restart. Off, since the key may then contradict a vote that it has forgotten. Give it only in such
        // a stall, by the runbook in docs/operate/runbook.md. See journal/14 and B62.
        #[arg(long)]
        accept_risk: bool,
        #[command(flatten)]
        sources: Sources,
    },
}

#[derive(clap::Args)]
pub struct Home {
    /// The validator's folder, or its config.toml.
    #[arg(long, visible_alias = "config")]
    pub home: PathBuf,
}

impl Command {
    pub async fn run(self) -> Result<Printout> {
        let (Self::Show(home)
        | Self::Begin { home, .. }
        | Self::Serve { home, .. }
        | Self::Admit { home, .. }
        | Self::Export { home, .. }
        | Self::Import { home, .. }
        | Self::Vouch { home, .. }
        | Self::Init { home, .. }) = &self;
        let config = Config::read(&home.home)?;
        config.require_own_signer()?;
        if let Self::Serve { listen, .. } = self {
            // It has a runtime of its own for signals, which must not be made within this one.
            match spawn_blocking(move || remote::serve(&config, listen)).await?? {}
        }
        let chain: Arc<Chain> = read_chain(&config.genesis)?.into();
        if let Self::Admit { name, address, out, .. } = &self {
            let entry = remote::admit(&config, &chain, name, *address, out)?;
            let text = format!(
                "Move {} to that node's folder as node.key. If that has no config yet, run `tessel init --signer` there. \
                 To shut the node out, remove {}.",
                out.display(),
                entry.display()
            );
            return Ok(Printout::new(text, json!({ "key": out, "entry": entry })));
        }
        if matches!(self, Self::Show(_)) {
            return config.look_at_signer(&chain, |signer| describe(&config, signer, None));
        }
        if let Self::Vouch { accept_risk, sources, .. } = &self {
            let word = if *accept_risk { Assurance::Risked } else { Assurance::Sure };
            return words::vouch(&config, &chain, word, sources).await;
        }
        ensure!(
            matches!(self, Self::Export { .. } | Self::Begin { .. })
                || !config.validator.as_ref().is_some_and(|it| it.never_restored),
            "never_restored would vouch for this record, which may lack votes: take that out of config.toml until the \
             validator is sure again"
        );
        let (keys, is_export) = (config.keys()?, matches!(self, Self::Export { .. }));
        let open = || {
            ensure!(
                !is_export || !config.has_copied_record(&keys, &chain)?,
                "this signing record is a copy, and the original could go on signing: stop the node, and export from the \
                 home that it last ran in. {WITHOUT_A_HISTORY}"
            );
            config.open_signer_with(&keys, &chain)
        };
        let mut signer = open().map_err(|error| match error.downcast_ref() {
            Some(SignerError::Disk(cause)) if is_export => anyhow!(
                "an export must first stop this copy from signing, and its record cannot be changed ({cause}). \
                 {WITHOUT_A_HISTORY}"
            ),
            _ => error,
        })?;
        let exported = signer.record_marks().filter(|_| is_export);
        match self {
            Self::Show(_) | Self::Vouch { .. } | Self::Serve { .. } | Self::Admit { .. } => {}
            Self::Export { file, .. } => {
                saving::check::<Interchange>(Some(&file))?;
                let history = signer.export()?;
                // First, so that no crash leaves a history beside a copy that can still sign.
                config.retirement().declare("its signing record was exported")?;
                signer.hand_over()?;
                save(Some(&file), &history)?;
            }
            Self::Import { file, .. } => {
                signer.import(&Interchange::from_json(&files::read_object(
                    &file,
                    files::LARGE,
                    "an EIP-3076 history",
                )?)?)?;
            }
            Self::Begin { sources, .. } => Seat::of(&config, &keys, &mut signer, &sources)?.begin().await?,
            Self::Init { accept_risk, sources, .. } => {
                Seat::of(&config, &keys, &mut signer, &sources)?.init(accept_risk).await?
            }
        }
        Ok(describe(&config, &signer, exported))
    }
}

fn describe(config: &Config, signer: &Signer, exported: Option<Marks>) -> Printout {
    // Only the genesis is at hand, which has no number for a key that joined later.
    let name = signer.seat().map_or("This validator".into(), |number| format!("Validator {number}"));
    let mut text = match signer.record_marks() {
        Some(Marks { source, target, proposal }) => format!(
            "{name} signs only votes from source {source} or later to a target after {target} (as S5 numbers \
             them), and proposals after round {proposal}."
        ),
        None if signer.record_is_behind() => {
            format!("{name}'s signing record lacks a vote that it signed, and counts as none.")
        }
        None if signer.loss() == Some(Loss::Copied) => {
            format!("{name}'s signing record is a copy, which may be old, and counts as none.")
        }
        None if signer.loss() == Some(Loss::Exported) => {
            format!("{name}'s signing record has been exported, and counts as none here.")
        }
        None if signer.loss() == Some(Loss::FoundedLate) => {
            format!(
                "{name} has no signing record, and begins one once every validator is up and none has a block."
            )
        }
        None => format!("{name} has no signing record."),
    };
    let epoch = signer.record_epoch();
    text.extend((epoch > 0).then(|| format!(" The record is of epoch {epoch}.")));
    let retired = config.retirement().check().err().map(|why| why.to_string());
    text.extend(retired.iter().map(|why| format!("\nBut {why}.")));
    let marks = signer.record_marks().or(exported);
    Printout::new(text, json!({ "validator": signer.seat(), "marks": marks, "retired": retired }))
}
