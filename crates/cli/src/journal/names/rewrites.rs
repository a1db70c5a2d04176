//! The names that a spreadsheet, or someone who marks a row as done, may have made of one, or made it from.
//!
//! Either may have been paid first, so each change is listed in both directions.

use itertools::{Itertools, iproduct};

use super::formulas::{formula, text_of, through};
use super::{dates, questions};
use crate::journal::Terms;
use crate::table::{self, SPREADSHEET_DIGITS};

const LONGEST_NUMBER: usize = 20;
/// A name with more words is tried only with all of them in one case.
const MOST_RECASED_WORDS: usize = 3;
/// How many zeros a number with decimals may have lost at either end.
const MOST_ZEROS: usize = 5;

/// What two payments must have in common, besides names that are alike, to be taken for one.
#[derive(Clone, Copy, PartialEq)]
pub enum Shared {
    Payee,
    /// Programs count through ids that are alike in this way, so that alone says little.
    Terms,
}

/// Whether a long number is one of three in a row.
#[derive(Clone, Copy, PartialEq)]
pub enum Count {
    None,
    /// The others are in the journal. But `…010` after `…009` is also what rounding `…009` gives.
    Likely,
    /// One of them comes with it, which a spreadsheet would have rounded to the same.
    Shown,
}

impl Shared {
    pub fn is_in(self, one: Terms, other: Terms) -> bool {
        if self == Self::Payee { one.to == other.to } else { one == other }
    }

    fn of(self, forms: impl IntoIterator<Item = String>) -> impl Iterator<Item = (String, Self)> {
        forms.into_iter().map(move |it| (it, self))
    }
}

/// `name` is in its plain form, and may be among the result.
pub fn other_forms(name: &str, count: Count) -> impl Iterator<Item = (String, Shared)> {
    through(name, move |text| {
        let longer = other_numbers(text).into_iter().filter(move |it| it.len() > text.len());
        let shared = if count == Count::None { Shared::Payee } else { Shared::Terms };
        let unrounded = Shared::Terms.of(before_a_float(text)).chain(shared.of(unrounded(name)));
        rewritten(text, count)
            .chain(Shared::Terms.of(longer))
            .chain(unrounded.take_while(move |_| count != Count::Shown))
            .chain(Shared::Payee.of(questions::earlier_forms(text)))
    })
}

/// The same without the numbers that have more digits. Of two names that are alike, one is among the other's.
pub fn forward_forms(name: &str, count: Count) -> impl Iterator<Item = (String, Shared)> {
    through(name, move |text| rewritten(text, count))
}

/// The two numbers on either side of a long one.
pub fn neighbours(name: &str) -> Option<[String; 4]> {
    let number: i128 =
        name.parse().ok().filter(|_| table::is_digits(name) && name.len() > SPREADSHEET_DIGITS)?;
    Some([-2, -1, 1, 2].map(|step| format!("{:01$}", number.saturating_add(step), name.len())))
}

fn rewritten(name: &str, count: Count) -> impl Iterator<Item = (String, Shared)> {
    let unmarked = name.trim_matches(|it: char| !it.is_alphanumeric());
    let (mut sure, mut weak) = (vec![unmarked.into(), format!("#{name}"), name.into()], Vec::new());
    sure.extend(name.contains('?').then(|| name.replace('?', "")));
    sure.extend(other_cases(name));
    sure.extend(text_of(name).into_iter().flat_map(padded).map(|it| formula(&it)));
    sure.extend(padded(name));
    if table::is_digits(name) && name.len() <= LONGEST_NUMBER {
        let number = name.trim_start_matches('0');
        sure.extend(["+", "'"].map(|mark| format!("{mark}{name}")));
        sure.extend([",", ".", " "].map(|separator| grouped(number, separator)));
        weak.extend(as_a_float(number).into_iter().map(|it| format!("{it}.0")));
        weak.extend(rounded(number).into_iter().chain(as_a_float(number)).filter(|_| count != Count::Shown));
    }
    for form in other_numbers(name).into_iter().filter(|it| it.len() <= name.len()) {
        if table::is_digits(&form) { &mut sure } else { &mut weak }.push(form);
    }
    // Two numbers, or one, are less surely a date than three, or than a month's name.
    let is_a_date = |text: &str| text.split(['-', '/', '.']).count() >= 3;
    let has_a_month = |text: &str| text.contains(char::is_alphabetic);
    for form in dates::other_forms(name) {
        let is_sure = is_a_date(name) && is_a_date(&form) || has_a_month(name) || has_a_month(&form);
        if is_sure { &mut sure } else { &mut weak }.push(form);
    }
    Shared::Payee.of(sure).chain(Shared::Terms.of(weak))
}

