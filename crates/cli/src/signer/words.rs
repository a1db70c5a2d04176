//! The commands by which an operator's word stands in for the peers' answers.
//!
//! What they need of the chain comes from the home's own store, or at a remote signer from the seat's nodes.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_node::overrides::{Asker, Override, Reach, UPSTREAM_PATIENCE};
use tessel_node::remote::{Footing, Inquiry, Question, has_nodes};
use tessel_node::{Config, Keys, files};
use tessel_protocol::{Chain, Marks};
use tessel_signer::{Assurance, FileMedium, Loss, Signer, SignerError};
use tokio::task::spawn_blocking;

use crate::printout::Printout;

/// Whom a word is checked against.
#[derive(clap::Args)]
pub struct Sources {
    /// Go on though this upstream, or this node of a signer, does not answer. Name only one that is gone, or has no later blocks.
    #[arg(long, value_name = "URL|NAME")]
    without: Vec<String>,
    /// At a remote signer, the address that its nodes call. [default: where it last listened]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

/// A stopped validator or signer.
pub struct Seat<'a> {
    config: &'a Config,
    signer: &'a mut Signer,
    without: &'a [String],
    /// At a remote signer.
    inquiry: Option<Arc<Inquiry>>,
}

pub async fn vouch(
    config: &Config,
    chain: &Arc<Chain>,
    word: Assurance,
    sources: &Sources,
) -> Result<Printout> {
    ensure!(config.validator.is_some(), "this node is a follower, and has no signing record");
    config.retirement().check()?;
    let no_record =
        "this validator has no signing record to vouch for: start it, and `tessel status` says what it needs";
    ensure!(config.record_path().try_exists()?, no_record);
    // A running node needs no password again.
    let is_running = matches!(FileMedium::open(&config.record_path()), Err(SignerError::Locked(_)));
    if is_running {
        ensure!(
            !has_nodes(config)?,
            "stop the signer first, and leave its nodes running. If this home is no longer a signer's, remove its data/nodes"
        );
        warn_of(config.vouching().tell(word, &sources.without)?);
    } else {
        let keys = config.keys()?;
        let mut signer = config.open_signer_with(&keys, chain)?;
        ensure!(signer.record_marks().is_some(), no_record);
        ensure!(
            signer.has_mirror(),
            "there is no mirror to keep this in: start the node, and vouch while it runs"
        );
        let seat = Seat::of(config, &keys, &mut signer, sources)?;
        seat.check(&seat.survey(word).await?.0, word)?;
        signer.vouch(word)?;
    }
    let mut text = match word {
        Assurance::Sure => "This validator is sure of its disk until the next reboot.".to_owned(),
        _ => "This validator waits for no witnesses until the next reboot.".to_owned(),
    };
    if !is_running {
        text += " Start it as this user and in this container, or else vouch again while it runs.";
    }
    Ok(Printout::new(text, json!({ "assurance": word, "running": is_running })))
}

impl<'a> Seat<'a> {
    pub fn of(config: &'a Config, keys: &Keys, signer: &'a mut Signer, sources: &'a Sources) -> Result<Self> {
        let is_remote = has_nodes(config)?;
        ensure!(
            is_remote || sources.listen.is_none(),
            "this home has no nodes to listen for: run `tessel signer admit` first"
        );
        let open = || Inquiry::open(config, keys, Arc::clone(signer.chain()), sources.listen).map(Arc::new);
        let inquiry = is_remote.then(open).transpose()?;
        Ok(Self { config, signer, without: &sources.without, inquiry })
    }

