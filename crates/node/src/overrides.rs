//! What is checked before an operator's word is taken in the place of the peers' answers.
//!
//! Each such word can fork the chain if it is wrong. The validators that could contradict it are away, but the files of
//! the seat's nodes and their upstreams may know better. Each node gathers its [`Findings`], and one [`Override`] judges
//! them all, wherever the key is. Nothing here is verified, since an answer can only ever refuse the word.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use serde::Deserialize;
use tessel_client::{Endpoint, Upstream};
use tessel_protocol::{Certificate, Chain, Header, Height, Round, Signers, ValidatorId, bls};
use tessel_signer::Assurance;
use tessel_store::Store;

use crate::Config;

/// How long an operator's command waits for an upstream.
pub const UPSTREAM_PATIENCE: Duration = Duration::from_secs(10);
/// How many of a store's latest certificates are searched for the seat's vote. Any set of witnesses has a signer of each.
const SEARCHED_CERTIFICATES: usize = 256;
const REMEDY: &str = "Let the node catch up. If it does not, put in the store of a node that is further on, as step 6 of \
                      \"A stall\" in docs/operate/runbook.md says";
const OLD_RECORD: &str = "which the signing record lacks, so the signer's disk is old. Never vouch for it: see \
                          \"Waiting for witnesses\" in docs/operate/runbook.md";

/// A place in the order of all votes.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    pub epoch: u32,
    /// As S5 numbers it.
    pub target: u64,
}

/// Whom the upstreams are asked about.
pub struct Asker<'a> {
    pub config: &'a Config,
    /// In the store's epoch.
    pub chain: &'a Chain,
    pub seat: Option<ValidatorId>,
    pub word: Assurance,
}

/// What one node's files and upstreams show.
#[derive(Debug, Default, Clone, BorshSerialize, BorshDeserialize)]
pub struct Findings {
    /// Where its store ends, and up to where it has reported final blocks.
    height: Height,
    reported: Height,
    /// Of its highest certificate.
    certified: Reach,
    /// The seat's last vote in its store. Only a signer's node looks, since only there is the record on another disk.
    vote: Option<Reach>,
    upstreams: Vec<Compared>,
}

impl Findings {
    /// Adds this key's last vote in the store's latest certificates, or else in the one that closed the epoch before.
    pub(crate) fn with_stored_vote(self, store: &Store, chain: &Chain, key: &bls::PublicKey) -> Result<Self> {
        let vote_in = |chain: &Chain, certificate: &Certificate| {
            let has_signed = certificate.signers.contains(chain.members().number_of(key)?);
            has_signed.then(|| Reach { epoch: chain.epoch().number, target: certificate.vote.span().target })
        };
        let epoch = chain.epoch().number;
        let latest = store.in_epoch(epoch).certificates_before(u64::MAX, SEARCHED_CERTIFICATES)?;
        let vote = latest.iter().find_map(|it| vote_in(chain, it)).or_else(|| {
            let closed = epoch.checked_sub(1)?;
            vote_in(&chain.in_epoch(closed)?, &store.handover(closed)?.finality.certificate)
        });
        Ok(Self { vote, ..self })
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Compared {
    url: String,
    /// `None` if it gave no answer in time.
    progress: Option<Progress>,
}

/// How far an upstream has got.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Progress {
    height: Height,
    /// The epoch and round of the last block that it has seen finalized in the node's epoch, if the seat voted for that.
    vote: Option<(u32, Round)>,
}

/// What is needed of `/v1/blocks/{height}/summary`.
#[derive(Deserialize)]
struct BlockSummary {
    header: Header,
    finalized_by: Option<Signers>,
}

impl Asker<'_> {
    pub async fn gather(&self, store: &Store, patience: Duration) -> Result<Findings> {
        let mut upstreams = self.compare(patience).await?;
        // The store is read last, so it has all that this validator signed before those answers.
        let (reported, target) = (store.confirmed_height(), store.certified_marks()?.target);
        let (height, epoch) = (store.anchored()?.map_or(Height(0), |it| it.height), store.epoch());
        if epoch != self.chain.epoch().number {
            upstreams.iter_mut().flat_map(|it| &mut it.progress).for_each(|it| it.vote = None);
        }
        Ok(Findings { height, reported, certified: Reach { epoch, target }, vote: None, upstreams })
    }

