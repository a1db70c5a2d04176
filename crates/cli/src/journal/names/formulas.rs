//! Exports write a name as a formula, such as `="0017"`. That keeps it only until the file is next saved.

use itertools::Either;

pub fn formula(text: &str) -> String {
    format!("=\"{text}\"")
}

pub fn text_of(name: &str) -> Option<&str> {
    name.strip_prefix("=\"")?.strip_suffix('"')
}

/// A name's `forms`, and those of its text if it is a formula, or else each of them as a formula too.
///
/// No saving changes the text and leaves the formula, so `="1.1"` is no form of `="1.10"`.
pub fn through<'a, T: Copy, I: Iterator<Item = (String, T)>>(
    name: &'a str,
    forms: impl Fn(&'a str) -> I,
) -> impl Iterator<Item = (String, T)> {
    match text_of(name) {
        Some(text) => Either::Left(forms(name).chain(forms(text))),
        None => Either::Right(forms(name).flat_map(|(it, with)| [(formula(&it), with), (it, with)])),
    }
}
