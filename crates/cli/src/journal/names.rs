//! Which payment a name means, however it was typed or saved.
//!
//! Names that a person cannot tell apart are one id. Names that a person can tell apart, but that a spreadsheet turns
//! into each other, are different ids. So a new one of those is refused if the journal has its other form.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use icu_properties::CodePointSetData;
use icu_properties::props::{Dash, DefaultIgnorableCodePoint};
use itertools::{Itertools, iproduct};
use rayon::prelude::*;
use tessel_protocol::Hash;
use unicode_normalization::UnicodeNormalization;

use super::batches::start_of;
use super::{Journal, Terms};
use crate::table::{self, SPREADSHEET_DIGITS};

/// Cyrillic and Greek letters and curly quotes, and what each is drawn like.
const TWINS: [&str; 2] = [
    "АВЕКМНОРСТХІЈЅаеорсухіјѕΑΒΕΖΗΙΚΜΝΟΡΤΥΧο‘’“”", //
    "ABEKMHOPCTXIJSaeopcyxijsABEZHIKMNOPTYXo''\"\"",
];
const LONGEST_NUMBER: usize = 20;
/// A rounded number may have been any of 100,000. A spreadsheet rounds a whole column, so a few of them tell.
const ROUNDED_TRIED: usize = 16;

/// A payment as its user has named it.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub name: &'a str,
    pub terms: Terms,
}

/// The one spelling of all the names that look like this one.
pub fn plain(name: &str) -> String {
    let spaced = |name: &str| name.split_whitespace().join(" ");
    if name.is_ascii() {
        return spaced(name);
    }
    let twin = |letter| match TWINS[0].chars().zip(TWINS[1].chars()).find(|it| it.0 == letter) {
        Some((_, latin)) => latin,
        None if CodePointSetData::new::<Dash>().contains(letter) => '-',
        None => letter,
    };
    let is_visible = |letter: &char| !CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(*letter);
    spaced(&String::from_iter(name.nfkd().filter(is_visible).map(twin).nfc()))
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
        let rounded =
            all.iter().positions(|it| table::may_be_rounded(it.name)).take(ROUNDED_TRIED).collect_vec();
        // For each payment, the spellings that may be in the journal, its own first.
        let spellings = |(index, wanted): (usize, &Wanted)| {
            let name = plain(wanted.name);
            let mut all = vec![wanted.name.into(), name.clone(), name.nfd().collect()];
            all.extend([wanted.name.nfc().collect(), wanted.name.nfd().collect()]);
            all.extend(other_forms(&name, rounded.contains(&index)));
            all.dedup();
            Vec::from_iter(
                all.iter()
                    .map(|it| (hash(it), it))
                    .filter(|it| may_know(&it.0))
                    .map(|(id, it)| (id, plain(it))),
            )
        };
        let spellings: Vec<_> = all.par_iter().enumerate().map(spellings).collect();
        let known = self.terms_of(&spellings.iter().flatten().map(|(id, _)| *id).collect())?;
        let identify = |(index, (wanted, spellings)): (_, (_, &Vec<_>))| {
            identify(wanted, spellings, &known).map_err(|error| error.context(at(index)))
        };
        all.iter().zip(&spellings).enumerate().map(identify).collect()
    }
}

fn identify(
    wanted: &Wanted,
    spellings: &[(Hash, String)],
    known: &HashMap<Hash, Terms>,
) -> Result<(Hash, bool)> {
    let name = plain(wanted.name);
    for (id, other, terms) in spellings.iter().filter_map(|(id, other)| Some((id, other, known.get(id)?))) {
        // Journals have held names as they were spelt.
        if *other == name {
            return Ok((*id, true));
        }
        // Programs make ids that differ only in case, so that alone says little.
        let is_recased = other.to_lowercase() == name.to_lowercase();
        let is_suspect = if is_recased { *terms == wanted.terms } else { terms.to == wanted.terms.to };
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

/// The names from which a spreadsheet, or someone who marks a row as done, may have made this one, and the reverse.
fn other_forms(name: &str, is_rounded: bool) -> Vec<String> {
    let (lower, unmarked) = (name.to_lowercase(), name.trim_matches(|it: char| !it.is_alphanumeric()));
    let capitalized =
        lower.chars().take(1).flat_map(char::to_uppercase).chain(lower.chars().skip(1)).collect();
    let mut forms = vec![name.to_uppercase(), capitalized, lower, unmarked.into(), format!("#{name}")];
    if table::is_digits(name) && name.len() <= LONGEST_NUMBER {
        let number = name.trim_start_matches('0');
        forms.extend((number.len().max(1)..=LONGEST_NUMBER).map(|width| format!("{number:0>width$}")));
        if is_rounded {
            let (kept, lost) = (&name[..SPREADSHEET_DIGITS], name.len() - SPREADSHEET_DIGITS);
            // Some cut the digits off, and some round up.
            let starts = kept.parse::<u64>().into_iter().flat_map(|it| [it, it.saturating_sub(1)]);
            forms.extend(
                iproduct!(starts, 0..10_u32.pow(lost as u32))
                    .map(|(start, end)| format!("{start}{end:0lost$}")),
            );
        }
    }
    forms.extend(other_dates(name));
    forms.retain(|it| it != name);
    forms
}

/// If the name is a year and two small numbers, all the ways to write those as a date.
fn other_dates(name: &str) -> Vec<String> {
    const SEPARATORS: [char; 3] = ['-', '/', '.'];
    let number = |part: &str| part.parse::<u16>().ok().filter(|_| part.len() <= 4);
    let Some((Some(first), Some(second), Some(third))) = name.split(SEPARATORS).map(number).collect_tuple()
    else {
        return Vec::new();
    };
    let dates = match (first, third) {
        (1900.., _) => vec![(first, second, third)],
        (_, 1900..) => vec![(third, first, second), (third, second, first)],
        _ => vec![(2000 + third, first, second), (2000 + third, second, first)],
    };
    let dates =
        dates.into_iter().filter(|(_, month, day)| (1..=12).contains(month) && (1..=31).contains(day));
    let mut forms = Vec::new();
    for ((year, month, day), a, b, m, d) in iproduct!(dates, SEPARATORS, SEPARATORS, 1..=2, 1..=2) {
        forms.push(format!("{year}{a}{month:0m$}{b}{day:0d$}"));
        // 01/02/2027 and 02/01/2027 are two days to whoever writes both.
        if first != day || day == month {
            forms.push(format!("{month:0m$}{a}{day:0d$}{b}{year}"));
        }
        if first != month {
            forms.push(format!("{day:0d$}{a}{month:0m$}{b}{year}"));
        }
    }
    forms
}
