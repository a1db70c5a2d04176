//! A third of the validators attack the lanes. Each test sees its attack happen, and every promise hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::json;
use tessel_lab::report::Report;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_lanes::{Answer, BatchId, Message as Lane, Shard};
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::{Carriage, Message, Outline, Output, Recipients};

/// The fewest among which shards go through relays.
const VALIDATORS: u16 = 25;

struct Said {
    at: Time,
    from: ValidatorId,
    to: Vec<ValidatorId>,
    message: Arc<Message>,
}

/// All that was said in the lanes or in outlines.
struct Talk(Vec<Said>);

fn lies(validator: ValidatorId) -> bool {
    validator.0.is_multiple_of(3) && validator.0 < VALIDATORS - 1
}

fn outline_in(message: &Message) -> Option<&Outline> {
    match message.bare() {
        Message::Outline(outline) | Message::Proposal { body: Some(Carriage::Outline(outline)), .. } => {
            Some(outline)
        }
        _ => None,
    }
}

fn run(behaviour: &str) -> Talk {
    run_among(VALIDATORS, 1, behaviour)
}

/// Fails unless every promise holds, and every transfer is paid.
fn run_among(validators: u16, seed: u64, behaviour: &str) -> Talk {
    let everyone = Vec::from_iter((0..validators).map(ValidatorId));
    let liars = Vec::from_iter(everyone.iter().filter(|&&it| lies(it)).take((everyone.len() - 1) / 3));
    let scenario = json!({"validators": validators, "duration_s": 8, "drain_s": 24, "network": "world", "rules": 8,
        "slot_bytes": 2_000_000, "transfer_ns": 1, "traces": [], "load": {"per_second": 300, "wallets": 2000},
        "byzantine": [{"validators": liars, "behaviour": behaviour}]});
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let (funds, mut talk) = (Funds::new(scenario.funded_wallets()).unwrap(), Vec::new());
    let mut simulation = Simulation::new(&scenario, seed, &funds, None).unwrap();
    simulation.listen(|at, from, output| {
        if let Output::Send { to, message } = output
            && (matches!(**message, Message::Lane(_)) || outline_in(message).is_some())
        {
            let to = match to {
                Recipients::Everyone => everyone.clone(),
                Recipients::One(one) => vec![*one],
                Recipients::Some(some) => some.clone(),
            };
            talk.push(Said { at, from, to, message: Arc::clone(message) });
        }
    });
    simulation.run_until(scenario.end_ms());
    let report =
        simulation.finish().map(|it| Report::new(&it.scenario, &it.chain, &it.record, &it.check())).unwrap();
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    assert_eq!(report.whole.transfers.finalized, 2_400);
    Talk(talk)
}

impl Talk {
    fn of(&self, liars: bool) -> impl Iterator<Item = (&Said, &Lane)> {
        self.0.iter().filter(move |said| lies(said.from) == liars).filter_map(|said| match &*said.message {
            Message::Lane(message) => Some((said, message)),
            _ => None,
        })
    }

    fn shards(&self, liars: bool) -> impl Iterator<Item = (&Said, &Shard)> {
        self.of(liars).filter_map(|(said, message)| match message {
            Lane::Deal(shard) | Lane::Shard(shard) | Lane::Repair(shard) => Some((said, shard)),
            _ => None,
        })
    }

    /// What lying packers sent of their own lanes, by batch.
    fn hostile_batches(&self) -> BTreeMap<BatchId, Vec<(&Said, &Shard)>> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (said, shard) in self.shards(true).filter(|(said, shard)| said.from == shard.label.id.packer) {
            batches.entry(shard.label.id).or_default().push((said, shard));
        }
        batches
    }

    /// How many of those were signed in two versions.
    fn split_batches(&self) -> usize {
        let is_split =
            |shards: &&Vec<(_, &Shard)>| shards.iter().any(|it| it.1.signature != shards[0].1.signature);
        self.hostile_batches().values().filter(is_split).count()
    }

    /// When liars answered honest nodes that parcels were packed, or else queued.
    fn answers(&self, are_packed: bool) -> impl Iterator<Item = &Said> {
        let is_such = move |message: &Lane| match message {
            Lane::Taken { answer, .. } => *answer == if are_packed { Answer::Packed } else { Answer::Queued },
            _ => false,
        };
        self.of(true).filter(move |(said, it)| is_such(it) && !lies(said.to[0])).map(|(said, _)| said)
    }

    /// The losses that liars' greetings named.
    fn losses(&self) -> BTreeSet<u8> {
        self.of(true)
            .filter_map(|(_, it)| if let Lane::Hello(hello) = it { Some(hello.loss) } else { None })
            .collect()
    }

    fn hostile_outlines(&self) -> impl Iterator<Item = &Outline> {
        self.0.iter().filter(|said| lies(said.from)).filter_map(|said| outline_in(&said.message))
    }
}

