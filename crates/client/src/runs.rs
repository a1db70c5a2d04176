//! Fetching the descendants that a node has left out of a proof.
//!
//! They come in pages, backwards from the header that the certificate names, so nothing is kept that is not final. A
//! run serves every block in it, and what has come outlives the call, so that a slow link still gets there. Each node
//! has a place for one run: a liar can neither fill the memory nor push out what an honest node has sent.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tessel_protocol::{Chain, Checkpoint, Descendants, FinalityProof, Hash, Header, Height, ProofError};

use crate::{Endpoint, Error, HeaderPage};

/// Seven hours of a busy chain, which take about 80 MB among 1,200 validators. No proof shows that there is no
/// nearer certificate, so without a limit a node could make a client fetch the whole chain.
pub(crate) const MOST_DESCENDANTS: u32 = 1 << 17;
/// A node that says "too fast" is waited for, this often for each page.
const TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_secs(1);

type Shared = Arc<tokio::sync::Mutex<Run>>;

#[derive(Default)]
pub(crate) struct Runs {
    /// By the node's URL, with the checkpoint at which each ends.
    latest: Mutex<BTreeMap<Hash, (Checkpoint, Shared)>>,
}

#[derive(Default)]
struct Run {
    joined: Descendants,
    /// Those before `joined`. Joining copies them all, so it waits until a proof is complete.
    earlier: VecDeque<Header>,
}

impl Runs {
    /// Puts the descendants back into an abridged proof, which is then still to be verified.
    pub async fn complete(
        &self,
        node: &Endpoint,
        chain: &Chain,
        proof: &mut FinalityProof,
        most: u32,
    ) -> Result<(), Error> {
        if !proof.is_abridged() {
            return Ok(());
        }
        let (end, after) = (proof.certificate.vote.target(), proof.header.height);
        let run = self.run_to(node, chain, proof)?;
        // Those who wait for it want the same pages.
        let mut run = run.lock().await;
        while run.first().is_none_or(|first| first.height - 1 > after) {
            let page = fetch(node, run.first().map_or(end, |first| first.parent), after).await?;
            run.prepend(chain, end, after, page, most)?;
        }
        proof.descendants = run.after(after);
        Ok(())
    }

    fn run_to(&self, node: &Endpoint, chain: &Chain, proof: &FinalityProof) -> Result<Shared, ProofError> {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        let end = proof.certificate.vote.target();
        if let Some((_, run)) = latest.get(&node.id()).filter(|(known, _)| *known == end) {
            return Ok(Arc::clone(run));
        }
        if !proof.certificate.vote.is_finalize() {
            return Err(ProofError::NotFinalized);
        }
        proof.certificate.clone().verify(chain)?;
        // Another node's is copied and not shared, or that node could hold this one up.
        let others = latest.values().filter(|(known, _)| *known == end);
        let joined = others.filter_map(|(_, run)| Some(run.try_lock().ok()?.joined.clone()));
        let run = Run { joined: joined.max_by_key(|it| it.len()).unwrap_or_default(), ..Run::default() };
        let run = Arc::new(tokio::sync::Mutex::new(run));
        latest.insert(node.id(), (end, Arc::clone(&run)));
        Ok(run)
    }
}

impl Run {
    fn first(&self) -> Option<&Header> {
        self.earlier.front().or(self.joined.first())
    }

    fn len(&self) -> usize {
        self.earlier.len() + self.joined.len()
    }

    fn prepend(
        &mut self,
        chain: &Chain,
        end: Checkpoint,
        after: Height,
        page: Vec<Header>,
        most: u32,
    ) -> Result<(), Error> {
        let wanted = page.last().map_or(0, |last| last.height.0.saturating_sub(after.0));
        // A short page would buy the node more time.
        if page.is_empty() || page.len() != wanted.min(HeaderPage::HEADERS) as usize {
            return Err(Error::nonsense("it is not the page of headers that was asked for"));
        }
        let all = wanted.saturating_add(self.len() as u32);
        if all > most {
            return Err(Error::TooManyDescendants(all));
        }
        for header in page.into_iter().rev() {
            match self.first() {
                Some(child) if child.extends(chain, Some(&header)) => {}
                None if header.checkpoint() == end => {}
                _ => return Err(ProofError::BrokenChain.into()),
            }
            self.earlier.push_front(header);
        }
        Ok(())
    }

    fn after(&mut self, height: Height) -> Descendants {
        if !self.earlier.is_empty() {
            let earlier = std::mem::take(&mut self.earlier);
            self.joined = Vec::from_iter(earlier.into_iter().chain(self.joined.iter().cloned())).into();
        }
        self.joined
            .ending(self.joined.last().map_or(0, |last| last.height.0.saturating_sub(height.0)) as usize)
    }
}

async fn fetch(node: &Endpoint, last: Checkpoint, after: Height) -> Result<Vec<Header>, Error> {
    let (path, mut tries) = (format!("/v1/headers/{}?after={after}", last.round), 1..TRIES);
    loop {
        match node.get::<HeaderPage>(&path).await {
            Err(Error::Node(problem)) if problem.code == "rate_limited" && tries.next().is_some() => {
                tokio::time::sleep(PAUSE).await;
            }
            page => return Ok(page?.headers),
        }
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;

    use super::*;

    #[test]
    fn nothing_is_kept_of_a_page_that_is_short_or_does_not_lead_to_the_certificate() {
        let chain = fixture::credulous_chain(4);
        let (ours, theirs) = (fixture::branch(&chain, 1..=300), fixture::branch(&chain, 2..=301));
        let (mut run, end) = (Run::default(), ours[299].checkpoint());
        let mut offer =
            |page: &[Header]| (run.prepend(&chain, end, Height(1), page.to_vec(), 299).is_ok(), run.len());
        assert_eq!([&[], &ours[299..], &theirs[44..]].map(&mut offer), [(false, 0); 3]);
        assert_eq!(
            [&ours[44..], &ours[44..], &theirs[1..44]].map(&mut offer),
            [(true, 256), (false, 256), (false, 256)]
        );
        assert_eq!(offer(&ours[1..44]), (true, 299));
    }
}
