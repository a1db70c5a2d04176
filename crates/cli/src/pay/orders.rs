//! The payments that a file orders.
//!
//! A row is never passed over if it might have been meant as one, and never read as one if it might not.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use rayon::prelude::*;
use tessel_node::files;
use tessel_protocol::{Chain, Hash};

use crate::journal::{self, Terms};
use crate::table::{self, PLAIN_DIGITS, Table, may_name_a_wallet, whole_number};
use crate::wallet::{self, Named};

const MOST_ORDERS: usize = 1_000_000;
const FORM: &str = "id,to,amount or id,to,amount,tag";

pub struct Order {
    pub line: usize,
    pub name: String,
    pub id: Hash,
    pub terms: Terms,
}

/// Which cells hold what. A header may put them in any order, among others.
#[derive(Clone, Copy, PartialEq)]
struct Columns {
    id: usize,
    to: usize,
    amount: usize,
    tag: Option<usize>,
    all: usize,
}

/// A row, before its payee's address is worked out.
struct Row {
    line: usize,
    name: String,
    to: Named,
    amount: u64,
    tag: Option<u64>,
    cells: usize,
    /// Whether the amount and the next cell could be one number with a comma in it.
    may_be_split: bool,
}

#[derive(Default)]
struct Rows {
    columns: Option<Columns>,
    /// Whether a row above the first order looked like a header, and was not understood.
    has_strange_header: bool,
    /// With any empty ones at its end.
    header_cells: usize,
    rows: Vec<Row>,
}

pub fn read(path: &Path, chain: &Chain) -> Result<Vec<Order>> {
    let text = files::read_up_to(path, files::LARGE)?;
    let text = files::decode(&text);
    let Rows { rows, columns, .. } = table::read(path, &text, Rows::default)?;
    ensure!(!rows.is_empty(), "{} orders no payment; write a row of {FORM} for each", path.display());
    let at = |line| format!("{}, line {line}", path.display());
    let (mut lines, are_all_marked) = (HashMap::new(), rows.iter().all(|row| row.name.starts_with('#')));
    let narrowest = rows.iter().min_by_key(|row| row.cells).expect("there is a row");
    for Row { name, line, cells, may_be_split, .. } in &rows {
        ensure!(
            !may_be_split || *cells == narrowest.cells,
            "{}: it has more cells than line {}; if its amount has a comma, {PLAIN_DIGITS}, and otherwise give each row as many",
            at(*line),
            narrowest.line
        );
        if let Some(first) = lines.insert(name, line) {
            bail!("{}: line {first} has this id too; give each payment its own", at(*line));
        }
        ensure!(
            !name.starts_with("# ") && (are_all_marked || !name.starts_with('#')),
            "{}: it may be a comment, or a payment whose id starts with #; delete the row, or the #",
            at(*line)
        );
    }
    if let Some(row) = ambiguous(&rows).filter(|_| columns.is_none() && text.contains(',')) {
        bail!(
            "{}: its last two cells may be an amount with a comma, or an amount and a tag; for the first, {PLAIN_DIGITS}, \
             and for the second, begin the file with the line id,to,amount,tag",
            at(row.line)
        );
    }
    let order = |Row { line, name, to, amount, tag, .. }| {
        let checked = to.address_on(chain).and_then(|to| wallet::check_payee(to, chain).map(|()| to));
        let to = checked.with_context(|| at(line))?;
        ensure!(!to.is_weak(), "{}: anyone can sign for this address, which is a key of low order", at(line));
        Ok(Order { line, id: journal::id_of(&name), name, terms: Terms { to, amount, tag } })
    };
    rows.into_par_iter().map(order).collect::<Vec<_>>().into_iter().collect()
}

/// A row like `a,dev:1,2,500`, unless another shows that the file has tags, or writes thousands with no comma.
fn ambiguous(rows: &[Row]) -> Option<&Row> {
    let settles = |row: &Row| row.amount >= 1_000 || (row.tag.is_some() && !row.may_be_split);
    rows.iter().find(|row| row.may_be_split).filter(|_| !rows.iter().any(settles))
}

impl Table for Rows {
    const LEAST_CELLS: usize = 3;

