//! The compact form of transfers and receipts in bulk.
//!
//! It changes only what crosses the link. A client rebuilds each receipt whole, and verifies it as it does any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Serialize};
use tessel_protocol::{FinalityProof, Hash, SignedTransfer, Transfer, encode, merkle};
use utoipa::ToSchema;

use super::{Inclusion, MAX_BATCH_TRANSFERS, Outcome, TransferStatus, Update};
use crate::Error;

/// The parameter of a media type by which a request asks for this form, and an answer says that it has it.
pub const COMPACT_FORM: &str = "form=compact";
pub const COMPACT_JSON: &str = "application/json; form=compact";
pub const COMPACT_LINES: &str = "application/x-ndjson; form=compact";

/// A stream's line for a transfer, without its end: a string that holds its Borsh in base64.
pub fn compact_line(signed: &SignedTransfer) -> String {
    format!("\"{}\"", BASE64_STANDARD.encode(encode(signed)))
}

/// Reads what [`compact_line`] writes, and no other spelling.
pub fn read_compact_line(line: &[u8]) -> Option<SignedTransfer> {
    let bytes = BASE64_STANDARD.decode(line.strip_prefix(b"\"")?.strip_suffix(b"\"")?).ok()?;
    borsh::from_slice(&bytes).ok()
}

/// One proof for many transfers of a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bundle {
    pub finality: Box<FinalityProof>,
    pub lines: Vec<u64>,
    /// The position of each in the block.
    pub indexes: Vec<u32>,
    /// The hashes in their paths that are above none of them: from the leaves up, and on each level from the left.
    pub siblings: Vec<Hash>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub repeats: Vec<Repeat>,
}

/// The transfer that was paid, where that is another signing of the order that was sent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repeat {
    pub line: u64,
    pub transfer: Box<Transfer>,
}

impl Bundle {
    /// The paths must be true ones of that block.
    pub fn new(finality: Box<FinalityProof>, included: Vec<Inclusion>) -> Self {
        let mut level = BTreeMap::from_iter(included.iter().map(|it| (it.index, &it.path[..])));
        let mut siblings = Vec::new();
        for width in widths(finality.header.transfers) {
            let mut above = BTreeMap::new();
            for (&index, &(mut path)) in &level {
                if (index ^ 1) < width {
                    siblings.extend(path.split_off_first().filter(|_| !level.contains_key(&(index ^ 1))));
                }
                above.insert(index / 2, path);
            }
            level = above;
        }
        let (lines, indexes) = included.iter().map(|it| (it.line, it.index)).unzip();
        let repeat = |it: Inclusion| Some(Repeat { line: it.line, transfer: it.transfer? });
        Self {
            finality,
            lines,
            indexes,
            siblings,
            repeats: included.into_iter().filter_map(repeat).collect(),
        }
    }

    /// Gives each its path, from the transfers that were `sent` on these lines. Nothing is verified.
    pub fn open(
        self,
        sent: impl Fn(u64) -> Option<Transfer>,
    ) -> Result<(Box<FinalityProof>, Vec<Inclusion>), Error> {
        if self.lines.len() > MAX_BATCH_TRANSFERS || self.lines.len() != self.indexes.len() {
            return Err(Error::nonsense("a bundle has too many lines, or not an index for each"));
        }
        let mut repeats = BTreeMap::from_iter(self.repeats.into_iter().map(|it| (it.line, it.transfer)));
        let (mut included, mut level) = (Vec::new(), BTreeMap::new());
        for (line, index) in self.lines.into_iter().zip(self.indexes) {
            let inclusion = Inclusion { line, index, path: Vec::new(), transfer: repeats.remove(&line) };
            let sent = sent(line).ok_or_else(unasked)?;
            level.insert(index, merkle::leaf(&[&inclusion.paid(sent).id().0]));
            included.push(inclusion);
        }
        let mut given = self.siblings.into_iter();
        let miscounted = || Error::nonsense("a bundle has too few or too many siblings");
        for (depth, width) in widths(self.finality.header.transfers).enumerate() {
            for sibling in Vec::from_iter(level.keys().map(|index| index ^ 1)) {
                if sibling < width && !level.contains_key(&sibling) {
                    level.insert(sibling, given.next().ok_or_else(miscounted)?);
                }
            }
            included.iter_mut().for_each(|it| it.path.extend(level.get(&((it.index >> depth) ^ 1))));
            let parent = |(&index, left): (&u32, &Hash)| {
                (index / 2, level.get(&(index + 1)).map_or(*left, |right| merkle::parent(left, right)))
            };
            level = level.iter().filter(|(index, _)| *index % 2 == 0).map(parent).collect();
        }
        given.next().is_none().then_some((self.finality, included)).ok_or_else(miscounted)
    }
}

