//! What a client of the feed makes of each block that it is shown. There is no IO here, so a
//! simulator drives the same code as a [`Feed`](crate::Feed).
//!
//! Two final blocks of one height are a fork, but their own certificates need not conflict. A branch
//! that has passed the other's [`Finalization`] has one link that ends there or jumps over it, and that
//! link convicts. So the reader keeps both finalizations, and bisects a node's chain for the link at
//! each in turn, since it cannot tell which branch the node is on. Only a quorum can start a search.

use std::ops::RangeInclusive;

use tessel_protocol::{Chain, Cursor, Evidence, FeedBlock, Finalization, Header, Height, ProofError};
use tessel_protocol::{CheckedHeaders, FinalityProof};

/// How many descendants [`FeedReader::prepare`] checks at a time.
const STEP_HEADERS: usize = 64;

/// What to do after an answer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// The block follows the cursor, which has moved past it. Credit it.
    Next,
    /// Ask the same node for what is [`FeedReader::wanted`] now.
    Ask,
    /// There is a fork, and this node cannot show who caused it. Ask another.
    AskAnother,
    /// Hand this to every node, and stop.
    Forked(Evidence),
}

pub struct FeedReader {
    cursor: Cursor,
    /// Once there is a search, no block is ever credited again.
    search: Option<Search>,
    checked: CheckedHeaders,
    /// The proof that reaches furthest. The cursor holds only the end of its own, which may be nearer.
    furthest: Option<Reach>,
    /// The ends in the first cursor, which are all that is left of their proofs, and which later blocks may not reach.
    inherited: Vec<Finalization>,
}

/// A verified block's proof, with the two certificates at its end.
struct Reach {
    finality: FinalityProof,
    end: Finalization,
}

struct Search {
    /// The cursor's finalization, and the other branch's.
    sides: [Finalization; 2],
    /// The side whose link is sought at the node that is being asked, and the heights at which it can be.
    side: usize,
    heights: RangeInclusive<u32>,
    wanted: Height,
    /// The cursor's height, near which both links are.
    first: Height,
}

impl FeedReader {
    pub fn new(cursor: Cursor) -> Self {
        let inherited = cursor.ahead.iter().chain(&cursor.finalized_by).cloned().collect();
        Self { cursor, search: None, checked: CheckedHeaders::default(), furthest: None, inherited }
    }

    /// One that only searches for the link between these sides, beginning at this height.
    pub(crate) fn searching(cursor: &Cursor, sides: [Finalization; 2], near: Height) -> Self {
        Self { search: Some(Search::new(sides, near)), ..Self::new(cursor.clone()) }
    }

    /// The last block credited.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// Whether this reader has seen that the chain forked.
    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    /// A finalization of each branch, once it has.
    pub(crate) fn sides(&self) -> Option<&[Finalization; 2]> {
        self.search.as_ref().map(|search| &search.sides)
    }

    /// The height of the block to ask a node for.
    pub fn wanted(&self) -> Height {
        self.search.as_ref().map_or(self.cursor.height + 1, |search| search.wanted)
    }

    /// Call this before turning to another node, which may be on the other branch.
    pub fn change_node(&mut self) {
        self.search.iter_mut().for_each(|search| search.seek(0));
    }

    /// Does a little of the work that [`Self::offer`] would do for a long proof, and says whether more is left.
    pub fn prepare(&mut self, chain: &Chain, proof: &FinalityProof) -> Result<bool, ProofError> {
        if proof.header.height != self.wanted() {
            return Err(ProofError::BrokenChain);
        }
        Ok(proof.descendants.len() > STEP_HEADERS && self.checked.advance(chain, proof, STEP_HEADERS)?)
    }

