//! Which payment a name means, however it was typed or saved.
//!
//! Names that a person cannot tell apart are one id. Any other name is a new id, and is paid unless a payment **to the same
//! payee** has a name that saving a file could have turned into it, or made from it. Where programs count through such
//! names, as from `7.1` to `7.10`, that payment must be equal too.
//!
//! A journal holds only the hashes of its ids. So it is searched for each name that this one may have been.

mod dates;
mod formulas;
mod looks;
mod questions;
mod recodings;
mod rewrites;

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use rayon::prelude::*;
use tessel_protocol::Hash;
use unicode_normalization::UnicodeNormalization;

use super::batches::start_of;
use super::tries::{BAR, OPEN};
use super::{Journal, Terms};
use crate::table;
pub use looks::plain;
use rewrites::{Count, Shared};

/// How many numbers are tried for all of a file's ids that look rounded. Ids that end in zeros by chance need two each.
const MOST_UNROUNDED: usize = 30_000_000;

/// A payment as its user has named it.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub name: &'a str,
    pub terms: Terms,
}

/// The index of each payment that a command names, by its plain name.
type Rows = HashMap<String, usize>;

fn hash(spelling: &str) -> Hash {
    Hash::of("tessel/payment-id", &spelling)
}

impl Journal {
    /// The id of each payment, and whether the journal has it. `at` says where its user finds the one with that index.
    ///
    /// A chain that is founded after a fork keeps what was paid before, and has new nonces, which show none of that. So an
    /// id that the wallet has used on another chain is refused, unless that chain is among those set `apart`.
    pub fn identify(
        &self,
        all: &[Wanted],
        apart: &[String],
        at: impl Fn(usize) -> String,
    ) -> Result<Vec<(Hash, bool)>> {
        let rows = Rows::from_iter(all.iter().enumerate().map(|(index, it)| (plain(it.name), index)));
        let mut ids = self.identify_here(all, &rows, &at)?;
        for (wanted, (id, _)) in
            all.iter().zip(&mut ids).filter(|(it, (id, known))| *known && *id == hash(it.name))
        {
            let plain = hash(&plain(wanted.name));
            // An earlier build ties the name as it is spelt to its terms before it finds that it is barred.
            if plain != *id && self.has_only_terms(*id)? && !self.terms_of(&[plain].into())?.is_empty() {
                *id = plain;
            }
        }
        let new = ids.iter().positions(|(_, is_known)| !is_known).collect_vec();
        check_apart(all, &rows, &ids, &at)?;
        for (chain, folders) in self.places.on_other_chains(&self.folders)? {
            if apart.contains(&chain) {
                continue;
            }
            let (other, wanted) =
                (Self::in_folders(self.places, folders), new.iter().map(|&it| all[it]).collect_vec());
            let there = other.identify_here(&wanted, &rows, |index| at(new[index]));
            let used = there.and_then(|there| match there.iter().position(|(_, is_known)| *is_known) {
                Some(index) => bail!("{}: the wallet has used this id there", at(new[index])),
                None => Ok(()),
            });
            used.with_context(|| {
                format!(
                    "the journal has payments on another chain too, {chain}. If this chain was founded from that one's \
                     balances, leave out what they include. Then, or if the chains are unrelated, give --apart-from {chain}"
                )
            })?;
        }
        Ok(ids)
    }

    /// The first payment that the journal has, with its terms, under one of the names that `describe` gives. With that name.
    pub fn first_equal<T: Sync, I: Iterator<Item = String>>(
        &self,
        all: &[T],
        describe: impl Fn(&T) -> (Terms, I) + Sync,
    ) -> Result<Option<(usize, String)>> {
        // A million rows have too many names to keep.
        let starts = (all.len() > 1).then(|| self.starts()).transpose()?;
        if starts.as_ref().is_some_and(HashSet::is_empty) {
            return Ok(None);
        }
        let may_know = |id: &Hash| starts.as_ref().is_none_or(|it| it.contains(&start_of(id)));
        let names = |(index, one)| {
            let (terms, names) = describe(one);
            names.map(move |name| (hash(&name), terms, index, name)).filter(|it| may_know(&it.0))
        };
        let likely: Vec<_> = all.par_iter().enumerate().flat_map_iter(names).collect();
        let known = self.terms_of(&likely.iter().map(|it| it.0).collect())?;
        Ok(likely
            .into_iter()
            .find(|(id, terms, ..)| known.get(id) == Some(terms))
            .map(|(.., index, name)| (index, name)))
    }

