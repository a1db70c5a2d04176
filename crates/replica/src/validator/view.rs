//! The chain as the rules see it.

use tessel_consensus::{Head, Justified, Proposed, View};
use tessel_protocol::{Header, Incumbents, Office};
use tessel_signer::{Assurance, Loss, Signatory};

use crate::chain::{Block, Blocks, Class, NEWEST_BLOCKS, Place};

pub(super) fn of(blocks: &Blocks, signer: &Signatory, incumbents: &Incumbents, waiting_bytes: usize) -> View {
    let (checkpoint, header) = (blocks.head(), blocks.header(blocks.head()));
    let head = Head {
        checkpoint,
        beat: signer.chain().beat_of(header),
        bytes: header.map_or(0, |header| header.body.size()),
        is_kept: blocks.is_kept(checkpoint),
    };
    let valid = blocks
        .of(Class::Executed)
        .rev()
        .take_while(|it| it.place == Place::Justified && it.executed().is_some());
    let describe = |&Block { checkpoint, .. }| Justified { checkpoint, is_kept: blocks.is_kept(checkpoint) };
    // Older justified blocks get no finalize vote, which would cost a sync each. They are final with the newer ones.
    let mut justified: Vec<_> = valid.take(NEWEST_BLOCKS).map(describe).collect();
    justified.reverse();
    let (chain, candidate) = (signer.chain(), blocks.of_round(blocks.round()).find(|block| block.proposed));
    let names_its_term = |header: &Header| {
        !chain.has_incumbents() || Office::of(chain, blocks.header(header.parent)).admits(incumbents, header)
    };
    let offices = chain.has_incumbents().then(|| {
        let highest =
            blocks.certificates().best().justified.as_ref().and_then(|it| blocks.header(it.vote.target()));
        (Office::of(chain, highest.or(header)), candidate.map(|block| Office::of(chain, Some(&block.header))))
    });
    let proposed = candidate.map(|block| Proposed {
        checkpoint: block.checkpoint,
        parent: block.header.parent,
        beat: block.header.beat,
        bytes: block.header.body.size(),
        is_valid: block.executed().is_some()
            && blocks.is_kept(block.header.parent)
            && names_its_term(&block.header),
    });
    // While the disk holds execution up, the head may be about to rise just the same.
    // Hours of blocks below the head may be executed again, only to be reported, or to get to a branch that S5 has left behind.
    let lock = header.map(|head| head.parent.round);
    let may_rise = blocks.of(Class::Backlog).next_back().is_some_and(|it| it.checkpoint > checkpoint);
    let is_awaited = |block: &Block| {
        block.checkpoint > checkpoint
            || (block.place < Place::Final && (may_rise || Some(block.header.round) >= lock))
    };
    let is_executing = !blocks.may_execute() || blocks.of(Class::Executing).any(is_awaited);
    View {
        marks: signer.marks(),
        mirrored: signer.mirrored(),
        is_sure: signer.marks().is_some() && signer.assurance() == Assurance::Sure,
        is_remote: signer.is_remote(),
        takes_risk: signer.assurance() == Assurance::Risked,
        is_late_founder: signer.loss() == Some(Loss::FoundedLate),
        was_image: signer.loss() == Some(Loss::Behind) || signer.record_lacks_a_witness(),
        may_have_successors: false,
        voted: signer.last_votes(),
        skipped: signer.skipped(),
        kept: signer.kept(),
        synced_round: blocks.certificates().synced_round(),
        head,
        justified,
        proposed,
        waiting_bytes,
        is_executing,
        is_slow: false,
        offices,
        is_owed: false,
    }
}