/// How many nodes each level of a tree has, from its leaves to just below its root.
fn widths(leaves: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(leaves), |width| Some(width.div_ceil(2))).take_while(|&width| width > 1)
}

fn unasked() -> Error {
    Error::nonsense("it settles a transfer that was not waiting")
}

/// The answer to a batch, in either form.
#[derive(Deserialize)]
#[serde(try_from = "BatchFields")]
pub enum BatchAnswer {
    Plain(Vec<TransferStatus>),
    Compact(Vec<Update>),
}

#[derive(Deserialize)]
struct BatchFields {
    transfers: Option<Vec<TransferStatus>>,
    updates: Option<Vec<Update>>,
}

impl TryFrom<BatchFields> for BatchAnswer {
    type Error = &'static str;

    fn try_from(BatchFields { transfers, updates }: BatchFields) -> Result<Self, Self::Error> {
        transfers.map(Self::Plain).or(updates.map(Self::Compact)).ok_or("missing field `transfers`")
    }
}

impl BatchAnswer {
    /// One for each transfer of the batch, in order. Nothing is verified.
    pub fn statuses(self, batch: &[SignedTransfer]) -> Result<Vec<TransferStatus>, Error> {
        let statuses = match self {
            Self::Plain(statuses) => Some(statuses).filter(|it| it.len() == batch.len()),
            Self::Compact(updates) => statuses_in(updates, batch)?.into_iter().collect(),
        };
        statuses.ok_or_else(|| Error::nonsense("it answers for another number of transfers"))
    }
}

