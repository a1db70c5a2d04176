//! Whether a file whose last line has no break may have been cut short.
//!
//! Many programs write no last break, and a cut file is byte for byte a whole one with a shorter last cell. So these signs
//! are only those that under one whole file in a thousand shows. Journal 561 has the rates, and what is missed.

use itertools::Itertools;

/// A full disk, or a writer that dies, leaves whole blocks of this size.
const BLOCK_BYTES: usize = 4096;
/// How many rows must come before the last, to show what is usual for an id, and for an amount or a tag.
const LEAST_IDS: usize = 4;
const LEAST_NUMBERS: usize = 8;

/// How a row ends.
#[derive(Clone, Copy)]
pub struct Ending {
    pub cells: usize,
    /// The length of its last cell.
    pub width: usize,
    pub last: Last,
    pub has_line_break: bool,
}

/// What a cut within a row's last cell would change.
#[derive(Clone, Copy)]
pub enum Last {
    Id,
    Number,
    /// It is a note, a payee with a checksum, or closed by a quote.
    Nothing,
}

/// The sign of a cut, in a file of so many `bytes` whose header has `named` columns.
pub fn doubt(rows: &[Ending], named: usize, bytes: usize) -> Option<&'static str> {
    let (last, above) = rows.split_last().filter(|(last, _)| !last.has_line_break)?;
    let widths = || above.iter().filter(|it| it.cells == last.cells).map(|it| it.width);
    let is_short = match last.last {
        Last::Id => {
            widths().count() >= LEAST_IDS && widths().all_equal() && widths().all(|it| it > last.width)
        }
        Last::Number => {
            widths().count() >= LEAST_NUMBERS && last.width > 0 && widths().all(|it| it >= last.width + 2)
        }
        Last::Nothing => false,
    };
    if last.cells < above.last().map_or(named, |it| it.cells) {
        Some("fewer cells than the line above")
    } else if is_short {
        Some("a last cell that is shorter than all those above it")
    } else {
        bytes.is_multiple_of(BLOCK_BYTES).then_some("the file ends just where a disk's block does")
    }
}
