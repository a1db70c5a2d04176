//! The parts that a coming proposer has spread ahead of its header.
//!
//! A proposer that already knows its parent spreads most of its body early, and names the parts in
//! previews, so that only the last, small part stands between the header and the vote. A preview
//! promises nothing: if the header turns out different, the work on it is wasted.

use std::collections::BTreeMap;

use tessel_network::shards::Part;
use tessel_protocol::{Checkpoint, PartRef, Slot, ValidatorId};

use crate::work::Inputs;

/// One for each slot: that of the best steward known to be present.
#[derive(Default)]
pub(super) struct Previews(BTreeMap<Slot, Preview>);

struct Preview {
    proposer: ValidatorId,
    /// Its list of parts only grows.
    named: Inputs,
    held: BTreeMap<PartRef, Part>,
}

impl Previews {
    /// Takes a preview from the steward who is expected to propose. Says whether it is followed.
    pub fn follow(&mut self, proposer: ValidatorId, named: Inputs) -> bool {
        match self.0.get_mut(&named.slot).filter(|preview| preview.proposer == proposer) {
            Some(preview) if preview.named.lead_to(&named) => preview.named = named,
            Some(_) => return false,
            None => {
                // A part is gathered only once, so one that both name must not go with the earlier preview.
                let mut held = self.0.remove(&named.slot).map(|earlier| earlier.held).unwrap_or_default();
                held.retain(|name, _| named.parts.contains(name));
                self.0.insert(named.slot, Preview { proposer, named, held });
            }
        }
        true
    }

    pub fn fill(&mut self, slot: Slot, part: &Part) {
        if let Some(preview) = self.0.get_mut(&slot)
            && preview.named.parts.contains(&part.name())
        {
            preview.held.insert(part.name(), part.clone());
        }
    }

    pub fn part(&self, slot: Slot, name: &PartRef) -> Option<&Part> {
        self.0.get(&slot)?.held.get(name)
    }

    /// The first parts of a child of `head` in the very next slot, as far as they have come.
    pub fn parts_on(&self, head: Checkpoint) -> Vec<Part> {
        let preview = self.0.get(&(head.slot + 1)).filter(|preview| preview.named.parent == head);
        let held = |Preview { named, held, .. }: &Preview| {
            named.parts.iter().map_while(|name| held.get(name).cloned()).collect()
        };
        preview.map(held).unwrap_or_default()
    }

    pub fn proposer(&self, slot: Slot) -> Option<ValidatorId> {
        self.0.get(&slot).map(|preview| preview.proposer)
    }

    pub fn named(&self, slot: Slot) -> &[PartRef] {
        self.0.get(&slot).map_or(&[], |preview| &preview.named.parts)
    }

    pub fn forget(&mut self, slot: Slot) {
        self.0.remove(&slot);
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.0.retain(|previewed, _| *previewed >= slot);
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture::checkpoint;

    use super::*;
    use crate::testing::Ledger;

    fn preview(previews: &mut Previews, proposer: u16, parent: Checkpoint, parts: &[Part]) {
        let (slot, names) = (parent.slot + 1, parts.iter().map(Part::name).collect());
        assert!(previews.follow(ValidatorId(proposer), Inputs { parent, slot, parts: names }));
        parts.iter().for_each(|part| previews.fill(slot, part));
    }

    /// Finding 12 of the first audits.
    #[test]
    fn a_preview_for_the_next_slot_displaces_nothing() {
        let (mut previews, parts) = (Previews::default(), [1, 2].map(Ledger::payment));
        preview(&mut previews, 0, checkpoint(1, 0), &parts[..1]);
        preview(&mut previews, 1, checkpoint(2, 0), &parts[1..]);
        assert_eq!(previews.parts_on(checkpoint(1, 0)), parts[..1]);
        assert_eq!(previews.parts_on(checkpoint(1, 9)), [], "it was for another parent");
    }

    #[test]
    fn another_stewards_preview_keeps_only_the_parts_that_it_names_too() {
        let (mut previews, parts) = (Previews::default(), [1, 2, 3].map(Ledger::payment));
        let (parent, slot) = (checkpoint(1, 0), Slot(2));
        preview(&mut previews, 0, parent, &parts[..2]);
        previews
            .follow(ValidatorId(1), Inputs { parent, slot, parts: vec![parts[2].name(), parts[1].name()] });
        assert_eq!(previews.part(slot, &parts[0].name()), None);
        assert_eq!(previews.parts_on(parent), [], "its first part has not come");
        previews.fill(slot, &parts[2]);
        assert_eq!(previews.parts_on(parent), [parts[2].clone(), parts[1].clone()]);
    }
}
