//! A chain's first balances, from a file as a person or a spreadsheet has saved it.
//!
//! A row is never passed over if it might have been meant as an account.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use tessel_node::files;
use tessel_protocol::Account;

use crate::table::{self, DELIMITERS, PLAIN_DIGITS, Source, Table, may_name_a_wallet, whole_number};
use crate::wallet::{self, Named};

const LONGEST_LINE: usize = 4_096;

/// Which cells hold what. A header may put them in any order, among others.
#[derive(Clone, Copy)]
struct Columns {
    address: usize,
    balance: usize,
    all: usize,
}

struct Accounts {
    /// Without a header, the address and the balance are a row's only cells that are not empty.
    columns: Option<Columns>,
    accounts: Vec<Account>,
    is_development: bool,
    /// `tessel state` lists what accounts held on an earlier chain, where anyone could pay a development wallet.
    is_carried_over: bool,
}

pub fn read(path: &Path, is_development: bool) -> Result<Vec<Account>> {
    let (bytes, name) = (files::read_up_to(path, files::HUGE)?, path.display());
    let (mut text, is_carried_over) = (String::new(), bytes.starts_with(b"# chain "));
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
    Ok(table::read(path, &text, || Accounts {
        columns: None,
        accounts: Vec::new(),
        is_development,
        is_carried_over,
    })?
    .accounts)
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

impl Table for Accounts {
    const LEAST_CELLS: usize = 2;

    fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    fn add(&mut self, row: &StringRecord, source: Source) -> Result<()> {
        let cells = Vec::from_iter(row.iter().filter(|cell| self.columns.is_some() || !cell.is_empty()));
        let Columns { address, balance, all } =
            self.columns.unwrap_or(Columns { address: 0, balance: 1, all: 2 });
        let may_be_split = address < balance && source.comma_after(row, balance).is_some();
        let [owner, balance] =
            [address, balance].map(|column| cells.get(column).copied().unwrap_or_default());
        if self.accounts.is_empty() && whole_number(balance).is_none() && !row.iter().any(may_name_a_wallet) {
            self.columns = Columns::named_in(row).or(self.columns);
            return Ok(());
        }
        table::check_quotes(row)?;
        ensure!(!balance.is_empty(), "expected ADDRESS,BALANCE");
        let owner =
            Named::parse(owner).context("below any header, each row must be an account, and none a total")?;
        owner.check_use(self.is_development)?;
        table::check_exact(balance)?;
        let Some(balance) = whole_number(balance).filter(|_| cells.iter().skip(all).all(|it| it.is_empty()))
        else {
            bail!("the balance is not a whole number below 2^64, or more follows it; {PLAIN_DIGITS}")
        };
        ensure!(
            !may_be_split,
            "the balance and the next cell may be one number with a comma; if so, {PLAIN_DIGITS}, and if not, put the \
             next cell in quotes"
        );
        let address = owner.address().context("the address")?;
        wallet::check_payee_use(address, self.is_development || self.is_carried_over)?;
        self.accounts.push(Account { address, balance, nonce: 0 });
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