    /// A node has answered with the block that was wanted, or said that it has none that high. An error
    /// is the node's fault, and changes nothing. `chain` is in the block's epoch.
    pub fn offer(&mut self, chain: &Chain, block: Option<&FeedBlock>) -> Result<Verdict, ProofError> {
        let Some(block) = block else {
            return Ok(self.search.as_mut().map_or(Verdict::Ask, |search| search.go_on(None)));
        };
        let header = &block.finality.header;
        if header.height != self.wanted() {
            return Err(ProofError::BrokenChain);
        }
        let before = Cursor::before(chain, header);
        let after = block.verify_with(chain, &before, &mut self.checked)?;
        // Even a block that follows can leave the branch through which the cursor became final.
        let sides = self.search.as_ref().map_or(self.cursor.finalized_by.as_slice(), |search| &search.sides);
        let held: Vec<_> = sides.iter().chain(&self.inherited).flat_map(Finalization::certificates).collect();
        // The links that lead to a checkpoint conflict with neither of its own certificates.
        let is_same_end = matches!(sides, [ours] if ours.justify.vote == block.justification.vote && ours.target() == ours.justify.vote.target());
        let evidence = if is_same_end { None } else { Evidence::between(&held, block.certificates(), chain) };
        if let Some(search) = &mut self.search {
            return Ok(evidence.map_or_else(|| search.go_on(Some(header)), Verdict::Forked));
        }
        let reach = Reach { finality: block.finality.clone(), end: block.finalization() };
        let evidence = evidence.or_else(|| self.furthest.as_ref()?.fork_with(&reach, chain));
        let follows = header.parent == self.cursor.checkpoint && before.epoch == self.cursor.epoch;
        if evidence.is_none() && follows && after.epoch != before.epoch {
            // Nothing that the next epoch signs can conflict with this one's certificates.
            *self = Self::new(after);
            return Ok(Verdict::Next);
        }
        if evidence.is_none() && follows {
            self.cursor = after;
            self.cursor.ahead = self.ends_after(&reach.end);
            self.furthest = self.furthest.take().into_iter().chain([reach]).max_by_key(Reach::height);
            return Ok(Verdict::Next);
        }
        // A cursor that holds no certificate may just be wrong, and there is nothing to compare.
        let ours = self.cursor.finalized_by.clone().ok_or(ProofError::BrokenChain)?;
        self.search = Some(Search::new([ours, block.finalization()], self.cursor.height));
        Ok(evidence.map_or(Verdict::Ask, Verdict::Forked))
    }

    /// The ends that a reader which starts anew must still hold. The furthest stands for all that this one has checked,
    /// since they are on its branch, so a node cannot make a cursor grow by more than two for each start: the old cursor's
    /// own end, and the furthest.
    fn ends_after(&self, end: &Finalization) -> Vec<Finalization> {
        let ends = self.inherited.iter().chain(self.furthest.as_ref().map(|furthest| &furthest.end));
        ends.filter(|other| other.target().round > end.target().round).cloned().collect()
    }
}

impl Reach {
    fn height(&self) -> Height {
        self.finality.last().height
    }

    /// If two proofs run through different headers, the one that ends in the later round has a link that ends at the
    /// other's end, or jumps over it.
    fn fork_with(&self, other: &Self, chain: &Chain) -> Option<Evidence> {
        let (near, far) = if self.height() <= other.height() { (self, other) } else { (other, self) };
        if far.finality.at(near.height())?.header == *near.finality.last() {
            return None;
        }
        [(near, far), (far, near)].into_iter().find_map(|(ours, theirs)| {
            let links = theirs.finality.certificates().chain([&theirs.end.justify]);
            Evidence::between(&ours.end.certificates(), links, chain)
        })
    }
}

impl Search {
    fn new(sides: [Finalization; 2], first: Height) -> Self {
        Self { sides, side: 0, heights: 1..=u32::MAX, wanted: first, first }
    }

    fn seek(&mut self, side: usize) {
        (self.side, self.heights, self.wanted) = (side, 1..=u32::MAX, self.first);
    }

    fn go_on(&mut self, header: Option<&Header>) -> Verdict {
        match self.narrowed(header).filter(|heights| !heights.is_empty()) {
            Some(heights) => {
                (self.wanted, self.heights) = (Height(heights.start().midpoint(*heights.end())), heights)
            }
            None if self.side == 0 => self.seek(1),
            None => return Verdict::AskAnother,
        }
        Verdict::Ask
    }

    /// Each block is later than its parent, so the link is no more blocks away than it is steps in time.
    fn narrowed(&self, header: Option<&Header>) -> Option<RangeInclusive<u32>> {
        let (low, high) = self.heights.clone().into_inner();
        let (height, sought) = (self.wanted.0, self.sides[self.side].target().round.0);
        let below = height.checked_sub(1)?;
        match header.map(|header| (header.parent.round.0, header.checkpoint().round.0)) {
            None => Some(low..=below),
            Some((source, _)) if sought <= source => {
                Some(low.max(below.saturating_sub(source - sought))..=below)
            }
            Some((_, target)) if target < sought => {
                Some(height.checked_add(1)?..=high.min(height.saturating_add(sought - target)))
            }
            // This is the link, and it convicts nobody. So the node is on that side itself.
            Some(_) => None,
        }
    }
}
