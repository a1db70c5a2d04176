//! Which payment a name means, however it was typed or saved.
//!
//! Names that a person cannot tell apart are one id. Names that a person can tell apart, but that a spreadsheet turns
//! into each other, are different ids. So a new one of those is refused if the journal has its other form.

mod dates;
mod looks;
mod rewrites;

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use rayon::prelude::*;
use tessel_protocol::Hash;
use unicode_normalization::UnicodeNormalization;

use super::batches::start_of;
use super::{Journal, Terms};
pub use looks::plain;
use rewrites::Shared;

/// How many numbers are tried for all of a file's ids that look rounded. Ids that end in zeros by chance need two each.
const MOST_UNROUNDED: usize = 30_000_000;
/// In a longer file, hundreds of spellings for each id would take minutes.
const THOROUGH_ROWS: usize = 20_000;

/// A payment as its user has named it.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub name: &'a str,
    pub terms: Terms,
}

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
        let ids = self.identify_here(all, &at)?;
        let new = ids.iter().positions(|(_, is_known)| !is_known).collect_vec();
        for (chain, folders) in self.places.on_other_chains(&self.folders)? {
            if apart.contains(&chain) {
                continue;
            }
            let (other, wanted) =
                (Self::in_folders(self.places, folders), new.iter().map(|&it| all[it]).collect_vec());
            let there = other.identify_here(&wanted, |index| at(new[index]));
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

    fn identify_here(&self, all: &[Wanted], at: impl Fn(usize) -> String) -> Result<Vec<(Hash, bool)>> {
        // A million rows have too many spellings to keep.
        let starts = (all.len() > 1).then(|| self.starts()).transpose()?;
        let may_know = |id: &Hash| starts.as_ref().is_none_or(|it| it.contains(&start_of(id)));
        let may_be_respelt =
            |it: &Wanted| starts.as_ref().is_none_or(|all| !all.is_empty() && !may_know(&hash(it.name)));
        let mut counts = all.iter().scan(0, |count, it| {
            *count += if may_be_respelt(it) { rewrites::count_unrounded(it.name) } else { 0 };
            Some(*count)
        });
        if let Some(index) = counts.position(|count| count > MOST_UNROUNDED) {
            bail!(
                "{}: this id and many above it end in zeros, like long numbers that a spreadsheet has rounded; fill that \
                 column again from its source, or if they are exact, pay the rows above this one first",
                at(index)
            );
        }
        // For each payment, the spellings that may be in the journal, its own first.
        let spellings = |wanted: &Wanted| {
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
            let own = own
                .into_iter()
                .chain(looks::disguises(&name, all.len() <= THOROUGH_ROWS))
                .map(|it| (it, Shared::Payee));
            let all =
                own.chain(rewrites::other_forms(&name)).dedup().map(|(it, shared)| (hash(&it), it, shared));
            Vec::from_iter(all.filter(|it| may_know(&it.0)).map(|(id, it, shared)| (id, plain(&it), shared)))
        };
        let spellings: Vec<_> = all.par_iter().map(spellings).collect();
        let known = self.terms_of(&HashSet::from_iter(spellings.iter().flatten().map(|it| it.0)))?;
        let identify = |(index, (wanted, spellings)): (_, (_, &Vec<_>))| {
            identify(wanted, spellings, &known).map_err(|error| error.context(at(index)))
        };
        all.iter().zip(&spellings).enumerate().map(identify).collect()
    }
}

fn identify(
    wanted: &Wanted,
    spellings: &[(Hash, String, Shared)],
    known: &HashMap<Hash, Terms>,
) -> Result<(Hash, bool)> {
    let name = plain(wanted.name);
    for (id, other, shared) in spellings {
        let Some(terms) = known.get(id) else { continue };
        // Journals have held names as they were spelt.
        if *other == name {
            return Ok((*id, true));
        }
        let is_suspect = match shared {
            Shared::Payee => terms.to == wanted.terms.to,
            Shared::Terms => *terms == wanted.terms,
        };
        ensure!(
            !is_suspect,
            "this id may be {other:?}, changed in typing or saving, which the journal has for the same payee. If it is \
             that payment, spell it so. If not, give it an id that is unlike that"
        );
    }
    ensure!(
        !name.contains('\u{fffd}'),
        "the id has lost a letter, which was not in UTF-8; save its file as UTF-8"
    );
    ensure!(!name.contains(char::is_control), "the id has a control character; take that out");
    Ok((hash(&name), false))
}
