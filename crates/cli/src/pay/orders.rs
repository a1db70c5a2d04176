//! The payments that a file orders.
//!
//! A row is never passed over if it might have been meant as one, and never read as one if it might not.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use itertools::Itertools;
use rayon::prelude::*;
use tessel_client::{Nodes, PayError};
use tessel_node::files;
use tessel_protocol::{Address, Chain, Hash};

use super::columns::Columns;
use super::ending::{self, Ending, Loss};
use super::numbered;
use crate::crossings;
use crate::journal::{self, Journal, Terms, Wanted};
use crate::orders::read_number;
use crate::patience::latest_proof;
use crate::table::{
    self, AS_TEXT, Comma, PLAIN_DIGITS, Source, Table, has_exponent, may_name_a_wallet, whole_number,
};
use crate::wallet::{self, Named};

const MOST_ORDERS: usize = 1_000_000;
const FORM: &str = "an order or an id, a payee, an amount and perhaps a tag";
/// What people put in front of a row to take it out.
const COMMENT_MARKS: [&str; 4] = ["#", "//", "--", ";"];
const MARKED: &str =
    "it may be a comment, or a payment; delete the row if it is paid or is not to be, and otherwise its mark";
const CUT_SHORT: &str =
    "so the file may have been cut short; get all of it, or if this is all, add a line break after it";
const ROUNDED: &str = "every long number ends in zeros, as if a spreadsheet had rounded it; format that column as text \
    and fill it again from its source, or if they are exact, put + before one";
const TWO_SERIES: &str = "it has both an `id` and an `order`, and only one can say whether it is paid; rename the column \
    that is not to count. Release 0.4.0 and earlier ones went by `id`, so finish by that any file that they began";
const OTHER_TAG: &str =
    "if that is the payee's tag, it belongs in a column `tag`, and if not, rename its column to `note`";

/// `Id` is `()` until the journal has been asked.
pub struct Order<Id = Hash> {
    pub line: usize,
    pub name: String,
    pub id: Id,
    pub terms: Terms,
    /// The order that its id spells, unless that has just been looked up.
    pub unchecked_number: Option<u64>,
}

pub struct Entries {
    orders: Vec<Order<()>>,
    /// The rows that are paid only if the journal has their ids already, and why.
    doubts: Vec<(usize, String)>,
    has_header: bool,
}

pub enum File {
    Named(Entries),
    /// With the row whose number a spreadsheet may have rounded, if only the chain can tell.
    Numbered(numbered::Rows, Option<usize>),
}

/// A row, before its payee's address is worked out.
struct Row {
    line: usize,
    /// An id as it is written, or an order's number in its shortest form.
    name: String,
    /// The order that this cell names, or would under the header `order`.
    number: Option<u64>,
    /// A column that may hold the tag that was meant.
    other_tag: Option<usize>,
    may_be_rounded: bool,
    /// The wallet in a column `from`, if that names one.
    from: Option<Named>,
    to: Named,
    amount: u64,
    tag: Option<u64>,
    ending: Ending,
    /// The column whose number may have a comma in it, and go on in the next cell.
    split: Option<usize>,
    /// The row's first cell, if that begins as a comment does.
    mark: Option<String>,
}

#[derive(Default)]
struct Rows {
    columns: Option<Columns>,
    /// The line of a row above the first order that has cells like a header or an order, and was read as neither.
    strange: Option<usize>,
    /// With any empty ones at its end.
    header_cells: usize,
    /// The comments and titles since the last header or order, with their lines.
    remarks: Vec<(usize, String)>,
    rows: Vec<Row>,
}

pub fn at(path: &Path, line: usize) -> String {
    format!("{}, line {line}", path.display())
}

