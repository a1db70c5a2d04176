//! Rows of cells, from a file as a person or a spreadsheet has saved it.

use std::path::Path;

use anyhow::Result;
use csv::{ReaderBuilder, StringRecord, Trim};

/// Spreadsheets choose by their language. None can be part of an address or a number, so at most one reads a file.
pub const DELIMITERS: [u8; 3] = *b",;\t";
pub const PLAIN_DIGITS: &str = "write it in plain digits, with no separator, decimals or exponent";

/// What is made of a file's rows.
pub trait Table {
    const LEAST_CELLS: usize;

    /// Takes a row that is not blank.
    fn add(&mut self, row: &StringRecord, line: usize) -> Result<()>;

    fn is_empty(&self) -> bool;
}

/// Reads the text of the file at `path` with whichever delimiter makes sense of it.
pub fn read<T: Table>(path: &Path, text: &str, new: impl Fn() -> T) -> Result<T> {
    let (mut errors, mut empty) = (Vec::new(), None);
    for delimiter in DELIMITERS {
        let (mut table, mut reader) = (new(), ReaderBuilder::new());
        let reader = reader.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        let refusal = reader.from_reader(text.as_bytes()).into_records().find_map(|row| {
            let row = row.expect("text in memory is UTF-8, and rows may have any length");
            // A row's position is before any empty lines above it.
            let above = |at: &csv::Position| {
                text.as_bytes()[at.byte() as usize..].iter().take_while(|&&it| it == b'\n').count()
            };
            let line = row.position().map_or(1, |at| at.line() as usize + above(at));
            let is_blank = row.iter().all(|cell| trim(cell).is_empty());
            let error = if is_blank { None } else { table.add(&row, line).err() }?;
            Some((line, row.len().min(T::LEAST_CELLS), error))
        });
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

/// Files that were joined have byte-order marks within.
pub fn trim(cell: &str) -> &str {
    cell.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}')
}

/// Three zeros after a point may be a thousand, and an exponent hides what a spreadsheet has rounded off.
pub fn whole_number(cell: &str) -> Option<u64> {
    cell.strip_suffix(".0").or(cell.strip_suffix(".00")).unwrap_or(cell).parse().ok()
}

/// Even with a typing mistake.
pub fn may_name_a_wallet(cell: &str) -> bool {
    let words = cell.split(|it: char| it.is_whitespace() || ",;\"".contains(it));
    words.into_iter().any(|word| {
        let lower = word.to_lowercase();
        lower.contains("tsl1") || lower.starts_with("dev:") || word.len() > 50 || word.ends_with(".key")
    }) || Path::new(cell).is_file()
}

pub fn check_quotes(row: &StringRecord) -> Result<()> {
    anyhow::ensure!(
        !row.iter().flat_map(|cell| cell.lines().skip(1)).any(may_name_a_wallet),
        "a quote opens here, and takes in the accounts below it; close it, or take it out"
    );
    Ok(())
}