    /// For before an id is paid. bf61214a looks a name up as it is spelt, so it would pay one again that is filed otherwise.
    pub fn bar_earlier_builds<'a>(&self, mut ids: impl Iterator<Item = (&'a str, Hash)>) -> Result<()> {
        if ids.any(|(name, id)| hash(name) != id) {
            self.add_bytes(
                &Path::new(OPEN).join(BAR),
                b"An earlier build would pay some of these ids again.\n",
            )?;
        }
        Ok(())
    }

    fn identify_here(
        &self,
        all: &[Wanted],
        rows: &Rows,
        at: impl Fn(usize) -> String,
    ) -> Result<Vec<(Hash, bool)>> {
        // A million rows have too many spellings to keep.
        let starts = (all.len() > 1).then(|| self.starts()).transpose()?;
        let may_know = |id: &Hash| starts.as_ref().is_none_or(|it| it.contains(&start_of(id)));
        let may_be_respelt =
            |it: &Wanted| starts.as_ref().is_none_or(|all| !all.is_empty() && !may_know(&hash(it.name)));
        let counts = self.find_counts(all, rows, may_know)?;
        let mut guesses = all.iter().zip(&counts).scan(0, |sum, (it, &count)| {
            *sum += if may_be_respelt(it) && count != Count::Shown {
                rewrites::count_unrounded(it.name)
            } else {
                0
            };
            Some(*sum)
        });
        let has_others =
            starts.as_ref().is_none_or(|it| it.len() > all.iter().filter(|it| !may_be_respelt(it)).count());
        if let Some(index) = guesses.position(|sum| sum > MOST_UNROUNDED)
            && has_others
        {
            bail!(
                "{}: this id and many above it end in zeros, like long numbers that a spreadsheet has rounded; fill that \
                 column again from its source, or if they are exact, put a word before each that is not paid yet",
                at(index)
            );
        }
        // For each payment, the spellings that may be in the journal, its own first.
        let spellings = |(wanted, &count): (&Wanted, &Count)| {
            let name = plain(wanted.name);
            if !may_be_respelt(wanted) {
                return vec![(hash(wanted.name), name, Shared::Payee)];
            }
            let own = [
                wanted.name.into(),
                name.clone(),
                name.nfd().collect(),
                wanted.name.nfc().collect(),
                wanted.name.nfd().collect(),
            ];
            let disguises = if has_others { looks::disguises(&name) } else { Vec::new() };
            // A file's own rows are compared with each other, so that a kill does not change the verdict on them.
            let others = has_others.then(|| {
                let recoded = formulas::through(wanted.name, |name| {
                    recodings::other_forms(name).flat_map(|it| [plain(&it), it]).map(|it| (it, Shared::Payee))
                });
                rewrites::other_forms(&name, count).chain(recoded)
            });
            let others = others.into_iter().flatten().filter(|it| !rows.contains_key(&it.0));
            let all = own.into_iter().chain(disguises).map(|it| (it, Shared::Payee)).chain(others).dedup();
            let all = all.map(|(it, shared)| (hash(&it), it, shared)).filter(|it| may_know(&it.0));
            Vec::from_iter(all.map(|(id, it, shared)| (id, plain(&it), shared)))
        };
        let spellings: Vec<_> = all.par_iter().zip(&counts).map(spellings).collect();
        let known = self.terms_of(&HashSet::from_iter(spellings.iter().flatten().map(|it| it.0)))?;
        let identify = |(index, (wanted, spellings)): (_, (_, &Vec<_>))| {
            identify(wanted, spellings, &known).map_err(|error| error.context(at(index)))
        };
        all.iter().zip(&spellings).enumerate().map(identify).collect()
    }

    /// Whether each name is one of three long numbers in a row, among the command's and the journal's.
    fn find_counts(
        &self,
        all: &[Wanted],
        rows: &Rows,
        may_know: impl Fn(&Hash) -> bool,
    ) -> Result<Vec<Count>> {
        let neighbours = all.iter().filter_map(|it| rewrites::neighbours(it.name)).flatten();
        let sought = HashSet::from_iter(
            neighbours.filter(|it| !rows.contains_key(it)).map(|it| hash(&it)).filter(may_know),
        );
        let known = if sought.is_empty() { HashMap::new() } else { self.terms_of(&sought)? };
        let is_used = |name: &String| rows.contains_key(name) || known.contains_key(&hash(name));
        Ok(all.iter().map(|it| count_of(it.name, rows, is_used)).collect())
    }
}

