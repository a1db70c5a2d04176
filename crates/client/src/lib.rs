//! The JSON types of a node's HTTP API, and an async client for it. `docs/use/api.md` describes the API.
//!
//! - An [`Endpoint`] is one node's URL. What it returns is the node's word.
//! - A [`Client`] adds a [`Verifier`], and returns no receipt or proof that it has not checked.
//! - A [`Pipeline`] carries any number of transfers over one connection, on which a block's
//!   certificate travels once for many receipts.
//! - A [`Feed`] follows the final blocks, and checks that nothing is missing from them. All that it
//!   decides about a block is in a [`FeedReader`], which does no IO.
//! - [`Deposits`] are what a feed shows of one address, for an exchange to credit.
//! - A [`Statement`] is an account's transfers between two proved balances. A [`Watch`] brings them as they come.
//! - [`Nodes`] are several clients, of which any may be down, slow or lying. A [`Failover`], which
//!   does no IO either, decides when to call another.
//! - A [`Payer`] pays an account's numbered orders through such nodes, each once and with no journal.
//! - An [`Upstream`] carries a follower's requests, within one budget of bytes for their answers.
//!
//! Submitting is idempotent. After any [`Error`], send the same transfer again, to any node.

mod branch;
mod client;
mod deposits;
mod doubts;
mod endpoint;
mod epochs;
mod error;
mod failover;
mod feed;
mod headers;
mod link;
mod location;
mod lookout;
mod nodes;
mod notes;
mod pacer;
mod panel;
mod parting;
mod payer;
mod payment_request;
mod pipeline;
mod reader;
mod recency;
mod resolver;
mod resumable;
mod runs;
mod seats;
mod statement;
mod throttle;
mod types;
mod upstream;
mod verifier;

pub use client::Client;
pub use deposits::{Credits, Deposits};
pub use endpoint::{Endpoint, http_client};
pub use error::Error;
pub use failover::{BEHIND, Failover, Heard, Patience, Roster, is_choosy};
pub use feed::Feed;
pub use nodes::{Nodes, Settlement};
pub use payer::{
    Cancellation, ORDERS_PER_RECORD, Order, Paid, PayError, Payer, default_max_fee, is_cancellation,
};
pub use payment_request::{PaymentRequest, PaymentRequestError};
pub use pipeline::{Pipeline, Ticket};
pub use reader::{FeedReader, Verdict};
pub use statement::{Posting, Standing, Statement, Watch};
pub use types::*;
pub use upstream::Upstream;
pub use verifier::Verifier;