pub fn read(path: &Path, total: Option<u128>, chain: &Chain, payer: Address) -> Result<File> {
    let text = files::read_up_to(path, files::LARGE)?;
    let Rows { rows, columns, .. } = table::read(path, &files::decode(&text), Rows::default)?;
    let Some(narrowest) = rows.iter().min_by_key(|row| row.ending.cells) else {
        bail!("{} orders no payment; write a row of {FORM} for each", path.display())
    };
    let sum: u128 = rows.iter().map(|row| u128::from(row.amount)).sum();
    if let Some(total) = total.filter(|&it| it != sum) {
        bail!("the rows of {} add up to {sum}, and --total is {total}; get all of the file", path.display());
    }
    let (mut lines, is_numbered) = (HashMap::new(), columns.is_some_and(|it| it.is_numbered()));
    let has_whole_row = rows.iter().any(|it| it.split.is_none());
    for row @ Row { name, line, .. } in &rows {
        let is_vouched_for = has_whole_row || total.is_some() && row.split == columns.map(|it| it.amount);
        check_commas(row, narrowest, columns, is_vouched_for).with_context(|| at(path, *line))?;
        if let Some(first) = lines.insert(journal::plain(name), line) {
            bail!(
                "{}: line {first} has this {} too; give each payment its own",
                at(path, *line),
                if is_numbered { "number" } else { "id" }
            );
        }
    }
    drop(lines);
    let mut doubts = Vec::from_iter(comments(&rows, columns.is_some()).map(|row| (row, MARKED.into())));
    doubts.extend(rows.iter().enumerate().filter_map(|(row, it)| {
        Some((row, format!("cell {} has a number that would not be sent; {OTHER_TAG}", it.other_tag? + 1)))
    }));
    let endings = rows.iter().map(|it| it.ending).collect_vec();
    if let Some(loss) = ending::doubt(&endings, columns, text.len(), total.is_some()) {
        let (row, doubt) = (rows.len() - 1, format!("it has no end, and {}, {CUT_SHORT}", loss.sign()));
        // What is left of an id may be another, which the journal has.
        ensure!(loss != Loss::Name, "{}: {doubt}", at(path, rows[row].line));
        doubts.push((row, doubt));
    }
    // A spreadsheet turns each digit after the 15th into a zero. One is that by chance a tenth of the time, and two seldom.
    let mut long = rows.iter().positions(|it| is_numbered && it.name.len() > table::SPREADSHEET_DIGITS);
    let zeros: usize = long.clone().map(|row| rows[row].name.len() - table::SPREADSHEET_DIGITS).sum();
    let rounded = long.clone().all(|row| rows[row].may_be_rounded).then(|| long.next()).flatten();
    doubts.extend(rounded.filter(|_| zeros > 1).map(|row| (row, ROUNDED.into())));
    let order = |Row { line, name, number, from, to, amount, tag, .. }: Row| {
        ensure!(
            from.and_then(|it| it.address().ok()).is_none_or(|it| it == payer),
            "{}: its column `from` names another wallet than --from; give each wallet its own file, or rename that column",
            at(path, line)
        );
        let checked = to.address_on(chain).and_then(|to| wallet::check_payee(to, chain).map(|()| to));
        let to = checked.with_context(|| at(path, line))?;
        ensure!(
            !to.is_weak(),
            "{}: anyone can sign for this address, which is a key of low order",
            at(path, line)
        );
        Ok(Order { line, id: (), name, terms: Terms { to, amount, tag }, unchecked_number: number })
    };
    let orders: Vec<_> = rows.into_par_iter().map(order).collect::<Vec<_>>().into_iter().try_collect()?;
    if !is_numbered {
        return Ok(File::Named(Entries { orders, doubts, has_header: columns.is_some() }));
    }
    if let Some((row, doubt)) = doubts.first() {
        bail!("{}: {doubt}", at(path, orders[*row].line));
    }
    let numbered =
        |it: Order<()>| (it.line, it.terms.as_order(it.unchecked_number.expect("each order has a number")));
    Ok(File::Numbered(orders.into_iter().map(numbered).collect(), rounded))
}

/// An id that the journal has is never refused for its form, since under another it would be paid again.
pub async fn identify(
    Entries { orders, doubts, has_header }: Entries,
    path: &Path,
    journal: &Journal,
    apart: &[String],
    nodes: &Nodes,
    account: Address,
    patience: Duration,
) -> Result<Vec<Order>> {
    let wanted = orders.iter().map(|it| Wanted { name: &it.name, terms: it.terms });
    let doubts = BTreeMap::from_iter(doubts);
    let place = |row: usize| {
        at(path, orders[row].line) + &doubts.get(&row).map(|it| format!(": {it}")).unwrap_or_default()
    };
    let ids = journal.identify(&Vec::from_iter(wanted), apart, place)?;
    if let Some(&row) = doubts.keys().find(|&&row| !ids[row].1) {
        bail!(place(row));
    }
    let may_be_numbered = !has_header && orders.iter().all(|it| it.unchecked_number.is_some());
    let has_orders = async {
        let proof = latest_proof(nodes, account, patience).await?;
        if proof.and_then(|it| it.settings).is_some_and(|it| it.policy.takes_orders || it.orders > 0) {
            return Ok(true);
        }
        // A chain that was founded after a fork has no settings to show it.
        match nodes.check_no_old_orders(account, Instant::now() + patience).await {
            Err(PayError::Undecided(error)) => Err(error),
            checked => Ok(checked.is_err()),
        }
    };
    // A file of orders that is split among workers loses its header, and the chain knows no ids.
    ensure!(
        !(may_be_numbered && ids.iter().all(|(_, is_known)| !is_known) && has_orders.await?),
        "{} has no header, and this wallet pays numbered orders, so its first column may be orders or ids; begin it \
         with the line order,to,amount,tag for the first, or id,to,amount,tag for the second",
        path.display()
    );
    let new = (0..orders.len()).filter(|&row| !ids[row].1);
    let (rows, new): (Vec<_>, Vec<_>) =
        new.filter_map(|row| Some((row, orders[row].terms.as_order(orders[row].unchecked_number?)))).unzip();
    crossings::check_ids(&new, nodes, account, patience, |index| (place(rows[index]), None)).await?;
    let order = |(Order { line, name, terms, unchecked_number, .. }, (id, is_known))| Order {
        line,
        name,
        id,
        terms,
        unchecked_number: unchecked_number.filter(|_| is_known),
    };
    Ok(orders.into_iter().zip(ids).map(order).collect())
}

