//! Bodies that a leader of release 0.3.0 spreads in parts, each of which is coded and relayed like a body.
//!
//! Only that leader has the body whole, and no link can give it to everyone within a round. A leader that lies about its
//! parts gains nothing over one that withholds: its body is not whole, and is fetched if it is certified.

use std::collections::BTreeMap;

use tessel_network::shards::Body;
use tessel_protocol::{BodyRef, Header, Round, Rules};

use super::{Dissemination, Outlook};
use crate::context::Context;
use crate::message::Parts;
use crate::notice::Notice;

/// One round's body.
pub(super) struct Parted {
    /// `None` once they have been joined.
    named: Option<Parts>,
    here: BTreeMap<BodyRef, Body>,
}

impl Dissemination {
    /// Takes the leader's first word of the parts of its proposed body.
    pub(super) fn on_parts(&mut self, cx: &mut Context, outlook: Outlook, header: &Header, named: &Parts) {
        let Header { round, proposer, body, .. } = *header;
        let sizes = || named.parts.iter().map(BodyRef::size);
        if cx.chain.rules() > Rules::V7
            || self.parted.contains_key(&round)
            || !self.assembler.is_wanted(round, body)
            || sizes().any(|size| size == 0)
            || named.front.len() + sizes().sum::<usize>() != body.size()
        {
            return;
        }
        self.mending.forget(round, body);
        self.parted.insert(round, Parted { named: Some(named.clone()), here: BTreeMap::new() });
        named.parts.iter().for_each(|&part| self.gather(cx, round, proposer, part, outlook.rules.hop()));
    }

    /// Joins a round's parts, if this is the last. The header's root then tells whether they are true.
    pub(super) fn on_part(&mut self, cx: &mut Context, round: Round, part: &Body) {
        let Some(Parted { named, here }) = self.parted.get_mut(&round) else { return };
        if named.as_ref().is_some_and(|it| it.parts.contains(&part.name())) {
            here.insert(part.name(), part.clone());
        }
        if let Some(Parts { front, parts }) =
            named.take_if(|it| it.parts.iter().all(|it| here.contains_key(it)))
        {
            let all = [&front].into_iter().chain(parts.iter().map(|name| here[name].bytes()));
            let bytes = Vec::from_iter(all.map(|it| &it[..])).concat();
            cx.notify(Notice::Body { round, body: Body::new(cx.chain.rules(), bytes.into()) });
        }
    }
}
