//! A cursor's height, checkpoint and epoch are signed by nobody. One that was edited, or is of another chain, differs from
//! the final blocks just as one of another branch does. So a fork that rests on it is only a doubt, until hashes tell.

use futures_util::future::{FutureExt, join_all, select_ok};
use tessel_protocol::{Height, Place, Role, SeenFork};
use tokio::time::timeout;

use crate::lookout::EVIDENCE_TIME;
use crate::notes::Note;
use crate::{Client, Error};

/// The notes of earlier runs whose forks are not spent, and are either certain or rest on the feed's `own` place. If
/// there are any notes, or any forks are `saved` in a cursor, each node first shows its handovers, for as long as they come.
pub(crate) async fn noted_forks(
    nodes: &[Client],
    saved: &[SeenFork],
    own: Option<Place>,
) -> Result<Vec<Note>, Error> {
    let (verifier, mut known) = (nodes[0].verifier(), None);
    let notes = loop {
        let notes = verifier.remembered()?;
        if notes.is_empty() && saved.is_empty() || known.replace(verifier.latest().epoch().number) == known {
            break notes;
        }
        join_all(nodes.iter().map(|node| timeout(EVIDENCE_TIME, node.follow()))).await;
    };
    let mut standing = Vec::new();
    for note in notes {
        match note.if_at {
            Some(place) if Some(place) == own => standing.push(note),
            _ if note.if_origin.is_some_and(|origin| !verifier.epochs().has(origin)) => {}
            Some(place) if settle(nodes, &note.fork, place).await != Some(true) => {}
            _ => standing.push(Note::new(note.fork, None)),
        }
    }
    Ok(standing)
}

/// Whether a place is true, if the nodes can tell. The note of the fork that rests on it then stands alone, or goes.
pub(crate) async fn settle(nodes: &[Client], fork: &SeenFork, place: Place) -> Option<bool> {
    let (verifier, verdict) = (nodes[0].verifier(), is_true(nodes, place).await?);
    if verdict {
        verifier.remember(fork, None);
    }
    verifier.forget(&Note::new(fork.clone(), Some(place)));
    Some(verdict)
}

/// Whether a block of this chain is at that place. `None` if no node shows the block, or the handovers to its epoch.
pub(crate) async fn is_true(nodes: &[Client], Place { height, checkpoint, epoch }: Place) -> Option<bool> {
    let (epochs, number) = (nodes[0].verifier().epochs(), epoch.map_or(0, |it| it.number));
    let home = epochs.chain_in(number).ok().filter(|_| epoch.is_none_or(|it| epochs.has(it)));
    if let Some(home) = home.as_ref().filter(|it| it.origin().hash == checkpoint.hash) {
        return Some((home.epoch().height, home.origin()) == (height, checkpoint));
    }
    // Only the genesis is there, and no node has a header to show for it.
    if height == Height(0) {
        return Some(false);
    }
    let begun = home.as_ref().map_or(Height(0), |it| it.epoch().height);
    let pages = nodes.iter().map(|node| node.endpoint().ancestors(checkpoint, begun).boxed());
    let (page, _) = timeout(EVIDENCE_TIME, select_ok(Vec::from_iter(pages))).await.ok()?.ok()?;
    let header = page.last()?;
    let next = header.epoch().saturating_add(matches!(header.role(), Role::Closing { .. }).into());
    if (header.height, next) == (height, number) { home.map(|_| true) } else { Some(false) }
}