    pub async fn compare(&self, patience: Duration) -> Result<Vec<Compared>> {
        let upstreams = self.config.follower.iter().flat_map(|it| &it.upstreams);
        let upstreams = upstreams.map(|url| Endpoint::new(url)).collect::<Result<Vec<_>, _>>()?;
        let ask = async |upstream: &Endpoint| {
            let progress = tokio::time::timeout(patience, self.ask(upstream)).await.ok().flatten();
            Compared { url: upstream.url(), progress }
        };
        Ok(join_all(upstreams.iter().map(ask)).await)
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
        let vote = finalized.filter(|(_, signers)| self.seat.is_some_and(|seat| signers.contains(seat)));
        Some(Progress { height: status.known_height, vote: vote.map(|(round, _)| (epoch, round)) })
    }
}

/// All that is known of a seat for which an operator gives a word.
#[derive(Default)]
pub struct Override {
    /// Those that have answered. A signer's have names, and a node that holds its key has none.
    pub nodes: Vec<(Option<String>, Findings)>,
    /// The names of a signer's other nodes.
    pub silent: Vec<String>,
    /// A signer's own.
    pub upstreams: Vec<Compared>,
    /// How far a signer's record goes. Its disk is no node's, so their stores say nothing of it.
    pub record: Option<Reach>,
}

impl Override {
    /// For a node that holds its key.
    pub fn at(findings: Findings) -> Self {
        Self { nodes: vec![(None, findings)], ..Self::default() }
    }

    /// Fails if the word is known to be wrong. `Sure` says that the disk has all that the key has signed, and any other
    /// word lets it sign on from where it is.
    ///
    /// Returns the nodes and upstreams that gave no answer. They may be validators that are down, but also the only holders
    /// of final blocks. So the operator must name each in `without`, unless that is `None`.
    pub fn check(&self, word: Assurance, without: Option<&[String]>) -> Result<Vec<String>> {
        self.nodes
            .iter()
            .try_for_each(|(name, findings)| self.check_store(word, name.as_deref(), findings))?;
        self.check_votes()?;
        if word == Assurance::Sure {
            self.check_stored_votes()?;
        }
        let silent_upstreams = self.all_upstreams().filter(|it| it.progress.is_none()).map(|it| &it.url);
        let mut unheard = Vec::from_iter(self.silent.iter().chain(silent_upstreams).cloned());
        unheard.sort();
        unheard.dedup();
        let unnamed = unheard.iter().filter(|it| without.is_some_and(|named| !named.contains(it)));
        if let [first, others @ ..] = &Vec::from_iter(unnamed.map(String::as_str))[..] {
            let what = if self.silent.iter().any(|it| it == first) { "node" } else { "upstream" };
            let others = String::from_iter(others.iter().map(|it| format!(" (the same goes for {it})")));
            bail!(
                "the {what} {first} does not answer for this chain, and may have final blocks that this seat lacks, so \
                 going on could fork the chain. Start it and try again. Only if it is gone or has no later blocks, add \
                 --without {first}{others}"
            );
        }
        Ok(unheard)
    }

    fn all_upstreams(&self) -> impl Iterator<Item = &Compared> {
        self.nodes.iter().flat_map(|(_, it)| &it.upstreams).chain(&self.upstreams)
    }

    fn answers(&self) -> impl Iterator<Item = (&str, Progress)> {
        self.all_upstreams().filter_map(|it| Some((it.url.as_str(), it.progress?)))
    }

    /// Any node may become the active one, so a risk needs each to be as far as anyone.
    fn check_store(&self, word: Assurance, name: Option<&str>, findings: &Findings) -> Result<()> {
        let Findings { height: own, reported, .. } = *findings;
        let (node, store) = name.map_or(("this node".into(), "this store".into()), |it| {
            (format!("the node {it}"), format!("the store of the node {it}"))
        });
        ensure!(
            reported <= own,
            "{node} has reported final blocks up to height {reported}, and its store now ends at {own}, so going \
             on could fork the chain. {REMEDY}"
        );
        let upstreams = self.answers().map(|(url, it)| (it.height, "upstream", url));
        let nodes = self.nodes.iter().filter_map(|(name, it)| Some((it.height, "node", name.as_deref()?)));
        match upstreams.chain(nodes).max() {
            Some((height, what, other)) if word != Assurance::Sure && height > own => bail!(
                "the {what} {other} has final blocks up to height {height}, and {store} only up to {own}, so going on \
                 could fork the chain. {REMEDY}"
            ),
            _ => Ok(()),
        }
    }

