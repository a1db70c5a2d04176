//! What became of each transfer, and promise 3: no acknowledgment without finality, and no wrong
//! answer from an honest node.

use serde::Serialize;
use tessel_protocol::{Chain, Checkpoint};

use super::{Findings, History, Promise, Run, Signatures};
use crate::record::{Answer, Reason, Reply};
use crate::workload::{Kind, Row};

/// One transfer, however many rows sent it.
#[derive(Debug, Clone, Copy)]
pub struct Fate<'a> {
    /// The number of its first well-signed row, or failing that its first row.
    pub number: u32,
    pub row: Row,
    /// Whether all its well-signed rows are signed by that row's key.
    pub has_one_key: bool,
    /// The earliest receipt. One from a liar's private branch counts only if there is no other.
    pub receipt: Option<&'a Answer>,
    /// The latest of the weightiest refusals by honest nodes.
    pub refusal: Option<&'a Answer>,
    /// The latest acceptance by an honest node.
    pub pending: Option<&'a Answer>,
    /// Whether it could have been paid, and never was. Its wait is infinite.
    pub owed: bool,
    /// Whether a client that sent it left no record.
    pub unrecorded: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Finalized,
    Refused,
    Expired,
    Unanswered,
}

impl<'a> Fate<'a> {
    /// The outcome, and the answer that settled it.
    pub fn outcome(&self) -> (Outcome, Option<&'a Answer>) {
        match (self.receipt, self.refused()) {
            (Some(_), _) => (Outcome::Finalized, self.receipt),
            (None, Some(Reason::Expired)) => (Outcome::Expired, self.refusal),
            (None, Some(Reason::Passing | Reason::NoHistory)) if self.pending.is_some() => {
                (Outcome::Unanswered, None)
            }
            (None, Some(_)) => (Outcome::Refused, self.refusal),
            (None, None) => (Outcome::Unanswered, None),
        }
    }

    pub fn refused(&self) -> Option<Reason> {
        self.refusal.and_then(reason)
    }

    /// The block and the place in it that its receipt names.
    pub fn place(&self) -> Option<(Checkpoint, u32)> {
        match self.receipt?.reply {
            Reply::Receipt { block, index } => Some((block, index)),
            _ => None,
        }
    }

    /// Whether an honest node said that it is in no block, and never will be.
    pub(super) fn is_ruled_out(&self) -> bool {
        self.row.kind != Kind::Ok
            || matches!(
                self.refused(),
                Some(Reason::Invalid | Reason::NonceUsed | Reason::Expired | Reason::Repeat)
            )
    }
}

fn reason(answer: &Answer) -> Option<Reason> {
    match answer.reply {
        Reply::Refused(reason) => Some(reason),
        _ => None,
    }
}

/// A third that signed conflicting votes can finalize a branch that only they ever report, and give receipts for it.
fn may_be_private(run: &Run, signatures: &Signatures) -> impl Fn(&Answer) -> bool {
    let can_fork = run.sets.can_fork(|node| signatures.offenders().any(|it| it == node));
    move |answer| matches!(answer.reply, Reply::Receipt { block, .. } if can_fork(block.round) && !run.is_honest(answer.node))
}

/// The transfers, and what was said of each.
pub(super) struct Fates<'a> {
    pub list: Vec<Fate<'a>>,
    /// For each row, its kind, its transfer's place in the list, and its spending key.
    rows: Vec<(Kind, u32, Option<u32>)>,
}

impl<'a> Fates<'a> {
    pub fn gather(run: &Run<'_, 'a>, history: &History, signatures: &Signatures) -> Self {
        let mut numbered: Vec<(u32, Row)> = (0..).zip(run.scenario.rows(run.record.seed)).collect();
        numbered.sort_unstable_by_key(|(number, row)| (row.identity(), row.kind != Kind::Ok, *number));
        let mut transfers: Vec<_> =
            numbered.chunk_by(|(_, a), (_, b)| a.identity() == b.identity()).collect();
        transfers.sort_unstable_by_key(|rows| rows[0].0);
        let mut fates = Self { list: Vec::new(), rows: vec![(Kind::Ok, 0, None); numbered.len()] };
        for (place, rows) in (0..).zip(transfers) {
            for (number, row) in rows {
                fates.rows[*number as usize] = (row.kind, place, row.key);
            }
            let (number, row) = rows[0];
            let unrecorded =
                rows.iter().any(|(number, _)| run.record.unrecorded_rows.binary_search(number).is_ok());
            let (receipt, refusal, pending) = (None, None, None);
            let has_one_key = rows.iter().all(|(_, other)| other.kind != Kind::Ok || other.key == row.key);
            fates.list.push(Fate {
                number,
                row,
                has_one_key,
                receipt,
                refusal,
                pending,
                owed: false,
                unrecorded,
            });
        }
        let may_be_private = may_be_private(run, signatures);
        let is_aside = |answer: &Answer| matches!(answer.reply, Reply::Receipt { block, .. } if may_be_private(answer) && history.block(block).is_none());
        run.record.answers.iter().for_each(|answer| fates.note(run, answer, is_aside));
        fates
    }

