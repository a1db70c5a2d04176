//! A chain's first balances, from a file as a person or a spreadsheet has saved it.
//!
//! A row is never passed over if it might have been meant as an account.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use tessel_node::files;
use tessel_protocol::Account;

use crate::wallet::Named;

/// Spreadsheets choose by their language. None can be part of an address or a balance, so at most one reads a file.
const DELIMITERS: [u8; 3] = *b",;\t";
const LONGEST_LINE: usize = 4_096;

/// Which cells hold what. A header may put them in any order, among others.
#[derive(Clone, Copy)]
struct Columns {
    address: usize,
    balance: usize,
    all: usize,
}

struct Table {
    /// Without a header, the address and the balance are a row's only cells that are not empty.
    columns: Option<Columns>,
    accounts: Vec<Account>,
    is_development: bool,
}

pub fn read(path: &Path, is_development: bool) -> Result<Vec<Account>> {
    let (bytes, name) = (files::read_up_to(path, files::HUGE)?, path.display());
    let mut text = String::new();
    for (number, line) in (1..).zip(files::decode(&bytes).lines()) {
        ensure!(line.len() <= LONGEST_LINE, "{name}, line {number}: it has over {LONGEST_LINE} bytes");
        ensure!(
            !may_start_with_a_cell(line),
            "{name}, line {number}: it may be a comment, or a row whose first cell starts with #; put a space after \
             the # of a comment, and take it out of a cell"
        );
        text.extend([without_comment(line), "\n"]);
    }
    drop(bytes);
    let mut errors = Vec::new();
    for delimiter in DELIMITERS {
        let mut table = Table { columns: None, accounts: Vec::new(), is_development };
        let mut reader = ReaderBuilder::new();
        let reader = reader.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        let refusal = reader.from_reader(text.as_bytes()).into_records().find_map(|row| {
            let row = row.expect("text in memory is UTF-8, and rows may have any length");
            let error = table.add(&row).err()?;
            Some((row.position().map_or(0, |it| it.byte() as usize), row.len() > 1, error))
        });
        match refusal {
            None if errors.is_empty() || !table.accounts.is_empty() => return Ok(table.accounts),
            None => {}
            Some(refusal) => errors.push(refusal),
        }
    }
    // The file's own delimiter is one that splits the bad row, and got furthest. A comma comes last, as it may be a decimal one.
    let (at, _, error) =
        errors.into_iter().max_by_key(|&(at, splits, _)| (splits, at)).expect("the first has failed");
    // A row's position is before any empty lines above it.
    let line = 1 + text[..text.len() - text[at..].trim_start_matches('\n').len()].matches('\n').count();
    Err(error.context(format!("{name}, line {line}")))
}

/// A `#` starts none within quotes, or in a cell that comes before the row's wallet, as in `Fund #1`.
fn without_comment(line: &str) -> &str {
    let starts_one = |&(before, after): &(&str, &str)| {
        let is_before_wallet =
            !before.trim().is_empty() && !may_name_a_wallet(before) && may_name_a_wallet(after);
        before.matches('"').count() % 2 == 0 && !is_before_wallet
    };
    line.match_indices('#').map(|(at, _)| line.split_at(at)).find(starts_one).map_or(line, |it| it.0)
}

/// Whether its first `#` may be a spreadsheet's: a row's number, the heading of those, or an error in an address's place.
fn may_start_with_a_cell(line: &str) -> bool {
    let cells = line.strip_prefix('#').and_then(|it| it.split_once(DELIMITERS.map(char::from)));
    cells.is_some_and(|(first, rest)| match first {
        "" => !line.starts_with("#\t") && rest.to_lowercase().contains("address"),
        "N/A" | "REF!" | "VALUE!" | "NAME?" | "ERROR!" => true,
        _ => first.parse::<u64>().is_ok() && may_name_a_wallet(rest),
    })
}

impl Table {
    fn add(&mut self, row: &StringRecord) -> Result<()> {
        let cells = Vec::from_iter(row.iter().filter(|cell| self.columns.is_some() || !cell.is_empty()));
        let Columns { address, balance, all } =
            self.columns.unwrap_or(Columns { address: 0, balance: 1, all: 2 });
        let [owner, balance] =
            [address, balance].map(|column| cells.get(column).copied().unwrap_or_default());
        // Three zeros may be a thousand, and an exponent hides what a spreadsheet has rounded off.
        let digits = balance.strip_suffix(".0").or(balance.strip_suffix(".00")).unwrap_or(balance);
        if row.iter().all(|cell| cell.chars().all(|it| it.is_whitespace() || it == '\u{feff}')) {
            return Ok(());
        }
        if self.accounts.is_empty() && digits.parse::<u64>().is_err() && !row.iter().any(may_name_a_wallet) {
            self.columns = Columns::named_in(row).or(self.columns);
            return Ok(());
        }
        ensure!(
            !row.iter().flat_map(|cell| cell.lines().skip(1)).any(may_name_a_wallet),
            "a quote opens here, and takes in the accounts below it; close it, or take it out"
        );
        ensure!(!balance.is_empty(), "expected ADDRESS,BALANCE");
        let owner =
            Named::parse(owner).context("below any header, each row must be an account, and none a total")?;
        owner.check_use(self.is_development)?;
        let Some(balance) = digits.parse().ok().filter(|_| cells.iter().skip(all).all(|it| it.is_empty()))
        else {
            bail!(
                "the balance is not a whole number below 2^64, or more follows it; write it in plain digits, with no \
                 separator, decimals or exponent"
            )
        };
        self.accounts.push(Account { address: owner.address().context("the address")?, balance, nonce: 0 });
        Ok(())
    }
}

impl Columns {
    fn named_in(header: &StringRecord) -> Option<Self> {
        let find = |name: &str| header.iter().position(|cell| cell.eq_ignore_ascii_case(name));
        let all = header.iter().enumerate().filter(|(_, cell)| !cell.is_empty()).last()?.0 + 1;
        Some(Self { address: find("address")?, balance: find("balance").or_else(|| find("amount"))?, all })
    }
}

/// Even with a typing mistake.
fn may_name_a_wallet(cell: &str) -> bool {
    let words = cell.split(|it: char| it.is_whitespace() || ",;\"".contains(it));
    words.into_iter().any(|word| {
        let lower = word.to_lowercase();
        lower.contains("tsl1") || lower.starts_with("dev:") || word.len() > 50 || word.ends_with(".key")
    }) || Path::new(cell).is_file()
}
