use tessel_protocol::Time;

use super::*;

/// What validator 0 of seven measures in a minute. `fate` gives the delay of the Nth note between it and a peer, unless that is lost.
fn sounded(ahead_ms: [u64; 7], fate: impl Fn(u16, u64) -> Option<u64>) -> Sounded {
    let mut network = Network::new(fixture::credulous_chain(7));
    let (start, mut counts, mut flying) = (network.now, [0; 7], Vec::new());
    let at = |ms| start + Duration::from_millis(ms);
    let clock = |id: ValidatorId, ms: u64| Time(1_000_000 + ms + ahead_ms[id.index()]);
    for ms in (0..60_000).step_by(10) {
        for (_, from, to, note) in flying.extract_if(.., |(due, ..): &mut (u64, _, u16, Vec<u8>)| *due <= ms)
        {
            network.nodes.get_mut(&to).unwrap().receive(from, &note, at(ms));
        }
        for node in network.nodes.values_mut() {
            (ms % 100 == 0).then(|| node.sound(at(ms), clock(node.me, ms)));
            for effect in node.take_effects() {
                let Effect::Send { to, address, note } = effect else { panic!("{effect:?}") };
                let is_own = node.me.0 == 0 && matches!(Note::parse(&note), Some(Note::Sounding(_)));
                counts[to.index()] += u64::from(is_own);
                let delay = if is_own { fate(to.0, counts[to.index()]) } else { Some(100) };
                flying.extend(delay.map(|delay| (ms + delay, node.me, address.port(), note)));
            }
        }
    }
    assert!(counts.iter().sum::<u64>() <= 3 * 60);
    network.nodes[&1].sounded(at(60_000), clock(ValidatorId(0), 60_000)).unwrap()
}

#[test]
fn distance_and_the_faults_of_half_the_peers_are_no_fault_of_this_validator() {
    let fate = |peer, n: u64| {
        if peer <= 3 { (!n.is_multiple_of(3)).then_some(900 * (n % 2) + 700) } else { Some(500) }
    };
    let (round_trip, jitter) = (Duration::from_millis(600), Duration::ZERO);
    let expected = Sounded { round_trip, jitter, loss: 0.0, clock_ahead_ms: 0 };
    assert_eq!(sounded([0, 9_000, 9_000, u64::MAX / 2, 0, 0, 0], fate), expected);
}

#[test]
fn its_own_clock_losses_and_queues_are_measured() {
    assert_eq!(sounded([700, 0, 0, 0, 0, 0, 0], |_, _| Some(100)).clock_ahead_ms, 600);
    assert_eq!(sounded([0, 700, 700, 700, 700, 700, 700], |_, _| Some(100)).clock_ahead_ms, -600);
    let loss = sounded([0; 7], |_, n| (n % 5 != 2).then_some(100)).loss;
    assert!((0.19..0.22).contains(&loss), "{loss}");
    let jitter = sounded([0; 7], |_, n| Some(100 + 200 * (n % 2))).jitter;
    assert!((190..=200).contains(&jitter.as_millis()), "{jitter:?}");
    assert!(sounded([0; 7], |_, n| Some(if n < 15 { 10 } else { 600 })).jitter.as_millis() < 25);
}

#[test]
fn what_peers_miss_while_they_restart_is_no_loss() {
    let mut network = Network::of_four();
    let run = |network: &mut Network, seconds| {
        for _ in 0..seconds {
            network.nodes.values_mut().for_each(|node| (0..3).for_each(|_| node.sound(network.now, Time(0))));
            network.run(1);
        }
    };
    run(&mut network, 30);
    network.nodes.retain(|&port, _| port == 1);
    run(&mut network, 8);
    let loss = |network: &Network| network.nodes[&1].sounded(network.now, Time(0)).map(|it| it.loss);
    assert_eq!(loss(&network), Some(0.0));
    (1..4).for_each(|id| network.start(id, id + 1, None));
    run(&mut network, 30);
    assert_eq!(loss(&network), Some(0.0));
}
