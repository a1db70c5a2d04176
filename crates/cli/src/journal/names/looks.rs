//! Names that a person cannot tell apart.

use icu_properties::CodePointSetData;
use icu_properties::props::{Dash, DefaultIgnorableCodePoint};
use itertools::Itertools;
use unicode_normalization::UnicodeNormalization;

/// Cyrillic and Greek letters and curly quotes, and what each is drawn like.
const TWINS: [&str; 2] = [
    "АВЕКМНОРСТХІЈЅаеорсухіјѕΑΒΕΖΗΙΚΜΝΟΡΤΥΧο‘’“”", //
    "ABEKMHOPCTXIJSaeopcyxijsABEZHIKMNOPTYXo''\"\"",
];
/// What editors and keyboards put in the place of plain characters.
const STAND_INS: [(char, &[&str]); 3] = [
    ('-', &["\u{2010}", "\u{2011}", "\u{2012}", "\u{2013}", "\u{2014}", "\u{2212}", "\u{ff0d}"]),
    (' ', &["  ", "   ", "\t", "\u{a0}", "\u{2009}", "\u{202f}", "\u{3000}"]),
    ('\'', &["’"]),
];
/// What comes along unseen when text is copied.
const INVISIBLE: [&str; 8] =
    ["\u{ad}", "\u{200b}", "\u{200c}", "\u{200d}", "\u{200e}", "\u{200f}", "\u{2060}", "\u{feff}"];
/// From each visible character of ASCII to its full-width form.
const WIDENING: u32 = 0xfee0;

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

/// The likely spellings of a plain name. Earlier releases kept only the hash of a name as it was spelt.
pub fn disguises(name: &str) -> Vec<String> {
    let mut forms = Vec::new();
    for (usual, others) in STAND_INS.into_iter().filter(|it| name.contains(it.0)) {
        for other in others {
            forms.push(name.replace(usual, other));
            forms.extend(
                name.match_indices(usual).map(|(at, _)| [&name[..at], other, &name[at + 1..]].concat()),
            );
        }
    }
    for at in name.char_indices().map(|(at, _)| at).chain([name.len()]) {
        forms.extend(INVISIBLE.map(|unseen| [&name[..at], unseen, &name[at..]].concat()));
    }
    forms.push(format!("\u{202a}{name}\u{202c}"));
    for is_wide in
        [char::is_ascii_digit, char::is_ascii_alphabetic, char::is_ascii_alphanumeric, char::is_ascii_graphic]
    {
        let widen = |it| char::from_u32(u32::from(it) + WIDENING).filter(|_| is_wide(&it)).unwrap_or(it);
        forms.push(name.chars().map(widen).collect());
    }
    let twins = || TWINS[0].chars().zip(TWINS[1].chars());
    forms.push(name.chars().map(|it| twins().find(|twin| twin.1 == it).map_or(it, |twin| twin.0)).collect());
    forms.extend(
        twins().filter(|it| name.contains(it.1)).map(|(twin, latin)| name.replace(latin, &twin.to_string())),
    );
    forms.retain(|it| it != name);
    forms
}