fn statuses_in(updates: Vec<Update>, batch: &[SignedTransfer]) -> Result<Vec<Option<TransferStatus>>, Error> {
    let sent = |line: u64| Some(batch.get(usize::try_from(line).ok()?)?.transfer);
    let mut statuses = vec![None; batch.len()];
    // A second word on a line ends it, so a liar cannot have more paths built than were asked for.
    let mut say = |line: u64, outcome: Outcome| {
        let sent = sent(line).filter(|_| statuses[line as usize].is_none()).ok_or_else(unasked)?;
        let id =
            if let Outcome::Finalized { receipt } = &outcome { receipt.transfer.id() } else { sent.id() };
        statuses[line as usize] = Some(TransferStatus { id, outcome, sender: None });
        Ok::<_, Error>(())
    };
    for update in updates {
        match update {
            Update::Pending { lines } => {
                lines.into_iter().try_for_each(|line| say(line, Outcome::Pending))?
            }
            Update::Refused { line, problem } => say(line, Outcome::Refused(problem))?,
            Update::Expired { line } => say(line, Outcome::Expired)?,
            Update::Bundle(bundle) => {
                let (finality, included) = bundle.open(sent)?;
                let finality = Arc::from(finality);
                for inclusion @ Inclusion { line, .. } in included {
                    let receipt =
                        inclusion.into_receipt(sent(line).ok_or_else(unasked)?, Arc::clone(&finality));
                    say(line, Outcome::Finalized { receipt: receipt.into() })?;
                }
            }
            _ => return Err(Error::nonsense("it holds an update that no batch has")),
        }
    }
    Ok(statuses)
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{ChainId, Slot, Wallet, fixture};

    use super::*;

    fn transfer(nonce: u64) -> Transfer {
        let [from, to] = [0, 1].map(|number| Wallet::dev(number).address());
        let (chain, last_valid_slot) = (ChainId([7; 32]), Slot(9));
        Transfer { chain, from, to, amount: 5, fee: 1, nonce, last_valid_slot, tag: None }
    }

    /// The proof of a block of these transfers, and their inclusions. Each one's line is its index.
    fn block(transfers: &[Transfer]) -> (Box<FinalityProof>, Vec<Inclusion>) {
        let tree = merkle::Tree::new(transfers.iter().map(|it| merkle::leaf(&[&it.id().0])).collect());
        let chain = fixture::credulous_chain(1);
        let mut proof = fixture::feed_block(&chain, &[fixture::header(&chain, None, 1)]).finality;
        proof.header.transfers = transfers.len() as u32;
        let inclusion =
            |index: u32| Inclusion { line: index.into(), index, path: tree.path(index), transfer: None };
        (proof.into(), (0..transfers.len() as u32).map(inclusion).collect())
    }

    #[test]
    fn every_choice_from_a_small_block_gets_its_own_paths_back() {
        let transfers = Vec::from_iter((0..11).map(transfer));
        for count in 1..=transfers.len() {
            let (proof, all) = block(&transfers[..count]);
            for choice in 1..1_u32 << count {
                let mut chosen =
                    Vec::from_iter(all.iter().rev().filter(|it| choice >> it.index & 1 == 1).cloned());
                chosen.push(chosen[0].clone());
                let bundle = Bundle::new(proof.clone(), chosen.clone());
                assert_eq!(bundle.siblings.is_empty(), chosen.len() > count);
                assert_eq!(bundle.open(|line| Some(transfers[line as usize])).unwrap().1, chosen);
            }
        }
    }

    #[test]
    fn a_bundle_with_other_siblings_or_lines_is_refused() {
        let transfers = Vec::from_iter((0..8).map(transfer));
        let (proof, all) = block(&transfers);
        let true_one = Bundle::new(proof, all[2..5].to_vec());
        let opens = |edit: fn(&mut Bundle)| {
            let mut bundle = true_one.clone();
            edit(&mut bundle);
            bundle.open(|line| transfers.get(line as usize).copied()).is_ok()
        };
        assert!(opens(|_| ()));
        assert!(!opens(|it| it.siblings.push(Hash::ZERO)));
        assert!(!opens(|it| _ = it.siblings.pop()));
        assert!(!opens(|it| it.lines[0] = 8));
        assert!(!opens(|it| it.indexes.push(2)));
        assert!(!opens(|it| {
            it.lines.resize(MAX_BATCH_TRANSFERS + 1, 2);
            it.indexes.resize(MAX_BATCH_TRANSFERS + 1, 2);
        }));
    }

    #[test]
    fn a_batch_needs_one_word_on_each_line() {
        let batch = [0, 1].map(|nonce| Wallet::dev(0).sign(transfer(nonce)));
        let is_whole = |lines: &[u64]| {
            BatchAnswer::Compact(vec![Update::Pending { lines: lines.to_vec() }]).statuses(&batch).is_ok()
        };
        assert_eq!([&[1, 0][..], &[0], &[0, 1, 1], &[0, 1, 2]].map(is_whole), [true, false, false, false]);
    }

    #[test]
    fn a_line_has_one_spelling() {
        let plain = Wallet::dev(0).sign(transfer(0));
        let tagged = Wallet::dev(0).sign(Transfer { tag: Some(3), ..plain.transfer });
        for signed in [plain, tagged, SignedTransfer { signer: Some(plain.transfer.to), ..tagged }] {
            let line = compact_line(&signed);
            assert_eq!(read_compact_line(line.as_bytes()), Some(signed));
            let longer = format!("\"{}\"", BASE64_STANDARD.encode([encode(&signed), vec![0]].concat()));
            for other in [&line[1..], &line[..line.len() - 1], &longer, "\"", "\"\""] {
                assert_eq!(read_compact_line(other.as_bytes()), None, "{other}");
            }
        }
    }
}
