//! Whether a file whose last line has no break may have been cut short.
//!
//! A cut file is byte for byte a whole one with a shorter last row. So that row is paid only if no longer one could have
//! ordered another payment.

use super::columns::Columns;

/// A full disk, or a writer that dies, leaves whole blocks of this size.
const BLOCK_BYTES: usize = 4096;

/// How a row ends.
#[derive(Clone, Copy)]
pub struct Ending {
    pub cells: usize,
    pub is_quoted: bool,
    pub has_line_break: bool,
}

/// What a cut may have taken.
#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    /// The end of an id or an order, which leaves the name of another payment.
    Name,
    Tag,
    Amount,
    Rows,
}

impl Loss {
    pub fn sign(self) -> &'static str {
        match self {
            Self::Name => "its id or order may be only a part of one",
            Self::Tag => "it may have lost its tag, or a part of that",
            Self::Amount => "its amount may be only a part of one",
            Self::Rows => "it has fewer cells than the line above, or ends just where a disk's block does",
        }
    }
}

/// For a file of so many `bytes`. One that `adds_up` to its user's total has all its rows and amounts.
pub fn doubt(rows: &[Ending], header: Option<Columns>, bytes: usize, adds_up: bool) -> Option<Loss> {
    let (last, above) = rows.split_last().filter(|(last, _)| !last.has_line_break)?;
    let Columns { id, amount, tag, all, .. } = header.unwrap_or(Columns::USUAL);
    let is_open = |column: usize| column + usize::from(!last.is_quoted) >= last.cells;
    // With no header, only the rows show that a file has tags.
    let tag = tag.filter(|&tag| header.is_some() || !adds_up || rows.iter().any(|it| it.cells > tag));
    let is_short = last.cells < above.last().map_or(all, |it| it.cells);
    [
        (Loss::Name, is_open(id)),
        (Loss::Amount, is_open(amount) && !adds_up),
        (Loss::Tag, tag.is_some_and(is_open)),
        (Loss::Rows, (is_short || bytes.is_multiple_of(BLOCK_BYTES)) && !adds_up),
    ]
    .into_iter()
    .find_map(|(loss, is_possible)| is_possible.then_some(loss))
}