fn is_marked(cell: &str) -> bool {
    let cell = journal::plain(cell);
    COMMENT_MARKS.iter().any(|mark| cell.starts_with(mark))
}

/// The rows whose marks may be there to take them out. Under a header, ids such as `#1001` have theirs by right, unless
/// others in the file go without.
fn comments(rows: &[Row], has_header: bool) -> impl Iterator<Item = usize> {
    let is_digit = |it: char| it.is_ascii_digit();
    let has_bare_ids = rows.iter().any(|it| it.mark.is_none());
    let has_bare_numbers = rows.iter().any(|it| it.mark.is_none() && it.name.starts_with(is_digit));
    let is_an_id = move |id: &str| match id.starts_with(is_digit) {
        true => !has_bare_numbers,
        false => !has_bare_ids && id.starts_with(char::is_alphabetic) && id.contains(is_digit),
    };
    let is_comment = move |mark: &String| !(has_header && mark.strip_prefix('#').is_some_and(is_an_id));
    rows.iter().positions(move |it| it.mark.as_ref().is_some_and(is_comment))
}

/// `2,500` is two cells only if a header names both, the second holds no remarks, and the row is as long as it should be.
/// Unless the second is the tag, something must also vouch for it: a row that plainly has that column, or a total.
fn check_commas(row: &Row, narrowest: &Row, columns: Option<Columns>, is_vouched_for: bool) -> Result<()> {
    let Some(split) = row.split else { return Ok(()) };
    ensure!(
        row.ending.cells == narrowest.ending.cells,
        "it has more cells than line {}; if a number has a comma, {PLAIN_DIGITS}, and otherwise give each row as many",
        narrowest.line
    );
    let Some(columns) = columns else {
        bail!(
            "its last two cells may be an amount with a comma, or an amount and a tag; for the first, {PLAIN_DIGITS}, \
             and for the second, begin the file with the line id,to,amount,tag"
        )
    };
    ensure!(
        row.ending.cells >= columns.all
            && !columns.is_remark(split + 1)
            && (is_vouched_for || columns.tag == Some(split + 1)),
        "cells {} and {} may be one number with a comma; if so, {PLAIN_DIGITS}, and if not, put the second in quotes, \
         or move its column",
        split + 1,
        split + 2
    );
    Ok(())
}

/// Even one that saving has spoilt.
fn may_be_an_order(cell: &str) -> bool {
    read_number(cell).is_ok() || has_exponent(cell) || table::is_digits(&cell.replace([',', '.', ' '], ""))
}

fn read_tag(cell: &str) -> Result<Option<u64>> {
    if cell.is_empty() {
        return Ok(None);
    }
    ensure!(
        !(cell.starts_with('0') && cell.len() > 1 && table::is_digits(cell)),
        "the tag starts with 0, and may be the end of an amount that has a comma; take out the zeros, or the comma"
    );
    ensure!(!has_exponent(cell), "the tag is a number that a spreadsheet has rounded; {AS_TEXT}");
    ensure!(
        !table::may_be_rounded(cell.split('.').next().unwrap_or(cell)),
        "the tag ends in zeros, like a long number that a spreadsheet has rounded; {AS_TEXT}, or if it is exact, put + \
         before it"
    );
    let bad_tag = || format!("the tag is not a whole number below 2^64; {PLAIN_DIGITS}, or leave it empty");
    whole_number(cell).with_context(bad_tag).map(Some)
}

impl Table for Rows {
    const LEAST_CELLS: usize = 3;

