//! What a node checks before it takes its operator's word in the place of its peers' answers.
//!
//! Each such word can fork the chain if it is wrong. The validators that could contradict it are away, but the node's own
//! files and its upstreams may know better. Nothing here is verified, since an answer can only ever refuse the word.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use serde::Deserialize;
use tessel_client::{Endpoint, Upstream};
use tessel_protocol::{Chain, Header, Height, Round, Signers, ValidatorId};
use tessel_signer::Assurance;
use tessel_store::Store;

use crate::Config;

/// How long an operator's command waits for an upstream.
pub const UPSTREAM_PATIENCE: Duration = Duration::from_secs(10);
const REMEDY: &str = "Let the node catch up. If it does not, put in the store of a node that is further on, as step 6 of \
                      \"A stall\" in docs/operate/runbook.md says";

/// A validator for which an operator gives a word.
pub struct Override<'a> {
    pub config: &'a Config,
    pub store: &'a Store,
    /// In the store's epoch.
    pub chain: &'a Chain,
    pub seat: Option<ValidatorId>,
    /// `Sure` says that the disk has all that the key has signed. Any other word lets it sign on from where it is.
    pub word: Assurance,
    /// For a risk: the only upstreams that may stay silent, as the refusal names them. `None` lets any.
    pub without: Option<&'a [String]>,
}

/// How far an upstream has got.
struct Progress {
    height: Height,
    /// The last round that it has seen finalized in the validator's epoch, and by whom.
    finalized: Option<(Round, Signers)>,
}

/// What is needed of `/v1/blocks/{height}/summary`.
#[derive(Deserialize)]
struct BlockSummary {
    header: Header,
    finalized_by: Option<Signers>,
}

impl Override<'_> {
    /// Fails if the word is known to be wrong. Returns the upstreams that gave no answer in time. They may be validators that
    /// are down, but also the only holders of final blocks. So the operator who takes a risk must name each.
    pub async fn check(&self, patience: Duration) -> Result<Vec<String>> {
        let upstreams = self.config.follower.iter().flat_map(|it| &it.upstreams);
        let upstreams = upstreams.map(|url| Endpoint::new(url)).collect::<Result<Vec<_>, _>>()?;
        let ask = async |upstream| tokio::time::timeout(patience, self.ask(upstream)).await.ok().flatten();
        let answers = join_all(upstreams.iter().map(ask)).await;

        // The store is read last, so it has all that this validator signed before those answers.
        let own = self.store.anchored()?.map_or(Height(0), |it| it.height);
        let (certified, reported) = (self.store.certified_marks()?.target, self.store.confirmed_height());
        let seat = self.seat.filter(|_| self.store.epoch() == self.chain.epoch().number);
        ensure!(
            reported <= own,
            "this node has reported final blocks up to height {reported}, and its store now ends at {own}, so going \
             on could fork the chain. {REMEDY}"
        );
        let mut unheard = Vec::new();
        for (url, answer) in upstreams.iter().map(Endpoint::url).zip(answers) {
            let Some(Progress { height, finalized }) = answer else {
                ensure!(
                    self.without.is_none_or(|without| without.contains(&url)),
                    "the upstream {url} does not answer for this chain, and may have final blocks that this store lacks, so \
                     going on could fork the chain. Start it and try again. Only if it is gone or has no later blocks, add \
                     --without {url}"
                );
                unheard.push(url);
                continue;
            };
            ensure!(
                self.word == Assurance::Sure || height <= own,
                "the upstream {url} has final blocks up to height {height}, and this store only up to {own}, so going \
                 on could fork the chain. {REMEDY}"
            );
            // An intact disk may be behind, but it has the justify certificate of each block that it voted to finalize
            // (S7). Any set of witnesses has one of a block's signers, so no such set is vouched for on old disks.
            if let Some(((round, signers), seat)) = finalized.zip(seat) {
                ensure!(
                    !signers.contains(seat) || round.number() <= certified,
                    "the upstream {url} has this validator's vote in round {round}, which this store lacks, so the disk \
                     is old and going on could fork the chain. {REMEDY}"
                );
            }
        }
        Ok(unheard)
    }

    async fn ask(&self, upstream: &Endpoint) -> Option<Progress> {
        let status = upstream.status().await.ok().filter(|it| it.chain == self.chain.id())?;
        let epoch = self.chain.epoch().number;
        let finalized = if self.word != Assurance::Sure || status.epoch < epoch || status.height == Height(0)
        {
            None
        } else if status.epoch > epoch {
            let handovers = Upstream::at(upstream.clone()).handovers(epoch).await.ok()?;
            let certificate = handovers.into_iter().next()?.finality.certificate;
            Some((certificate.vote.target().round, certificate.signers))
        } else {
            let path = format!("/v1/blocks/{}/summary", status.height);
            let BlockSummary { header, finalized_by } = upstream.get(&path).await.ok()?;
            finalized_by.filter(|_| header.epoch() == epoch).map(|signers| (header.round, signers))
        };
        Some(Progress { height: status.known_height, finalized })
    }
}
