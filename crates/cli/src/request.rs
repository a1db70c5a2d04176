//! Payment requests: making one, with its QR code, and reading one that a person has pasted or saved.

use std::io::{IsTerminal, Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qrcode::QrCode;
use qrcode::render::{svg, unicode::Dense1x2};
use serde_json::json;
use tessel_client::{PaymentRequest, PaymentRequestError};
use tessel_node::{devnet, files};
use tessel_protocol::Genesis;

use crate::printout::{Format, Printout};
use crate::wallet::{self, Named};

/// A scanner needs dark on light, whatever the terminal's own colours are.
const BLACK_ON_WHITE: &str = "\x1b[38;5;16;48;5;231m";
const OWN_COLOURS: &str = "\x1b[0m";

/// Ask to be paid: print a URI that `send` and `verify` take as --request, and at a terminal its QR code.
#[derive(clap::Args)]
pub struct Arguments {
    /// The genesis of the chain on which you want to be paid.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS", hide_env_values = true)]
    genesis: PathBuf,
    /// The payee: an address, a key file, or dev:K.
    #[arg(long, value_name = "WALLET")]
    to: String,
    /// What the payee is to get. [default: the payer chooses]
    #[arg(long)]
    amount: Option<u64>,
    /// A number by which you will know the payment, such as the order's.
    #[arg(long)]
    tag: Option<u64>,
    /// A new file for the QR code.
    #[arg(long, value_name = "FILE.svg")]
    qr: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self, format: Format) -> Result<Printout> {
        // Nothing is verified here, so a customer need not wait while every validator's key is checked.
        let genesis: Genesis = files::read_json(&self.genesis, files::LARGE, "a genesis")?;
        let ((payee, tag), is_development) =
            (Named::payee(&self.to, self.tag).context("--to")?, genesis.name == devnet::NAME);
        let to = payee.check_use(is_development).and_then(|()| payee.address()).context("--to")?;
        ensure!(!to.is_weak(), PaymentRequestError::WeakAddress);
        wallet::check_payee_use(to, is_development)?;
        let uri = PaymentRequest { chain: genesis.id(), to, amount: self.amount, tag }.to_string();
        let code = QrCode::new(&uri)?;
        if let Some(file) = &self.qr {
            let is_svg = file.extension().is_some_and(|it| it.eq_ignore_ascii_case("svg"));
            ensure!(is_svg, "--qr writes SVG, so the file's name must end in .svg");
            files::create(file, code.render::<svg::Color>().build().as_bytes(), files::PUBLIC)?;
        }
        if format == Format::Text && stdout().is_terminal() {
            for line in code.render::<Dense1x2>().build().lines() {
                writeln!(stdout(), "{BLACK_ON_WHITE}{line}{OWN_COLOURS}")?;
            }
        }
        Ok(Printout::new(&uri, json!({ "request": uri })))
    }
}

pub fn is_uri(text: &str) -> bool {
    text.parse::<PaymentRequest>() != Err(PaymentRequestError::Scheme)
}

/// What --request names. `amount` is that of --amount, which fills in an open amount and must match any other.
pub fn read(argument: &str, amount: Option<u64>) -> Result<PaymentRequest> {
    let text = if is_uri(argument) {
        argument.into()
    } else {
        ensure!(
            Path::new(argument).exists(),
            "--request: that is no file, and does not start with `tessel:`"
        );
        files::read_text(argument.as_ref())?
    };
    let request: PaymentRequest = text.parse().context("--request")?;
    if let Some((asked, given)) = request.amount.zip(amount) {
        ensure!(asked == given, "the request is for {asked}, and --amount is {given}");
    }
    Ok(PaymentRequest { amount: request.amount.or(amount), ..request })
}
