//! Getting old headers and bodies that the replica's own peers do not give.
//!
//! The last copies may be at an archive, a follower or a node that has left. This node has [`questions`], and each answer
//! that it [reads](read) may lead to more. It keeps nothing in between and trusts no answer, so it does not matter
//! whether it calls the other node or is called.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tessel_protocol::{Header, Height};
use tessel_replica::{
    Era, Holding, Limits, MAX_PIECES, Message, OldBlock, OldHeaders, Piece, Question, Request, Salvage,
    Source, Tag,
};
use tessel_store::{Heights, StoreError};
use tokio::time::{sleep, timeout};

use crate::handle::Handle;

/// So many eras are asked about at once, drawn at random so that those which nobody has keep out no other.
const MOST_ERAS: usize = 16;
const MOST_RECORDS: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Well within the patience of a caller.
const LONGEST_WRITE: Duration = Duration::from_secs(5);

/// What an answer has led to.
#[derive(Default)]
pub(crate) struct Reading {
    block: Option<Arc<OldBlock>>,
    headers: Option<OldHeaders>,
    next: Vec<Question>,
}

pub(crate) fn questions(node: &Handle) -> Result<Vec<Question>, StoreError> {
    let (status, sought) = (node.status(), sought(node));
    let child = status.history.hole_end.map(|end| node.store().final_header(end)).transpose()?.flatten();
    let mut all = Vec::from_iter(sought.iter().flat_map(|run| eras(node, run.clone())));
    all.dedup();
    let drawn = all.into_iter().sample(&mut rand::rng(), MOST_ERAS);
    let holdings = drawn.into_iter().filter_map(|era| ask_holding(&sought, era));
    Ok(child.map(|child| ask_headers(node, &child)).into_iter().chain(holdings).collect())
}

/// It may block. What is false or not sought is passed over.
pub(crate) fn read(node: &Handle, answer: &Message) -> Result<Reading, StoreError> {
    let (Message::Pieces(pieces), store) = (answer.bare(), node.store()) else {
        return Ok(Reading::default());
    };
    let mut reading = Reading::default();
    match &pieces[..] {
        [Piece::Holding(holding)] => reading.next = take_up(node, holding)?,
        [Piece::Record(page)] if sought(node).contains(&page.height) => {
            let check =
                |header| OldBlock::check(&node.chain(), header, page.bytes.clone(), &node.tip().state);
            reading.block = store.final_header(page.height)?.map(Arc::new).and_then(check).map(Arc::new);
        }
        [.., Piece::Block(newest)] if store.final_header(newest.header.height)?.is_none() => {
            let blocks = pieces
                .iter()
                .filter_map(|it| if let Piece::Block(it) = it { Some(*it.clone()) } else { None });
            let check = |child| OldHeaders::check(&node.chain(), &child, &Vec::from_iter(blocks));
            reading.headers = store.final_header(newest.header.height + 1)?.and_then(check);
            if let Some(oldest) = reading.headers.as_ref().and_then(OldHeaders::oldest)
                && oldest.height > Height(1)
                && store.final_header(oldest.height - 1)?.is_none()
            {
                reading.next.push(ask_headers(node, oldest));
            }
        }
        _ => {}
    }
    Ok(reading)
}

impl Reading {
    pub fn has_brought_any(&self) -> bool {
        self.block.is_some() || self.headers.is_some()
    }

    /// Waits until what it brought is stored, and returns the next questions.
    pub async fn finish(self, node: &Handle) -> Vec<Question> {
        let store = async {
            // The core takes a block only while its next write has room.
            while let Some(block) = self.block.clone().filter(|it| sought(node).contains(&it.header.height)) {
                node.hand_in_old(Salvage::Block(block));
                sleep(POLL_INTERVAL).await;
            }
            let oldest = self.headers.as_ref().and_then(OldHeaders::oldest).map(|it| it.height);
            self.headers.into_iter().for_each(|headers| node.hand_in_old(Salvage::Headers(headers)));
            while oldest.is_some_and(|height| node.store().holes().contains(&height)) {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(LONGEST_WRITE, store).await.map_or(Vec::new(), |()| self.next)
    }
}

fn eras(node: &Handle, heights: Range<Height>) -> impl Iterator<Item = Range<Height>> {
    let limits = Limits { era_blocks: node.status().history.era_blocks.max(1), ..Limits::default() };
    Era::covering(&limits, heights).map(Era::heights)
}

fn sought(node: &Handle) -> Heights {
    let (status, held) = (node.status(), node.store().inventory().held);
    status.history.sought.iter().flat_map(|run| held.gaps(run)).collect()
}

/// Asks for the first few bodies that are offered, and for what follows them. An answer names only so many runs.
fn take_up(node: &Handle, holding: &Holding) -> Result<Vec<Question>, StoreError> {
    let (sought, offered) = (sought(node), holding.heights());
    let wanted = (&sought & &offered).into_iter().flat_map(|run| run.start.0..run.end.0).map(Height);
    let (wanted, mut next) = (Vec::from_iter(wanted.take(MOST_RECORDS + 1)), Vec::new());
    for &height in wanted.iter().take(MOST_RECORDS) {
        let source =
            node.store().final_header(height)?.map(|it| Source::Record { height, block: it.checkpoint() });
        next.extend(
            source
                .map(|source| Question { request: Request::Pieces { source, indices: vec![0] }, tag: None }),
        );
    }
    let rest = wanted.get(MOST_RECORDS).copied().or(offered.last().map(|last| last.end));
    let era = eras(node, holding.start..holding.start + 1).next();
    next.extend(rest.zip(era).and_then(|(start, era)| ask_holding(&sought, start..era.end)));
    Ok(next)
}

/// It names no more than it must, since the other node may have to ask around for those.
fn ask_holding(sought: &Heights, heights: Range<Height>) -> Option<Question> {
    let sought = sought & &Heights::from_iter(Some(heights).filter(|it| !it.is_empty()));
    Some(Question {
        request: Request::Holding { start: sought.first()?.start, end: sought.last()?.end },
        tag: None,
    })
}

fn ask_headers(node: &Handle, child: &Header) -> Question {
    let (last, source) = (child.parent.round, Source::Headers { with_bodies: false, is_sparse: true });
    let indices = ((last + 1 - MAX_PIECES as u32).0.max(1)..=last.0).collect();
    Question {
        request: Request::Pieces { source, indices },
        tag: Tag::of(node.chain().of_round(last).epoch().id()),
    }
}
