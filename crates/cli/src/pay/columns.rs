//! Which cells of a payroll's rows hold what.

use anyhow::{Result, ensure};
use csv::StringRecord;

use crate::table::{self, DELIMITERS, may_name_a_wallet, whole_number};

const REMARKS: [&str; 4] = ["note", "comment", "remark", "description"];
/// What some exchanges call a tag, and books call other numbers.
const REFERENCES: [&str; 12] = [
    "reference",
    "ref",
    "refno",
    "refnumber",
    "referenceid",
    "referenceno",
    "referencenumber",
    "paymentreference",
    "paymentid",
    "extraid",
    "dt",
    "dtno",
];

/// A header may put them in any order, among others.
#[derive(Clone, Copy, PartialEq)]
pub struct Columns {
    pub id: usize,
    /// The same as `id`, unless the header has both.
    pub order: Option<usize>,
    pub to: usize,
    pub amount: usize,
    pub tag: Option<usize>,
    pub from: Option<usize>,
    pub all: usize,
    /// A bit for each column of free text, which people often leave out of a row.
    remarks: u64,
    /// The same for the other columns whose names say that they may hold tags.
    other_tags: u64,
}

impl Columns {
    pub const USUAL: Self = Self {
        id: 0,
        order: None,
        to: 1,
        amount: 2,
        tag: Some(3),
        from: None,
        all: 4,
        remarks: 0,
        other_tags: 0,
    };

    pub fn named_in(header: &StringRecord) -> Result<Option<Self>> {
        let names = Vec::from_iter(header.iter().map(|cell| table::trim(cell).to_lowercase()));
        let find = |wanted: &[&str]| {
            let mut columns = (0..names.len()).filter(|&column| wanted.contains(&&*names[column]));
            let first = columns.next();
            ensure!(columns.next().is_none(), "two columns could be `{}`; rename one", wanted[0]);
            Ok(first)
        };
        let [id, to, amount, tag] = [&["id"][..], &["to", "address"], &["amount"], &["tag"]].map(find);
        let order = find(&["order"])?;
        let id = id?.or(order);
        let (Some(id), Some(to), Some(amount), tag) = (id, to?, amount?, tag?) else { return Ok(None) };
        ensure!(
            !["height", "nonce"].iter().all(|name| names.iter().any(|it| it == name)),
            "this is a statement of transfers that are paid already, by its columns `height` and `nonce`; name the file \
             of payments"
        );
        // A deposit that lacks its tag may be lost.
        ensure!(
            tag.is_some() || !names.iter().any(|name| is_a_tags_name(name)),
            "a column may hold tags; name it `tag` if it does, and otherwise without `tag`, `memo` or `DT`"
        );
        let all = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        let from = names.iter().position(|name| name == "from");
        let bits = |has: &dyn Fn(&str) -> bool| {
            names.iter().take(64).rev().fold(0, |bits, name| bits << 1 | u64::from(has(name)))
        };
        let remarks = bits(&|name| REMARKS.iter().any(|word| name.contains(word)));
        let other_tags = bits(&|name| match tag {
            Some(_) => name != "tag" && is_a_tags_name(name),
            None => REFERENCES.contains(&&*name.replace(|it: char| !it.is_alphabetic(), "")),
        });
        Ok(Some(Self { id, order, to, amount, tag, from, all, remarks, other_tags }))
    }

    /// A column that is not read, and in which this row has a number that may be meant in place of its `tag`.
    pub fn rival_of_tag(&self, row: &StringRecord, tag: Option<u64>) -> Option<usize> {
        let is_number = |cell: &str| {
            cell.contains(|it: char| it.is_numeric())
                && (!cell.contains(char::is_alphabetic) || table::has_exponent(cell))
        };
        // With no column `tag`, one can have come only with the address, and a reference is then something else.
        let is_rival = |cell: &str| {
            is_number(cell) && tag.is_none_or(|tag| self.tag.is_some() && whole_number(cell) != Some(tag))
        };
        row.iter()
            .take(64)
            .enumerate()
            .position(|(column, cell)| self.other_tags >> column & 1 == 1 && is_rival(table::trim(cell)))
    }

    /// Whether its rows go by orders' numbers, and not by names.
    pub fn is_numbered(&self) -> bool {
        self.order == Some(self.id)
    }

    pub fn is_remark(&self, column: usize) -> bool {
        column < 64 && self.remarks >> column & 1 == 1
    }

    /// Whether a comment or a title is a list of columns that has the amount or the tag elsewhere, or the other series.
    pub fn are_contradicted_by(&self, remark: &str) -> bool {
        let remark = remark.to_lowercase();
        let cells = remark.split(DELIMITERS.map(char::from));
        let names = Vec::from_iter(cells.map(|it| it.trim_matches(|it: char| !it.is_alphanumeric())));
        let [amount, tag] = ["amount", "tag"].map(|name| names.iter().position(|it| *it == name));
        let is_tag_renamed =
            self.tag.and_then(|tag| names.get(tag)).is_some_and(|it| !it.is_empty() && !it.contains("tag"));
        let other_series = if self.is_numbered() { "id" } else { "order" };
        names.len() >= 3
            && (amount.is_some() && names.get(self.id) == Some(&other_series)
                || amount.is_some_and(|amount| amount != self.amount || is_tag_renamed)
                || tag.is_some_and(|tag| Some(tag) != self.tag))
    }

    /// Whether the row would be an order too, if this column's cell and the next were one.
    pub fn fit_if_joined(&self, row: &StringRecord, joined: usize) -> bool {
        let cell = |column| row.get(column + usize::from(column > joined)).map_or("", table::trim);
        let tag = self.tag.map_or("", cell);
        !cell(self.id).is_empty()
            && may_name_a_wallet(cell(self.to))
            && whole_number(cell(self.amount)).is_some()
            && (tag.is_empty() || whole_number(tag).is_some())
    }
}

/// As in `Destination Tag`, `destTagId`, `memo_id` or `DT`, and not in `percentage`.
fn is_a_tags_name(name: &str) -> bool {
    let is_tag = |word: &str| word.trim_end_matches('s').trim_end_matches("tage").contains("tag");
    name == "dt" || name.contains("memo") || name.split(|it: char| !it.is_alphabetic()).any(is_tag)
}