/// A whole number with any count of zeros before it.
fn padded(text: &str) -> impl Iterator<Item = String> {
    let is_number = table::is_digits(text) && text.len() <= LONGEST_NUMBER;
    let number = text.trim_start_matches('0');
    let widths = (number.len().max(1)..=LONGEST_NUMBER).filter(move |_| is_number);
    widths.map(move |width| format!("{number:0>width$}"))
}

pub fn cases(text: &str) -> [String; 3] {
    let lower = text.to_lowercase();
    let capitalized =
        lower.chars().take(1).flat_map(char::to_uppercase).chain(lower.chars().skip(1)).collect();
    [text.to_uppercase(), capitalized, lower]
}

fn other_cases(name: &str) -> Vec<String> {
    let letters = name.chars().collect_vec();
    let words = letters.chunk_by(|one, next| one.is_alphabetic() || !next.is_alphabetic()).collect_vec();
    if !(2..=MOST_RECASED_WORDS).contains(&words.len()) {
        return cases(name).into();
    }
    words
        .into_iter()
        .map(|it| cases(&String::from_iter(it)))
        .multi_cartesian_product()
        .map(|it| it.concat())
        .collect()
}

/// How many numbers a spreadsheet may have turned into this one.
pub fn count_unrounded(name: &str) -> usize {
    match table::may_be_rounded(name) && name.len() <= LONGEST_NUMBER {
        true => 15 * 10_usize.pow((name.len() - SPREADSHEET_DIGITS - 1) as u32),
        false => 0,
    }
}

/// Some cut the digits off, and some round to the nearest.
fn unrounded(name: &str) -> impl Iterator<Item = String> {
    let count = count_unrounded(name);
    let first = name.parse().unwrap_or(0_u128).saturating_sub(count as u128 / 3);
    (first..).take(count).map(|it| it.to_string())
}

fn rounded(number: &str) -> [String; 2] {
    let (unit, number) = (
        10_u128.pow(number.len().saturating_sub(SPREADSHEET_DIGITS) as u32),
        number.parse().unwrap_or(0_u128),
    );
    [number, number + unit / 2].map(|it| (it - it % unit).to_string())
}

/// A number that a float may not hold, as programs write that float: by the fewest digits, or exactly.
fn as_a_float(number: &str) -> Vec<String> {
    let float = number.parse().ok().filter(|it: &f64| *it >= (1_u64 << f64::MANTISSA_DIGITS) as f64);
    float.map_or(Vec::new(), |it| vec![format!("{it}"), format!("{it:.0}")])
}

/// The numbers that round to this one, if it is written as a float is.
fn before_a_float(name: &str) -> Vec<String> {
    let number = name.strip_suffix(".0").unwrap_or(name);
    if !table::is_digits(number)
        || number.len() > LONGEST_NUMBER
        || !as_a_float(number).iter().any(|it| it == number)
    {
        return Vec::new();
    }
    let float: f64 = number.parse().expect("it is digits");
    let near = float.next_down() as u128..float.next_up() as u128;
    near.filter(|it| *it as f64 == float).map(|it| it.to_string()).collect()
}

fn grouped(digits: &str, separator: &str) -> String {
    digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).join(separator)
}

/// The same number with other zeros after its decimals, or without separators between its thousands.
fn other_numbers(name: &str) -> Vec<String> {
    let (mut forms, digits) = (Vec::new(), name.replace([',', '.', ' '], ""));
    if !table::is_digits(&digits) {
        return forms;
    }
    let (whole, decimals) = name.split_once(['.', ',']).unwrap_or((name, ""));
    let before = if decimals.is_empty() { 0 } else { MOST_ZEROS };
    let (whole, decimals) = (whole.trim_start_matches('0'), decimals.trim_end_matches('0'));
    for (before, point, after) in
        iproduct!(0..=before, ['.', ','], 0..=MOST_ZEROS).filter(|_| digits.len() + 1 >= name.len())
    {
        let form = format!("{}{whole}{point}{decimals}{}", "0".repeat(before), "0".repeat(after));
        forms.push(form.trim_end_matches(point).into());
    }
    forms.extend([",", ".", " "].iter().any(|it| grouped(&digits, it) == name).then_some(digits));
    forms
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::super::{plain, recodings};
    use super::*;

    #[test]
    fn b718_the_pairs_that_the_sdk_takes_for_alike_are_alike_in_both_directions() {
        let pairs: HashMap<String, Vec<Vec<String>>> =
            serde_json::from_str(include_str!("../../../../../sdk/test/rewritten-ids.json")).unwrap();
        for (kind, is_alike) in [("alike", true), ("apart", false)] {
            for [one, other] in pairs[kind].iter().flat_map(|it| [[&it[0], &it[1]], [&it[1], &it[0]]]) {
                assert_eq!(
                    other_forms(&plain(one), Count::None).any(|it| it.0 == plain(other))
                        || recodings::other_forms(one).any(|it| it == *other),
                    is_alike,
                    "{one} and {other}"
                );
            }
        }
    }
}
