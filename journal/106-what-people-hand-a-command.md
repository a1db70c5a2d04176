# 106. How are files, URLs and slips read?

2027-01-08

**The problem.** Files from Windows and spreadsheets were refused for the wrong reason, or misread: with CR line ends, a comment swallowed every account. Errors quoted keys and mnemonics. A provider's URL did not work, and was printed with its key.

**Text** goes through one function, `files::decode`: `encoding_rs`, and then one kind of line end. Every read has a limit, which is checked before the file is read.

**Balances.** The `csv` crate is run with a comma, a semicolon and a tab, and the first that reads every row wins. No address or number can hold any of them, so two cannot both succeed. The danger is the header: a rule such as
"skip rows until one parses" drops a first account that has a typing mistake. A row is a heading only if nothing in it resembles a wallet and its second cell is no number. `1,000` is refused, since it is a thousand in one country and one in the next.
At first the error came from the delimiter that got furthest, which blamed line 2 for a mistake in line 1. It now comes from one that splits the bad row.
Of some 170 altered copies of a balances file, a receipt, a mnemonic and a passphrase, none was misread. An empty column and `1000.0` were refused, and are now read. `1E+06` stays refused, since a spreadsheet writes 1,234,567,891,234 as `1.23457E+12`.

**A mark in a passphrase** cannot just be dropped, since wallets exist that were made with it, and nothing shows which reading is meant. It is refused, and `--passphrase-verbatim` reaches those wallets. A keystore is different: its checksum shows which
reading is right. So new ones are sealed without the mark, and a password that fails is tried once more with it, which makes a wrong password take two seconds for one.

**Secrets.**

| Option | |
|---|---|
| Mend each message | There are dozens, and the next one leaks again |
| Blank out whatever looks like a secret in all output | A key and a transfer's id are both 64 hex digits, so true answers would be damaged |
| **Refuse such a value before any command runs** | No later message can quote what never got in |

What is left has one place each: clap's errors lose the typed value, and `--help` the values of variables; TOML's errors give a line; a file that is no JSON object never reaches the parser, which quoted the first digits of a key;
a URL's type shows only its origin; and a secret's file that does not exist is not named, since the name may be the password. A password that is given where an ordinary file belongs cannot be told from a name, and is quoted as one.

The test reads every command and option from `--help`, so it needs no upkeep.

Wallets' key files and mnemonics are still stored with no password, for their owner alone. Asking for one would stop every script that makes a wallet, and the SDK reads the same files.

**Proxies.** `reqwest`'s own reading of the variables prefers capitals and obeys `HTTP_PROXY`, which curl does not, so the choice is ours and only the matching of `no_proxy` is the library's. Go never proxies loopback, and that would have spared devnets.
We follow curl, so that one rule holds for both. `tessel devnet` reaches its own nodes directly, and prints a command that does too.
