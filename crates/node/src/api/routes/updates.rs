//! The updates in which a stream, or a compact batch, answers for many transfers.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::{header::ACCEPT, request::Parts};
use tessel_client::{Bundle, COMPACT_FORM, Update};
use tessel_ledger::Refusal;
use tessel_protocol::Height;

use crate::api::Rejection;
use crate::api::mailbox::{Answer, Letter};

/// The form that a request asks for. That is in `Accept`, which earlier releases ignore, and any web page may send.
#[derive(Clone, Copy)]
pub enum Form {
    Plain,
    Compact,
}

impl<S: Sync> FromRequestParts<S> for Form {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let accepted = request.headers.get_all(ACCEPT).iter().filter_map(|value| value.to_str().ok());
        let is_compact = accepted.flat_map(|it| it.split([',', ';'])).any(|part| part.trim() == COMPACT_FORM);
        Ok(if is_compact { Self::Compact } else { Self::Plain })
    }
}

/// Sorts letters into groups: the pending, the refused, and each block's receipts.
/// The pending go first, since a transfer's acceptance must come before its end.
pub fn group(letters: Vec<Letter>) -> VecDeque<Vec<Letter>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for letter in letters {
        let topic = match &letter.answer {
            Answer::Pending => Topic::Pending,
            Answer::Rejected(_) => Topic::Rejected,
            Answer::Final(proof) => Topic::Block(proof.finality.header.height),
        };
        groups.entry(topic).or_default().push(letter);
    }
    groups.into_values().collect()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Pending,
    Rejected,
    Block(Height),
}

/// What a group of letters says.
pub fn word(group: Vec<Letter>, form: Form) -> Vec<Update> {
    let mut updates = Vec::new();
    for Letter { line, answer, .. } in group {
        match (updates.last_mut(), answer) {
            (Some(Update::Pending { lines }), Answer::Pending) => lines.push(line),
            (_, Answer::Pending) => updates.push(Update::Pending { lines: vec![line] }),
            (Some(Update::Finalized { included, .. }), Answer::Final(proof)) => {
                included.push(proof.into_inclusion(line));
            }
            (_, Answer::Final(proof)) => {
                let finality = Box::new((*proof.finality).clone());
                updates.push(Update::Finalized { finality, included: vec![proof.into_inclusion(line)] });
            }
            (_, Answer::Rejected(Rejection::Refused(Refusal::Expired))) => {
                updates.push(Update::Expired { line })
            }
            (_, Answer::Rejected(rejection)) => {
                updates.push(Update::Refused { line, problem: rejection.problem() })
            }
        }
    }
    let in_form = |update| match (update, form) {
        (Update::Finalized { finality, included }, Form::Compact) => {
            Update::Bundle(Bundle::new(finality, included))
        }
        (update, _) => update,
    };
    updates.into_iter().map(in_form).collect()
}
