//! A `?` in a name may be meant, or be what an encoder wrote for a letter that it lacks.

use std::ops::RangeInclusive;

/// The Latin, Greek and Cyrillic letters, which often stand alone among those of ASCII. In other scripts whole words are lost, which shows.
const LONE_LETTERS: [RangeInclusive<char>; 6] = [
    '\u{c0}'..='\u{17f}',
    '\u{1a0}'..='\u{1a1}',
    '\u{1af}'..='\u{1b0}',
    '\u{218}'..='\u{21b}',
    '\u{386}'..='\u{45f}',
    '\u{1ea0}'..='\u{1ef9}',
];
const LONE_SIGNS: &str = "€№年月日号";
/// At how many of a name's marks those are tried.
const MOST_MARKS: usize = 2;

/// A `?` is meant if it follows the name's last word, or begins a query: one with a key, as in `?order-id=5`, or the only
/// one of a URL.
pub fn has_lost_a_letter(name: &str) -> bool {
    if name.contains('\u{fffd}') {
        return true;
    }
    let name = name.strip_suffix('?').filter(|it| it.ends_with(char::is_alphanumeric)).unwrap_or(name);
    let is_word = |text: &str| !text.is_empty() && !text.contains(' ');
    let is_key = |key: &str| key.chars().all(|it| it.is_ascii_alphanumeric() || "_.-[]%".contains(it));
    let has_key = |rest: &str| rest.split_once('=').is_some_and(|(key, _)| is_word(key) && is_key(key));
    match Vec::from_iter(name.split('?'))[..] {
        [_, ref rest @ ..] if rest.iter().copied().all(has_key) => false,
        [url, query] => !(url.contains("://") && is_word(query)),
        _ => true,
    }
}

/// What a name may have been before one letter of it was lost, or a `?` was taken out.
pub fn earlier_forms(name: &str) -> impl Iterator<Item = String> {
    let letters = || LONE_LETTERS.into_iter().flatten().chain(LONE_SIGNS.chars());
    let marks = name.match_indices('?').take(MOST_MARKS);
    let whole = marks.flat_map(move |(at, _)| {
        letters().map(move |letter| [&name[..at], letter.encode_utf8(&mut [0; 4]), &name[at + 1..]].concat())
    });
    let places = name.char_indices().map(|(at, _)| at).chain([name.len()]);
    whole.chain(places.map(move |at| [&name[..at], "?", &name[at..]].concat()))
}