#[test]
fn packers_that_swallow_parcels_lose_no_transfer() {
    let talk = run("swallow_parcels");
    assert!(talk.answers(true).count() > 20);
}

#[test]
fn packers_that_say_that_parcels_wait_lose_no_transfer() {
    let talk = run("detain_parcels");
    assert!(talk.answers(false).count() > 20);
}

#[test]
fn packers_that_crowd_the_lanes_and_swallow_parcels_lose_no_transfer() {
    let talk = run("jam_lanes");
    assert!(talk.answers(true).count() > 20);
    assert!(talk.hostile_batches().values().filter(|shards| shards.len() == 1).count() > 100);
}

#[test]
fn packers_that_spread_their_batches_late_lose_no_transfer() {
    let talk = run("delay_batches");
    let answer = talk.answers(true).next().unwrap();
    let mut shards =
        talk.shards(true).filter(|(said, it)| [said.from, it.label.id.packer] == [answer.from; 2]);
    assert!(shards.next().unwrap().0.at > answer.at + 500);
}

#[test]
fn two_versions_of_a_batch_split_no_chain() {
    assert!(run("split_batches").split_batches() > 20);
}

#[test]
fn batches_that_only_leaders_have_stop_no_chain() {
    let talk = run("feed_leaders");
    let is_for_few = |said: &Said| said.to.iter().filter(|&&peer| !lies(peer)).count() <= 3;
    assert!(talk.hostile_batches().values().flatten().all(|(said, _)| is_for_few(said)));
    assert!(talk.hostile_batches().len() > 20);
}

#[test]
fn batches_that_are_forged_for_all_but_the_leaders_stop_no_chain() {
    assert!(run("poison_voters").split_batches() > 20);
}

#[test]
fn lanes_full_of_transfers_that_cannot_run_keep_out_no_others() {
    let talk = run("stuff_lane");
    assert!(talk.hostile_batches().values().filter(|shards| shards.len() >= 10).count() > 100);
    assert!(talk.shards(false).any(|(_, shard)| lies(shard.label.id.packer)));
}

#[test]
fn packers_that_start_again_after_each_false_signature_get_none_into_a_block() {
    let talk = run("forge_batches");
    assert!(BTreeSet::from_iter(talk.hostile_batches().keys().map(|id| id.run)).len() > 10);
}

#[test]
fn relays_that_drop_and_alter_shards_and_deny_all_loss_lose_no_batch() {
    let talk = run("bad_relay");
    let is_of_honest = |shard: &Shard| !lies(shard.label.id.packer);
    let dealt = talk.shards(false).map(|(_, shard)| (shard.label.id, shard.label.height));
    let dealt = BTreeSet::from_iter(dealt);
    let is_altered = |shard: &Shard| !dealt.contains(&(shard.label.id, shard.label.height));
    assert!(talk.shards(true).filter(|(_, shard)| is_of_honest(shard) && is_altered(shard)).count() > 20);
    assert_eq!(talk.losses(), [0].into());
}

#[test]
fn relays_that_cry_loss_stay_within_their_bounds() {
    assert_eq!(run("cry_loss").losses(), [u8::MAX].into());
}

#[test]
fn leaders_that_cite_what_does_not_exist_stop_no_chain() {
    assert!(run("cite_phantoms").hostile_outlines().any(|outline| outline.batches.ids().count() > 512));
}

#[test]
fn leaders_that_outline_differently_for_each_voter_split_no_chain() {
    let talk = run("split_outlines");
    let outlines = Vec::from_iter(talk.hostile_outlines());
    assert!(outlines.windows(2).any(|pair| pair[0].round == pair[1].round && pair[0] != pair[1]));
}

#[test]
fn parcels_of_junk_at_the_highest_bid_keep_out_no_transfer() {
    let is_junk = |message: &Lane| matches!(message, Lane::Parcel(parcel) if parcel.bid == Some(u64::MAX));
    assert!(run("flood_parcels").of(true).filter(|(_, message)| is_junk(message)).count() > 500);
}

#[test]
fn floods_of_requests_for_repair_are_answered_within_bounds() {
    let talk = run("flood_repairs");
    assert!(talk.of(true).filter(|(_, message)| matches!(message, Lane::Want { .. })).count() > 10_000);
    assert!(talk.of(false).any(|(said, message)| matches!(message, Lane::Repair(_)) && lies(said.to[0])));
}

/// Each seed draws a few habits, so only some make up shards. A real lane's run is a random number.
#[test]
fn unscripted_liars_make_up_batches() {
    assert!((1..=20).any(|seed| run_among(7, seed, "mutate").hostile_batches().keys().any(|id| id.run < 2)));
}
