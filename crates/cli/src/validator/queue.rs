//! The queue and the departures, as `tessel status` prints them.

use tessel_protocol::{Candidate, Chain, Departure, Exit, LEAST_MEMBERS, Pending, Registry, Rules};

use crate::status::named;

/// Up to `most` lines of each kind: the next in the queue, and the last to have left.
pub fn lines(registry: &Registry, chain: &Chain, most: usize) -> Vec<String> {
    let troubled =
        registry.seats.iter().filter(|it| it.convicted || it.missed > 0).map(|it| match it.convicted {
            true => format!("{} is convicted, and leaves once the set can spare it", named(chain, it.number)),
            false => format!("{} has missed the last {} roll calls", named(chain, it.number), it.missed),
        });
    let kinds = [
        ("queue", Vec::from_iter(registry.queue.iter().map(|it| waiting(it, chain)))),
        ("at risk", troubled.collect()),
        ("left", registry.departed.iter().rev().map(|it| departure(it, chain)).collect()),
    ];
    let labelled = kinds.into_iter().flat_map(|(label, mut lines)| {
        let more = lines.len().saturating_sub(most);
        lines.truncate(most);
        lines.extend((more > 0).then(|| format!("and {more} more, which --all names")));
        lines.into_iter().map(move |line| format!("{label:<10} {line}"))
    });
    labelled.collect()
}

fn waiting(Pending { leaves, candidate, .. }: &Pending, chain: &Chain) -> String {
    let leaver = leaves.map(|number| named(chain, number));
    let Some(Candidate { validator, ready, missed, cancelled, .. }) = candidate else {
        let when = if chain.size() <= LEAST_MEMBERS { ", but only once another has joined" } else { "" };
        return format!("{} leaves{when}", leaver.unwrap_or_default());
    };
    let state = match (cancelled, ready, missed) {
        (true, ..) => "its owner has taken that back".into(),
        (_, true, _) => "its node is ready".into(),
        (.., 0) => "its node has yet to answer this epoch's roll call".into(),
        _ => format!("its node has missed the last {missed} roll calls, so see that it runs"),
    };
    format!("{:?} {}; {state}", validator.name, leaver.map_or("joins".into(), |it| format!("replaces {it}")))
}

fn departure(departure: &Departure, chain: &Chain) -> String {
    let Departure { number, name, reason, convicted, epoch, thaws, owner, .. } = departure;
    let why = match reason {
        Exit::Convicted => "it signed conflicting messages",
        Exit::Absent => "it was absent too long",
        Exit::Rotated => "its owner replaced its key",
        Exit::Left => "its owner asked",
    };
    let deposit = match (owner, convicted) {
        (None, _) => String::new(),
        (_, true) => "; its deposit is burned".into(),
        _ if chain.rules() < Rules::V7 => format!("; its deposit is frozen until slot {thaws}"),
        _ => format!("; its deposit is frozen until slot {thaws} and epoch {}", departure.thawing_epoch()),
    };
    format!("#{number} {name:?} before epoch {epoch}, since {why}{deposit}")
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{ValidatorId, Wallet, fixture};

    use super::*;

    #[test]
    fn b1301_the_queue_says_that_nobody_can_leave_four() {
        let order = Pending {
            owner: Wallet::dev(0).address(),
            epoch: 0,
            leaves: Some(ValidatorId(3)),
            candidate: None,
        };
        let must_wait =
            |size| waiting(&order, &fixture::credulous_chain(size)).contains("another has joined");
        assert_eq!([4, 5].map(must_wait), [true, false]);
    }
}
