//! The blocks, the disk and the signer, as far as the rules can see them.

use std::collections::BTreeMap;

use tessel_consensus::{Head, Justified, Proposed, View};
use tessel_protocol::fixture::checkpoint;
use tessel_protocol::{Beat, Checkpoint, Marks, Round, Vote};

/// The round of the block that is final at the start.
pub const FIRST: Round = Round(10);

pub struct Node {
    pub marks: Option<Marks>,
    pub has_mirror: bool,
    pub is_sure: bool,
    pub is_remote: bool,
    pub takes_risk: bool,
    pub is_late_founder: bool,
    pub was_image: bool,
    pub may_have_successors: bool,
    pub voted: Vec<Vote>,
    pub kept: Round,
    /// The justified blocks that are here.
    pub blocks: BTreeMap<Round, Head>,
    pub finalized: Round,
    pub proposed: BTreeMap<Round, Proposed>,
    pub waiting_bytes: usize,
    pub is_executing: bool,
    pub is_slow: bool,
    pub is_owed: bool,
    /// While this is set, nothing more is synced.
    pub is_disk_slow: bool,
    synced_round: Round,
}

impl Node {
    /// It has finalized this block, and knows of no later one.
    pub fn on(checkpoint: Checkpoint, beat: Beat) -> Self {
        let head = Head { checkpoint, beat, bytes: 0, is_kept: true };
        Self {
            marks: Some(Marks::default().after(&Vote::Finalize { target: checkpoint })),
            has_mirror: true,
            is_sure: true,
            is_remote: false,
            takes_risk: false,
            is_late_founder: false,
            was_image: false,
            may_have_successors: false,
            voted: Vec::new(),
            kept: Round(0),
            blocks: BTreeMap::from([(checkpoint.round, head)]),
            finalized: checkpoint.round,
            proposed: BTreeMap::new(),
            waiting_bytes: 0,
            is_executing: false,
            is_slow: false,
            is_owed: false,
            is_disk_slow: false,
            synced_round: checkpoint.round + 1,
        }
    }

    pub fn head(&self) -> Head {
        *self.blocks.values().next_back().unwrap()
    }

    /// Takes a justified block. Unless it was seen proposed, it is empty and has the beat `before` the present one.
    pub fn hold(&mut self, round: Round, before: Beat) {
        let (beat, bytes) = self.proposed.get(&round).map_or((before, 0), |block| (block.beat, block.bytes));
        let block = Head { checkpoint: checkpoint(round.0, 0), beat, bytes, is_kept: false };
        self.blocks.entry(round).or_insert(block);
    }

    pub fn view(&mut self, round: Round) -> View {
        if !self.is_disk_slow {
            self.synced_round = round;
            self.blocks.values_mut().for_each(|block| block.is_kept = true);
        }
        let justified = self.blocks.range(self.finalized + 1..);
        let is_kept = |round| self.blocks.get(&round).is_some_and(|block| block.is_kept);
        let proposed = self.proposed.get(&round);
        View {
            marks: self.marks,
            synced_round: self.synced_round,
            head: self.head(),
            justified: justified
                .map(|(_, it)| Justified { checkpoint: it.checkpoint, is_kept: it.is_kept })
                .collect(),
            proposed: proposed
                .map(|&it| Proposed { is_valid: it.is_valid && is_kept(it.parent.round), ..it }),
            mirrored: self.marks.filter(|_| self.has_mirror),
            is_sure: self.is_sure && self.marks.is_some(),
            is_remote: self.is_remote,
            takes_risk: self.takes_risk,
            is_late_founder: self.is_late_founder,
            was_image: self.was_image,
            may_have_successors: self.may_have_successors,
            voted: self.voted.clone(),
            skipped: Round(0),
            kept: self.kept,
            waiting_bytes: self.waiting_bytes,
            is_executing: self.is_executing,
            is_slow: self.is_slow,
            offices: None,
            is_owed: self.is_owed,
        }
    }

    /// The rules must never ask for what the signer would refuse.
    pub fn sign(&mut self, vote: Vote) {
        let marks = self.marks.as_mut().expect("it votes without a record");
        assert!(marks.permit(&vote), "S5 forbids {vote:?}");
        assert!(self.blocks[&vote.source().round].is_kept, "S7 forbids {vote:?}");
        assert!(vote.target().round <= self.synced_round, "S8 forbids {vote:?}");
        *marks = marks.after(&vote);
        self.voted.retain(|last| last.is_finalize() != vote.is_finalize());
        self.voted.push(vote);
    }
}