    /// An intact seat may be behind, but one of its stores has the justify certificate of each block that it voted to
    /// finalize (S7). Any set of witnesses has one of a block's signers, so no such set is vouched for on old disks.
    fn check_votes(&self) -> Result<()> {
        let stored = self.nodes.iter().map(|(_, it)| it.certified).max().unwrap_or_default();
        for (url, (epoch, round)) in self.answers().filter_map(|(url, it)| Some((url, it.vote?))) {
            let vote = Reach { epoch, target: round.number() };
            ensure!(
                self.record.is_none_or(|record| vote <= record),
                "the upstream {url} has this validator's vote in round {round}, {OLD_RECORD}"
            );
            ensure!(
                vote <= stored,
                "the upstream {url} has this validator's vote in round {round}, which its store lacks, so the disk is \
                 old and going on could fork the chain. {REMEDY}"
            );
        }
        Ok(())
    }

    /// A standby is seldom anybody's upstream, and its disk may be the only one of the seat's that is not old.
    fn check_stored_votes(&self) -> Result<()> {
        for (name, vote) in self.nodes.iter().filter_map(|(name, it)| name.as_ref().zip(it.vote)) {
            ensure!(
                self.record.is_none_or(|record| vote <= record),
                "the node {name} has a vote of this validator in epoch {}, {OLD_RECORD}",
                vote.epoch
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPSTREAM: &str = "http://follower";

    /// A store that ends with this round, beside an upstream that has the seat's vote in that one.
    fn node(name: &str, own: u32, upstream: Option<u32>) -> (Option<String>, Findings) {
        let progress = upstream.map(|it| Progress { height: Height(it), vote: Some((1, Round(it))) });
        let (height, upstreams) = (Height(own), vec![Compared { url: UPSTREAM.into(), progress }]);
        (
            Some(name.into()),
            Findings { height, reported: height, certified: reach(own), vote: None, upstreams },
        )
    }

    fn reach(round: u32) -> Reach {
        Reach { epoch: 1, target: Round(round).number() }
    }

    fn refusal(seat: &Override, word: Assurance, without: &[&str]) -> String {
        let without = Vec::from_iter(without.iter().map(|it| it.to_string()));
        seat.check(word, Some(&without)).err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[test]
    fn b2040_every_word_needs_each_silent_node_and_upstream_to_be_named() {
        for word in [Assurance::Sure, Assurance::Risked] {
            let (nodes, silent) = (vec![node("a", 9, None)], vec!["b".into()]);
            let seat = Override { nodes, silent, ..Override::default() };
            assert!(refusal(&seat, word, &[UPSTREAM]).ends_with("--without b"));
            assert!(refusal(&seat, word, &["b"]).ends_with("--without http://follower"));
            assert_eq!(refusal(&seat, word, &["b", UPSTREAM]), "");
        }
    }

    #[test]
    fn b2048_a_standby_that_lags_bars_a_risk_and_only_an_old_record_or_old_stores_bar_a_true_word() {
        let seat = |record, nodes| Override { nodes, record: Some(reach(record)), ..Override::default() };
        let lagging = || vec![node("a", 9, Some(9)), node("b", 5, Some(9))];
        assert_eq!(refusal(&seat(9, lagging()), Assurance::Sure, &[]), "");
        assert!(refusal(&seat(8, lagging()), Assurance::Sure, &[]).contains("the signing record lacks"));
        let old = vec![node("a", 8, Some(9)), node("b", 5, Some(9))];
        assert!(refusal(&seat(9, old), Assurance::Sure, &[]).contains("its store lacks"));
        let apart = seat(9, vec![node("a", 9, Some(5)), node("b", 5, Some(5))]);
        assert!(refusal(&apart, Assurance::Risked, &[]).contains("the store of the node b only up to 5"));
    }

    #[test]
    fn b2270_a_vote_in_any_nodes_store_that_the_record_lacks_bars_the_plain_word() {
        let seat = |record| {
            let mut nodes = vec![node("a", 5, None), node("b", 9, None)];
            nodes.iter_mut().for_each(|(_, it)| it.vote = Some(it.certified));
            Override { nodes, record: Some(record), ..Override::default() }
        };
        for (old, why) in
            [(reach(8), "the node b has a vote"), (Reach { epoch: 0, ..reach(99) }, "the node a has a vote")]
        {
            assert!(refusal(&seat(old), Assurance::Sure, &[UPSTREAM]).starts_with(why));
        }
        for whole in [reach(9), Reach { epoch: 2, target: 0 }] {
            assert_eq!(refusal(&seat(whole), Assurance::Sure, &[UPSTREAM]), "");
        }
    }
}
