//! What becomes of a name with letters beyond ASCII if its file is read, or saved, in another encoding than UTF-8.
//!
//! These take a name as it is spelt, since its plain form has other bytes.

use encoding_rs::{Encoding, WINDOWS_1252};
use itertools::Itertools;

/// What spreadsheets take a file for, by the system and its language. The SDK has the same list.
const CODE_PAGES: [&Encoding; 15] = {
    use encoding_rs::*;
    [
        WINDOWS_1250,
        WINDOWS_1251,
        WINDOWS_1252,
        WINDOWS_1253,
        WINDOWS_1254,
        WINDOWS_1255,
        WINDOWS_1256,
        WINDOWS_1257,
        WINDOWS_1258,
        WINDOWS_874,
        MACINTOSH,
        SHIFT_JIS,
        GBK,
        BIG5,
        EUC_KR,
    ]
};
/// How many times a file may have been misread and saved.
const MOST_MISREADINGS: usize = 2;

/// Each change in both directions.
pub fn other_forms(name: &str) -> impl Iterator<Item = String> {
    let misread = |page: &'static Encoding, name: &str| {
        Some(page.decode_without_bom_handling(name.as_bytes()).0.into())
    };
    forward_forms(name).chain(repeatedly(name, misread))
}

/// What it was before it was misread, and what is left if its letters are lost. Of two forms, one is among the other's.
pub fn forward_forms(name: &str) -> impl Iterator<Item = String> {
    let mended = |page: &'static Encoding, name: &str| match page.encode(name) {
        (bytes, _, false) => String::from_utf8(bytes.into()).ok(),
        _ => None,
    };
    let is_western = |letter: char| !WINDOWS_1252.encode(letter.encode_utf8(&mut [0; 4])).2;
    let lost = [false, true].into_iter().filter(|_| !name.is_ascii()).map(move |keeps_western| {
        name.replace(|it: char| !(it.is_ascii() || keeps_western && is_western(it)), "?")
    });
    // A letter's last bytes may have been misread as no-break spaces, which are trimmed from a cell.
    let ends = ["\u{a0}", "\u{a0}\u{a0}"].into_iter().filter(|_| name.ends_with(|it: char| !it.is_ascii()));
    let untrimmed = ends.flat_map(move |end| repeatedly(&format!("{name}{end}"), mended).collect_vec());
    repeatedly(name, mended).chain(untrimmed).chain(lost)
}

fn repeatedly(
    name: &str,
    change: fn(&'static Encoding, &str) -> Option<String>,
) -> impl Iterator<Item = String> {
    let pages = CODE_PAGES.into_iter().filter(|_| !name.is_ascii());
    let forms = move |page| std::iter::successors(change(page, name), move |it| change(page, it));
    pages.flat_map(move |page| forms(page).take(MOST_MISREADINGS)).dedup()
}