    fn add(&mut self, row: &StringRecord, line: usize) -> Result<()> {
        let columns = self.columns.unwrap_or(Columns { id: 0, to: 1, amount: 2, tag: Some(3), all: 4 });
        let cell = |column| row.get(column).map_or("", table::trim);
        let amount = whole_number(cell(columns.amount));
        if amount.is_none() && !row.iter().any(may_name_a_wallet) {
            let named = Columns::named_in(row)?;
            if self.rows.is_empty() && !cell(0).starts_with("# ") {
                self.has_strange_header |= row.iter().filter(|cell| !cell.is_empty()).count() >= 3;
                self.columns = named.or(self.columns);
                self.header_cells = named.map_or(self.header_cells, |_| row.len());
            }
            // A title, a comment, or the header again, as where two files were joined.
            if self.rows.is_empty() && (self.columns.is_none() || named.is_some())
                || cell(0).starts_with("# ")
                || named == Some(columns)
            {
                return Ok(());
            }
        }
        ensure!(
            self.columns.is_some() || !self.has_strange_header,
            "no header above it names the columns id, to and amount; rename them"
        );
        table::check_quotes(row)?;
        let (name, to, tag) = (cell(columns.id), cell(columns.to), columns.tag.map_or("", cell));
        ensure!(!to.is_empty(), "it has no payee; each row must be {FORM}, and none a total");
        // A stray comma moves the later cells along. If the last may be empty, only their number shows that.
        let may_be_shifted = row.len() > self.header_cells.max(columns.all)
            && ![columns.id, columns.to, columns.amount].contains(&(columns.all - 1));
        ensure!(
            !may_be_shifted && row.iter().skip(columns.all).all(str::is_empty),
            "it has more cells than the {} expected; if text has a comma, quote it, and if a number has, {PLAIN_DIGITS}",
            columns.all
        );
        let to = Named::parse(to).context("the payee")?;
        let amount =
            amount.with_context(|| format!("the amount is not a whole number below 2^64; {PLAIN_DIGITS}"))?;
        ensure!(
            !(tag.starts_with('0') && tag.len() > 1 && tag.parse::<u64>().is_ok()),
            "the tag starts with 0, and may be the end of an amount that has a comma; take out the zeros, or the comma"
        );
        let bad_tag =
            || format!("the tag is not a whole number below 2^64; {PLAIN_DIGITS}, or leave it empty");
        let tag = (!tag.is_empty()).then(|| whole_number(tag).with_context(bad_tag)).transpose()?;
        check_name(name)?;
        ensure!(self.rows.len() < MOST_ORDERS, "a file may order {MOST_ORDERS} payments at most; split it");
        let group = cell(columns.amount + 1).split('.').next().unwrap_or_default();
        let may_be_split = amount < 1_000 && group.len() == 3 && whole_number(group).is_some();
        self.rows.push(Row { line, name: name.into(), to, amount, tag, cells: row.len(), may_be_split });
        Ok(())
    }

    fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

/// An id that saving has changed would be paid again.
fn check_name(name: &str) -> Result<()> {
    ensure!(!name.is_empty(), "it has no id, by which it is paid only once");
    ensure!(
        !(name.contains('.') && whole_number(name).is_some()),
        "the id looks like a whole number to which a program has added decimals; take them out"
    );
    ensure!(!name.contains('\u{fffd}'), "the id is not in UTF-8; save the file as \"CSV UTF-8\"");
    ensure!(
        !name.starts_with('"'),
        "the id starts with a quote; take out the quotes, or the space before them"
    );
    ensure!(
        !name.contains(char::is_control),
        "the id has a line break or a control character; take that out"
    );
    ensure!(
        !(name.contains(['+', '.']) && name.contains(['e', 'E']) && name.parse::<f64>().is_ok()),
        "the id looks like a long number that a spreadsheet has rounded; format that column as text, and fill it again"
    );
    Ok(())
}

impl Columns {
    fn named_in(header: &StringRecord) -> Result<Option<Self>> {
        let names = Vec::from_iter(header.iter().map(|cell| table::trim(cell).to_lowercase()));
        let find = |wanted: &[&str]| {
            let mut columns = (0..names.len()).filter(|&column| wanted.contains(&&*names[column]));
            let first = columns.next();
            ensure!(columns.next().is_none(), "two columns could be `{}`; rename one", wanted[0]);
            Ok(first)
        };
        let [id, to, amount, tag] = [&["id"][..], &["to", "address"], &["amount"], &["tag"]].map(find);
        let (Some(id), Some(to), Some(amount), tag) = (id?, to?, amount?, tag?) else { return Ok(None) };
        // A deposit that lacks its tag may be lost.
        ensure!(
            tag.is_some() || !names.iter().any(|name| name.contains("tag") || name.contains("memo")),
            "a column may hold tags; name it `tag` if it does, and otherwise without `tag` or `memo`"
        );
        let all = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        Ok(Some(Self { id, to, amount, tag, all }))
    }
}
