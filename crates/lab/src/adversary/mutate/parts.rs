//! Sending a body in parts ahead of its header: true ones, and ones that are cut wrongly, misnamed or given up.

use tessel_protocol::{Beat, Header};
use tessel_replica::{Ahead, Carriage, Message, PartList};

use super::invent::Inventor;

impl Inventor<'_> {
    /// Returns what goes beside the header.
    pub fn send_in_parts(&mut self, header: &Header, body: &bytes::Bytes) -> Option<Carriage> {
        // Its own transfers are mostly of one length, so these are the places between two.
        let each = (body.len() / header.transfers.max(1) as usize).max(1);
        let mut cuts = [0; 2].map(|_| each * self.dice.below(body.len() / each + 1));
        cuts[0] = cuts[0].saturating_sub(self.dice.pick(&[0, 0, 0, 1]));
        cuts.sort_unstable();
        let front = body.slice(..cuts[0].min(self.dice.pick(&[0, 0, 0, 1, 70])));
        let spans = [front.len()..cuts[0], cuts[0]..cuts[1], cuts[1]..body.len()];
        let mut parts = Vec::from_iter(
            spans.into_iter().filter(|it| !it.is_empty()).map(|it| self.named(body.slice(it))),
        );
        match self.dice.below(8) {
            0 => parts.reverse(),
            1 => parts.insert(0, self.junk()),
            _ => {}
        }
        let beat = self.dice.pick(&[header.beat, header.beat, header.beat, header.beat + 40, Beat(u32::MAX)]);
        let mut ahead = Ahead { round: header.round, parent: header.parent, beat, parts: Vec::new() };
        for part in &parts {
            ahead.parts.push(part.name());
            self.before.push(Message::Ahead(ahead.clone()));
            self.before.extend(self.enough_shards(part, 0));
        }
        match self.dice.below(6) {
            0 => None,
            1 => Some(Carriage::Inline(body.clone())),
            _ => Some(Carriage::Parts(PartList { front, parts: ahead.parts })),
        }
    }
}
