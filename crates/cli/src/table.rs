//! Rows of cells, from a file as a person or a spreadsheet has saved it.

use std::path::Path;

use anyhow::{Result, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};

/// Spreadsheets choose by their language. None can be part of an address or a number, so at most one reads a file.
pub const DELIMITERS: [u8; 3] = *b",;\t";
pub const PLAIN_DIGITS: &str = "write it in plain digits, with no separator, decimals or exponent";
pub const AS_TEXT: &str = "format that column as text, and fill it again from its source";

/// A spreadsheet keeps this many digits of a number, and turns the rest into zeros.
pub const SPREADSHEET_DIGITS: usize = 15;

/// Where a row comes from.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub line: usize,
    /// The row as it is written, with its quotes and its line's end.
    pub text: &'a str,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Comma {
    /// As in `2,500` or `2,500.00`.
    Thousands,
    /// As in `12,50`. No currency has more than three decimals.
    Decimal,
}

/// What is made of a file's rows.
pub trait Table {
    const LEAST_CELLS: usize;

    /// Takes a row that is not blank.
    fn add(&mut self, row: &StringRecord, source: Source) -> Result<()>;

    fn is_empty(&self) -> bool;
}

/// Reads the text of the file at `path` with whichever delimiter makes sense of it.
pub fn read<T: Table>(path: &Path, text: &str, new: impl Fn() -> T) -> Result<T> {
    let (mut errors, mut empty) = (Vec::new(), None);
    for delimiter in DELIMITERS {
        let (mut table, mut reader, mut row) = (new(), reader_of(text, delimiter), StringRecord::new());
        let mut refusal = None;
        while refusal.is_none()
            && reader.read_record(&mut row).expect("text in memory is UTF-8, and rows may have any length")
        {
            // A row's position is before any empty lines above it.
            let (start, end) = (row.position().expect("it was read"), reader.position());
            let spanned = &text[start.byte() as usize..end.byte() as usize];
            let written = spanned.trim_start_matches('\n');
            let source =
                Source { line: start.line() as usize + spanned.len() - written.len(), text: written };
            if row.iter().all(|cell| trim(cell).is_empty()) {
                continue;
            }
            let added = table.add(&row, source).and_then(|()| {
                ensure!(
                    end.byte() < text.len() as u64
                        || table.is_empty()
                        || !ends_in_a_quote(written, delimiter),
                    "a quote opens here and never closes, so the file may have been cut short; get all of it"
                );
                Ok(())
            });
            refusal = added.err().map(|error| (source.line, row.len().min(T::LEAST_CELLS), error));
        }
        match refusal {
            None if table.is_empty() => empty = Some(table),
            None => return Ok(table),
            Some(refusal) => errors.push(refusal),
        }
    }
    // The file's own delimiter is one that splits the bad row, and got furthest. A comma comes last, as it may be a decimal one.
    match errors.into_iter().max_by_key(|&(line, cells, _)| (cells, line)) {
        Some((line, _, error)) => Err(error.context(format!("{}, line {line}", path.display()))),
        None => Ok(empty.unwrap_or_else(new)),
    }
}

fn reader_of(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes())
}

/// The reader closes a quote at the end of its input. But one that is open takes in a further line.
fn ends_in_a_quote(row: &str, delimiter: u8) -> bool {
    reader_of(&format!("{row}\nmore"), delimiter).records().count() == 1
}

impl Source<'_> {
    /// Whether this cell and the next are written like one number with a comma in it.
    pub fn comma_after(&self, row: &StringRecord, column: usize) -> Option<Comma> {
        let [number, next] = [column, column + 1].map(|column| row.get(column).map_or("", trim));
        let number = number.strip_prefix('+').unwrap_or(number);
        let (digits, rest) = next.split_at(next.find(|it: char| !it.is_ascii_digit()).unwrap_or(next.len()));
        let is_joined = || self.text.replace(' ', "").contains(&format!("{number},{digits}"));
        if !(is_digits(number) && (1..=3).contains(&digits.len()) && is_joined()) {
            return None;
        }
        // Such as nothing, `€` or `EUR`.
        let is_unit = rest.trim().chars().count() <= 3 && !rest.contains(|it: char| it.is_ascii_digit());
        // India writes 2,50,000.
        let is_lakh =
            digits.len() == 2 && row.get(column + 2).is_some_and(|it| it.len() > 1 && is_digits(it));
        match number.len() <= 3 && (digits.len() == 3 || is_lakh) && (is_unit || rest.starts_with(['.', ' ']))
        {
            true => Some(Comma::Thousands),
            false => is_unit.then_some(Comma::Decimal),
        }
    }
}

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

pub fn has_exponent(cell: &str) -> bool {
    cell.contains(['+', '.']) && cell.contains(['e', 'E']) && cell.replace(',', ".").parse::<f64>().is_ok()
}

pub fn may_be_rounded(cell: &str) -> bool {
    is_digits(cell)
        && cell.len() > SPREADSHEET_DIGITS
        && cell.trim_end_matches('0').len() <= SPREADSHEET_DIGITS
}

/// Files that were joined have byte-order marks within.
pub fn trim(cell: &str) -> &str {
    cell.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}')
}

/// Three zeros after a point may be a thousand, and an exponent hides what a spreadsheet has rounded off.
pub fn whole_number(cell: &str) -> Option<u64> {
    cell.strip_suffix(".0").or(cell.strip_suffix(".00")).unwrap_or(cell).parse().ok()
}

/// Programs write decimals after a float, which from 2^53 on does not hold every whole number.
pub fn check_exact(cell: &str) -> Result<()> {
    ensure!(
        !cell.contains('.') || whole_number(cell).is_none_or(|it| it < 1 << f64::MANTISSA_DIGITS),
        "a long number has decimals, so it may have been rounded; fill its column again from its source, as text"
    );
    Ok(())
}

/// Even with a typing mistake.
pub fn may_name_a_wallet(cell: &str) -> bool {
    let words = cell.split(|it: char| it.is_whitespace() || ",;\"".contains(it));
    words.into_iter().any(|word| {
        let lower = word.to_lowercase();
        lower.contains("tsl1")
            || lower.contains("tslt1")
            || lower.starts_with("dev:")
            || word.len() > 50
            || word.ends_with(".key")
    }) || Path::new(cell).is_file()
}

pub fn check_quotes(row: &StringRecord) -> Result<()> {
    ensure!(
        !row.iter().flat_map(|cell| cell.lines().skip(1)).any(may_name_a_wallet),
        "a quote opens here, and takes in the accounts below it; close it, or take it out"
    );
    Ok(())
}
