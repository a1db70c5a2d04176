//! The `tessel` program. Each command has a module, and ends in a [`Printout`].

mod account;
mod arguments;
mod balances;
mod checked;
mod checkpoint;
mod cold;
mod compare;
mod crossings;
mod devnet;
mod explain;
mod fees;
mod genesis;
mod history;
mod home;
mod journal;
mod keyfile;
mod keys;
mod mnemonic;
mod node;
mod old_ids;
mod orders;
mod parameters;
mod passwords;
mod patience;
mod pay;
mod pins;
mod printout;
mod query;
mod remote;
mod request;
mod saving;
mod send;
mod shares;
mod signer;
mod state;
mod statement;
mod status;
mod table;
mod upgrade;
mod validator;
mod verify;
mod wallet;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tessel_protocol::Rules;

use crate::printout::{Format, Printout};

const FIRST_STEPS: &str = "\
First steps:
  tessel devnet                                              (and in another terminal:)
  tessel send --node URL --from dev:0 --to dev:1 --amount 5 --receipt receipt.json
  tessel verify receipt.json --genesis devnet/genesis.json";

#[global_allocator]
static ALLOCATOR: tessel_node::Allocator = tessel_node::Allocator;

/// Tessel, a payments chain on which a final block can be reverted only by a fork that convicts a
/// third of the validators.
#[derive(Parser)]
#[command(name = "tessel", version, after_help = FIRST_STEPS)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print JSON for programs, errors too.
    // It gains output that a program can parse, which was not measured. Off, since people read text more
    // easily. Turn it on in scripts. See journal/281.
    #[arg(long, global = true, display_order = 900)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    Devnet(devnet::Arguments),
    Send(send::Arguments),
    Pay(pay::Arguments),
    #[command(subcommand)]
    Order(orders::Command),
    #[command(subcommand)]
    Account(account::Command),
    Request(request::Arguments),
    #[command(subcommand)]
    Transfer(cold::Command),
    Verify(verify::Arguments),
    Balance(query::Balance),
    History(history::Arguments),
    Watch(statement::Watch),
    Receipt(query::Receipt),
    Status(status::Arguments),
    Evidence(query::Evidence),
    #[command(subcommand)]
    Wallet(wallet::Command),
    #[command(subcommand)]
    Keys(keys::Command),
    Genesis(genesis::Arguments),
    Checkpoint(checkpoint::Arguments),
    State(state::Arguments),
    Init(node::Init),
    Node(node::Run),
    #[command(subcommand)]
    Signer(signer::Command),
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    #[command(subcommand)]
    Validator(validator::Command),
}

impl Command {
    fn run(self, format: Format) -> Result<Printout> {
        // A devnet has handlers of its own.
        if std::process::id() == 1 && !matches!(self, Self::Devnet(_)) {
            tessel_node::heed_signals()?;
        }
        match self {
            Self::Devnet(arguments) => block_on(arguments.run(format)),
            Self::Send(arguments) => block_on(arguments.run(format)),
            // Other threads read receipts while this one signs and syncs.
            Self::Pay(arguments) => tokio::runtime::Builder::new_multi_thread()
                .worker_threads(4)
                .enable_all()
                .build()?
                .block_on(arguments.run(format)),
            Self::Order(command) => block_on(command.run()),
            Self::Account(command) => block_on(command.run()),
            Self::Transfer(command) => block_on(command.run(format)),
            Self::Request(arguments) => arguments.run(format),
            Self::Verify(arguments) => Ok(arguments.run()),
            Self::Balance(arguments) => block_on(arguments.run()),
            Self::Receipt(arguments) => block_on(arguments.run()),
            Self::Status(arguments) => block_on(arguments.run()),
            Self::Evidence(arguments) => block_on(arguments.run()),
            Self::Wallet(command) => command.run(),
            Self::Keys(command) => command.run(),
            Self::Genesis(arguments) => arguments.run(),
            Self::Checkpoint(arguments) => block_on(arguments.run()),
            Self::State(arguments) => arguments.run(),
            Self::History(history::Arguments { store: Some(command), statement }) => {
                statement.check_unused().and_then(|()| command.run(format))
            }
            Self::History(arguments) => block_on(arguments.statement.run(format)),
            Self::Watch(arguments) => block_on(arguments.run(format)),
            Self::Init(arguments) => arguments.run(),
            Self::Node(arguments) => arguments.run(format),
            Self::Signer(command) => block_on(command.run()),
            Self::Upgrade(command) => block_on(command.run()),
            Self::Validator(command) => block_on(command.run(format)),
        }
    }
}

fn block_on(command: impl Future<Output = Result<Printout>>) -> Result<Printout> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

fn main() -> ExitCode {
    let version = format!("{} (rules up to version {})", env!("CARGO_PKG_VERSION"), Rules::NEWEST);
    let mut parser = Arguments::command().long_version(&*version.leak());
    let parsed = parser.try_get_matches_from_mut(std::env::args_os());
    let parsed = parsed.and_then(|matches| Ok((Arguments::from_arg_matches(&matches)?, matches)));
    let (Arguments { command, json }, matches) = match parsed.map_err(arguments::without_values) {
        Ok(parsed) => parsed,
        Err(error) if error.use_stderr() && std::env::args_os().any(|it| it == "--json") => {
            let text = error.to_string();
            let error = anyhow::anyhow!("{}", text.trim_start_matches("error: ").trim_end());
            return Printout::error(&error).exit_with(2).print(Format::Json);
        }
        Err(error) => error.exit(),
    };
    let format = if json { Format::Json } else { Format::Text };
    // To `verify`, 1 means a proof that is not valid.
    let refused = if matches!(command, Command::Verify(_)) { 2 } else { 1 };
    let printout = match arguments::refuse_secrets(&parser, &matches) {
        Ok(()) => command.run(format).unwrap_or_else(|error| Printout::error(&error)),
        Err(error) => Printout::error(&error).exit_with(refused),
    };
    let doubtful = arguments::doubtful_names(&parser, &matches);
    printout.reword_failure(|text| doubtful.iter().for_each(|it| it.hide_in(text))).print(format)
}