    /// With that row's own key.
    pub fn of_well_signed(&self, row: u32) -> Option<Fate<'a>> {
        let &(kind, place, key) = self.rows.get(row as usize)?;
        let fate = self.list[place as usize];
        (kind == Kind::Ok).then_some(Fate { row: Row { key, ..fate.row }, ..fate })
    }

    fn note(&mut self, run: &Run, answer: &'a Answer, is_aside: impl Fn(&Answer) -> bool) {
        let Some(&(kind, place, _)) = self.rows.get(answer.row as usize) else { return };
        let fate = &mut self.list[place as usize];
        // What is said of a forgery is not said of the transfer that it imitates.
        if kind != Kind::Ok && fate.row.kind == Kind::Ok {
            return;
        }
        match answer.reply {
            Reply::Receipt { .. }
                if fate
                    .receipt
                    .is_none_or(|known| (is_aside(answer), answer.at) < (is_aside(known), known.at)) =>
            {
                fate.receipt = Some(answer);
            }
            _ if !run.is_honest(answer.node) => {}
            Reply::Pending if fate.pending.is_none_or(|known| known.at < answer.at) => {
                fate.pending = Some(answer)
            }
            Reply::Refused(why)
                if fate.refusal.is_none_or(|known| (reason(known), known.at) < (Some(why), answer.at)) =>
            {
                fate.refusal = Some(answer)
            }
            _ => {}
        }
    }

    pub fn check(
        &self,
        run: &Run,
        chain: &Chain,
        history: &History,
        signatures: &Signatures,
        findings: &mut Findings,
    ) {
        let expiry = chain.start_of(run.last_valid_slot(chain)) - run.slots_ms(1);
        let may_be_private = may_be_private(run, signatures);
        for answer in &run.record.answers {
            let forked = history.fork.is_some() || history.halted || may_be_private(answer);
            let Some(&(kind, place, _)) = self.rows.get(answer.row as usize) else { continue };
            let fate = &self.list[place as usize];
            let (promise, wrong) = (Promise::Acknowledgment, |what| {
                format!("validator {} {what} row {} at {}", answer.node, answer.row, run.when(answer.at))
            });
            let (promise, what) = match answer.reply {
                // A forgery of a transfer that was also sent well signed has that transfer's id.
                Reply::Receipt { .. } if fate.row.kind != Kind::Ok => {
                    (promise, "gave a receipt for the unsigned")
                }
                Reply::Receipt { block, .. }
                    if !signatures.could_be_final(run.sets.places_before(block.round), block, answer.at) =>
                {
                    (promise, "named a block that no quorum had finalized, in its receipt for")
                }
                Reply::Receipt { block, .. } if !forked && history.contradicts(block) => {
                    (promise, "named a block that is not on the final chain, in its receipt for")
                }
                Reply::Receipt { block, index }
                    if !forked && kind == Kind::Ok && fate.place() != Some((block, index)) =>
                {
                    (Promise::AppliedOnce, "named a second place in the chain for")
                }
                _ if !run.is_honest(answer.node) => continue,
                Reply::FalseReceipt => (promise, "gave a receipt that does not verify for"),
                Reply::Pending if fate.row.kind != Kind::Ok => (promise, "accepted the unsigned"),
                Reply::Refused(Reason::Expired) if answer.at < expiry => (promise, "gave up too early on"),
                Reply::Refused(Reason::Invalid | Reason::NonceUsed | Reason::Expired | Reason::Repeat)
                    if !forked && kind == Kind::Ok && fate.receipt.is_some() =>
                {
                    (promise, "said that the chain will never hold the finalized")
                }
                _ => continue,
            };
            findings.violate(promise, || wrong(what));
        }
    }
}