    fn add(&mut self, row: &StringRecord, source: Source) -> Result<()> {
        let (columns, line) = (self.columns.unwrap_or(Columns::USUAL), source.line);
        let cell = |column| row.get(column).map_or("", table::trim);
        let amount = whole_number(cell(columns.amount));
        if amount.is_none() && !row.iter().any(may_name_a_wallet) {
            let named = Columns::named_in(row)?;
            if self.rows.is_empty() && !cell(0).starts_with("# ") {
                let has_cells =
                    row.len() >= Self::LEAST_CELLS && row.iter().filter(|it| !it.is_empty()).count() > 1;
                self.strange = has_cells.then_some(line).or(self.strange);
                ensure!(
                    named.zip(self.columns).is_none_or(|(this, above)| this == above),
                    "a header above it names other columns; delete the one that is wrong"
                );
                self.columns = named.or(self.columns);
                self.header_cells = named.map_or(self.header_cells, |_| row.len());
            }
            // A title, a comment, or the header again, as where two files were joined.
            if self.rows.is_empty() && (self.columns.is_none() || named.is_some())
                || cell(0).starts_with("# ")
                || named == Some(columns)
            {
                match named.is_some() && named == self.columns {
                    true => self.remarks.clear(),
                    false => self.remarks.push((line, source.text.into())),
                }
                return Ok(());
            }
        }
        if let Some((remark, _)) = self.remarks.drain(..).find(|(_, text)| columns.are_contradicted_by(text))
        {
            bail!(
                "line {remark} names other columns than this row would be read by; make that the header, with no #, or delete it"
            );
        }
        if let (None, Some(strange)) = (self.columns, self.strange) {
            bail!(
                "no header above it names the columns order or id, to and amount, and line {strange} may be a payment or a header; \
                 mend that line, or delete it"
            );
        }
        table::check_quotes(row)?;
        let first = (0..row.len()).find(|&column| !cell(column).is_empty()).unwrap_or(0);
        ensure!(first == columns.id || !is_marked(cell(first)), MARKED);
        let (name, to, tag) = (cell(columns.id), cell(columns.to), columns.tag.map_or("", cell));
        ensure!(
            columns.is_numbered() || columns.order.is_none_or(|it| !may_be_an_order(cell(it))),
            TWO_SERIES
        );
        ensure!(!to.is_empty(), "it has no payee; each row must be {FORM}, and none a total");
        // A stray comma moves the later cells along. If the last may be empty, only their number shows that.
        let may_be_shifted = row.len() > self.header_cells.max(columns.all)
            && ![columns.id, columns.to, columns.amount].contains(&(columns.all - 1));
        ensure!(
            !may_be_shifted && row.iter().skip(columns.all).all(str::is_empty),
            "it has more cells than the {} expected; if text has a comma, quote it, and if a number has, {PLAIN_DIGITS}",
            columns.all
        );
        let amount =
            amount.with_context(|| format!("the amount is not a whole number below 2^64; {PLAIN_DIGITS}"))?;
        [cell(columns.amount), tag].into_iter().try_for_each(table::check_exact)?;
        let (to, tag) = Named::payee(to, read_tag(tag)?).context("the payee")?;
        let may_be_rounded = table::may_be_rounded(name);
        let name: String =
            if columns.is_numbered() { read_number(name)?.to_string() } else { check_name(name)?.into() };
        let (number, other_tag) = (read_number(&journal::plain(&name)).ok(), columns.rival_of_tag(row, tag));
        ensure!(self.rows.len() < MOST_ORDERS, "a file may order {MOST_ORDERS} payments at most; split it");
        let mut numbers = [Some(columns.amount), columns.tag].into_iter().flatten().sorted().rev();
        let may_split = |column| match source.comma_after(row, column) {
            // An amount and a short tag are just what a row should have, and a tag has no decimals.
            Some(Comma::Decimal) => column == columns.amount && columns.tag != Some(column + 1),
            comma => comma.is_some(),
        };
        let split = numbers.find(|&column| may_split(column) && columns.fit_if_joined(row, column));
        let from = columns.from.and_then(|column| Named::parse(cell(column)).ok());
        // The quotes of `="17"` are within the cell, where the first looks like the last.
        let is_quoted = source.text.ends_with('"') && !["=", "=\""].contains(&cell(row.len() - 1));
        let ending = Ending { cells: row.len(), is_quoted, has_line_break: source.text.ends_with('\n') };
        let mark = is_marked(cell(first)).then(|| journal::plain(cell(first)));
        self.rows.push(Row {
            line,
            name,
            number,
            other_tag,
            may_be_rounded,
            from,
            to,
            amount,
            tag,
            ending,
            split,
            mark,
        });
        Ok(())
    }

    fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

/// An id that saving has changed would be paid again.
fn check_name(name: &str) -> Result<&str> {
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
    ensure!(!has_exponent(name), "the id looks like a long number that a spreadsheet has rounded; {AS_TEXT}");
    Ok(name)
}
