//! One row sent to one node, and that node's replies in the record's terms.

use futures_util::stream::{self, BoxStream, StreamExt};
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_client::{Client, Error, Outcome, Pipeline};
use tessel_protocol::ValidatorId;

use super::Prepared;
use crate::record::Reply;
use crate::workload::Kind;

/// Who replied, and what. `None` is a connection that failed.
pub(super) type Replies = BoxStream<'static, (ValidatorId, Option<Reply>)>;

pub(super) fn send(node: ValidatorId, link: Option<&(Client, Pipeline)>, item: &Prepared) -> Replies {
    let Some((client, pipeline)) = link else { return stream::iter([(node, None)]).boxed() };
    if item.row.kind == Kind::Garbage {
        let (client, body) = (client.clone(), garbage(item));
        return stream::once(async move { (node, reply(client.submit_raw(body.into()).await)) }).boxed();
    }
    let next = move |ticket: Option<tessel_client::Ticket>| async move {
        let mut ticket = ticket?;
        Some(match ticket.accepted().await {
            true => ((node, Some(Reply::Pending)), Some(ticket)),
            false => ((node, reply(ticket.settled().await)), None),
        })
    };
    stream::unfold(Some(pipeline.submit(item.signed)), next).boxed()
}

fn reply(outcome: Result<Outcome, Error>) -> Option<Reply> {
    Some(match outcome {
        Ok(outcome) => outcome.into(),
        Err(Error::Node(problem)) => Outcome::Refused(problem).into(),
        Err(Error::Proof(_) | Error::Nonsense(_)) => Reply::FalseReceipt,
        Err(_) => return None,
    })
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