    pub async fn begin(self) -> Result<()> {
        ensure!(self.signer.seat().is_some(), "this key is no founder's");
        ensure!(
            self.signer.record_marks().is_none(),
            "this validator has a signing record, so just start it"
        );
        let has_run = "this chain has run, or this key has had a signing record here: start the node, and `tessel status` \
                       says what it needs";
        let (known, Footing { chain, marks, .. }) = self.survey(Assurance::Risked).await?;
        ensure!(chain.epoch().number == 0 && marks == Marks::default(), has_run);
        self.check(&known, Assurance::Risked)?;
        self.signer.found_late()?;
        ensure!(self.signer.loss() == Some(Loss::FoundedLate), has_run);
        if let Some(inquiry) = self.inquiry {
            let question = Question { word: Assurance::Risked, witness: None, has_begun: true };
            spawn_blocking(move || inquiry.ask(question)).await??;
        }
        self.config.approval().approve_newest_rules(&chain)
    }

    pub async fn init(self, accept_risk: bool) -> Result<()> {
        // Only a store can tell whether a record counts in the chain's epoch.
        let (known, Footing { chain, marks, is_witnessed }) = self.survey(Assurance::Risked).await?;
        self.signer.enter(chain, is_witnessed)?;
        ensure!(self.signer.marks().is_none(), "this validator has a signing record, and needs no new one");
        ensure!(
            accept_risk,
            "a new record cannot rule out a conflict with a lost vote; read `tessel signer init --help`, then import \
             the old record or give --accept-risk"
        );
        self.check(&known, Assurance::Risked)?;
        // A record that denied a vote in the store would be given up again. The node itself keeps above its head (L12).
        self.signer.raise(marks)?;
        Ok(self.signer.vouch(Assurance::Risked)?)
    }

    /// All that is known, and the footing of the store that is furthest on.
    async fn survey(&self, word: Assurance) -> Result<(Override, Footing)> {
        let Some(inquiry) = self.inquiry.clone() else { return self.survey_own_store(word).await };
        let question = Question { word, witness: self.signer.witness(), has_begun: false };
        let (mut known, mut footings) = (Override::default(), Vec::new());
        for (name, answer) in spawn_blocking(move || inquiry.ask(question)).await?? {
            match answer {
                Some((findings, footing)) => {
                    known.nodes.push((Some(name), findings));
                    footings.push(footing);
                }
                None => known.silent.push(name),
            }
        }
        let furthest = footings.into_iter().max_by_key(|it| (it.chain.epoch().number, it.marks.target));
        let furthest = furthest.context(
            "none of this signer's nodes has answered, and only they have the blocks to check this by: start them, with \
             this release, and try again. If this home is no longer a signer's, remove its data/nodes",
        )?;
        known.upstreams = self.asker(&furthest.chain, word).compare(UPSTREAM_PATIENCE).await?;
        let epoch = self.signer.record_epoch();
        known.record = self.signer.record_marks().map(|it| Reach { epoch, target: it.target });
        Ok((known, furthest))
    }

    async fn survey_own_store(&self, word: Assurance) -> Result<(Override, Footing)> {
        files::create_folder(&self.config.store_path())?;
        let store = self.config.look_at_store(self.signer.chain())?;
        let chain = Arc::new(store.follow(self.signer.chain())?);
        let findings = self.asker(&chain, word).gather(&store, UPSTREAM_PATIENCE).await?;
        let is_witnessed = self.signer.witness().map_or(Ok(false), |it| store.precedes(&chain, it))?;
        Ok((Override::at(findings), Footing { chain, marks: store.certified_marks()?, is_witnessed }))
    }

    fn asker<'b>(&'b self, chain: &'b Chain, word: Assurance) -> Asker<'b> {
        Asker { config: self.config, chain, seat: chain.members().number_of(&self.signer.vote_key()), word }
    }

    fn check(&self, known: &Override, word: Assurance) -> Result<()> {
        known.check(word, Some(self.without)).map(warn_of)?;
        self.inquiry.iter().try_for_each(|it| it.conclude(self.config))
    }
}

fn warn_of(unheard: Vec<String>) {
    for name in unheard {
        eprintln!("{name} does not answer for this chain, so it was not compared.");
    }
}
