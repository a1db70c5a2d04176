//! One row sent to one node, and that node's replies in the record's terms.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_client::{BEHIND, Client, Error, Outcome, Pipeline, Ticket};
use tessel_protocol::{Checkpoint, FinalityProof, Transfer, ValidatorId};

use super::Prepared;
use crate::record::{Reason, Reply};
use crate::workload::Kind;

pub(super) struct Attempt {
    pub row: u32,
    pub node: ValidatorId,
    state: State,
}

enum State {
    Streamed(Ticket),
    Garbage(Box<(Client, Vec<u8>)>),
    Over,
}

impl Attempt {
    pub fn send(node: ValidatorId, link: Option<&(Client, Pipeline)>, item: &Prepared) -> Self {
        let state = match link {
            None => State::Over,
            Some((client, _)) if item.row.kind == Kind::Garbage => {
                State::Garbage(Box::new((client.clone(), garbage(item))))
            }
            Some((_, pipeline)) => State::Streamed(pipeline.submit(item.signed)),
        };
        Self { row: item.number, node, state }
    }

    /// Whether the node has more to say.
    pub fn is_open(&self) -> bool {
        !matches!(self.state, State::Over)
    }

    /// Waits for the node's next word. `None` is a node that cannot be called.
    pub async fn hear(mut self) -> (Self, Option<Result<Outcome, Error>>) {
        let word = match std::mem::replace(&mut self.state, State::Over) {
            State::Over => None,
            State::Garbage(request) => Some(Box::pin(request.0.submit_raw(request.1.into())).await),
            State::Streamed(mut ticket) => Some(if ticket.accepted().await {
                self.state = State::Streamed(ticket);
                Ok(Outcome::Pending)
            } else {
                ticket.settled().await
            }),
        };
        (self, word)
    }
}

/// Remembers the last block's checkpoint, which is a hash of its header, since receipts come block by block.
#[derive(Default)]
pub(super) struct Translator(Option<(Arc<FinalityProof>, Checkpoint)>);

impl Translator {
    /// `None` is a connection that failed.
    pub fn reply(&mut self, sent: &Transfer, word: Result<Outcome, Error>) -> Option<Reply> {
        Some(match word {
            Ok(Outcome::Finalized { receipt }) if receipt.transfer != *sent => Reply::Refused(Reason::Repeat),
            Ok(Outcome::Finalized { receipt }) => {
                self.0.take_if(|(known, _)| !Arc::ptr_eq(known, &receipt.finality));
                let new = || (Arc::clone(&receipt.finality), receipt.finality.header.checkpoint());
                Reply::Receipt { block: self.0.get_or_insert_with(new).1, index: receipt.index }
            }
            Ok(Outcome::Refused(problem)) | Err(Error::Node(problem)) if problem.code == BEHIND => {
                return None;
            }
            Ok(outcome) => outcome.into(),
            Err(Error::Node(problem)) => Outcome::Refused(problem).into(),
            Err(Error::Proof(_) | Error::Nonsense(_)) => Reply::FalseReceipt,
            Err(_) => return None,
        })
    }
}

/// Bytes that are no transfer, in one of several ways.
fn garbage(item: &Prepared) -> Vec<u8> {
    let json = serde_json::to_string(&item.signed).unwrap_or_default();
    match item.number % 5 {
        0 => json.as_bytes()[..json.len() / 2].to_vec(),
        1 => json.replacen(r#""amount":""#, r#""amount":"-"#, 1).into_bytes(),
        2 => vec![b'['; 2000],
        3 => Vec::new(),
        _ => {
            let mut noise = vec![0; 300];
            Xoshiro256PlusPlus::seed_from_u64(item.number.into()).fill_bytes(&mut noise);
            noise
        }
    }
}