/// A count goes up. A round number that comes only after the two above it is what cutting their last digits off leaves.
fn count_of(name: &str, rows: &Rows, is_used: impl Fn(&String) -> bool) -> Count {
    let Some(near) = rewrites::neighbours(name) else { return Count::None };
    let may_be_first = !table::may_be_rounded(name) || near[2..].iter().all(|it| rows.contains_key(it));
    if !near.windows(2).take(if may_be_first { 3 } else { 2 }).any(|two| two.iter().all(&is_used)) {
        return Count::None;
    }
    if near.iter().any(|it| rows.contains_key(it)) { Count::Shown } else { Count::Likely }
}

/// Fails if two of a command's own names are alike, unless the journal has both.
fn check_apart(
    all: &[Wanted],
    rows: &Rows,
    ids: &[(Hash, bool)],
    at: impl Fn(usize) -> String,
) -> Result<()> {
    let count = |name: &str| count_of(name, rows, |it| rows.contains_key(it));
    let pair = |(name, &index): (&String, &usize)| {
        let recoded = formulas::through(all[index].name, |name| {
            recodings::forward_forms(name).map(|it| (plain(&it), Shared::Payee))
        });
        rewrites::forward_forms(name, count(name)).chain(recoded).find_map(|(form, shared)| {
            let other =
                *rows.get(&form).filter(|&&other| other != index && !(ids[index].1 && ids[other].1))?;
            // An id that the journal has would be paid again if it were changed, so the other is the one to name.
            let mut pair = [index, other];
            pair.sort_by_key(|&row| (!ids[row].1, row));
            let [kept, changed] = pair;
            shared.is_in(all[index].terms, all[other].terms).then_some((changed, kept))
        })
    };
    // A name like a date has thousands of forms, so they are listed only where another row could be the same payment.
    let payees = all.iter().counts_by(|it| it.terms.to);
    let repeated = rows.par_iter().filter(|&(_, &index)| payees[&all[index].terms.to] > 1);
    let Some((changed, kept)) = repeated.filter_map(pair).min() else { return Ok(()) };
    bail!(
        "{}: this id may be {:?}, which another row has for the same payee, but for its zeros, capitals or form. If it \
         is that payment, delete this row. If not, put a word before this id",
        at(changed),
        all[kept].name
    )
}

fn identify(
    wanted: &Wanted,
    spellings: &[(Hash, String, Shared)],
    known: &HashMap<Hash, Terms>,
) -> Result<(Hash, bool)> {
    let name = plain(wanted.name);
    let found = spellings.iter().filter_map(|(id, other, shared)| Some((id, other, shared, known.get(id)?)));
    // Journals have held names as they were spelt.
    if let Some((id, ..)) = found.clone().find(|(_, other, ..)| **other == name) {
        return Ok((*id, true));
    }
    check_whole(&name)?;
    let alike = found.filter(|(.., shared, terms)| shared.is_in(**terms, wanted.terms));
    if let Some((_, other, ..)) = alike.min_by_key(|(.., terms)| **terms != wanted.terms) {
        bail!(
            "this id may be {other:?}, changed in typing or saving, which the journal has for the same payee. If it is \
             that payment, spell it so. If not, put a word before it"
        );
    }
    Ok((hash(&name), false))
}

/// For a new name. What has lost this much cannot be compared with the earlier ones.
fn check_whole(name: &str) -> Result<()> {
    ensure!(
        !questions::has_lost_a_letter(name),
        "the id has lost a letter, or has a ? that may stand for one; fill it in again from its source, and save its \
         file as UTF-8. If the ? is meant, take it out of this id alone, which is not paid as it stands"
    );
    ensure!(!name.contains(char::is_control), "the id has a control character; take that out");
    ensure!(
        !table::has_exponent(name),
        "the id looks like a long number that a spreadsheet has rounded; give all its digits"
    );
    Ok(())
}
