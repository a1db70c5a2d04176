use tessel_network::MAX_MESSAGE_BYTES;

use super::*;

type Names = Inbox<&'static str, &'static str>;

fn mail(from: u16, priority: Priority, content: &'static str) -> Mail<&'static str> {
    Mail { from: ValidatorId(from), priority, bytes: 1_000, content }
}

/// Serves everything, at 10 ms for each message of validator 0 and nothing for the rest.
fn serve(inbox: &Names) -> Vec<&'static str> {
    let next = || match inbox.next(Duration::ZERO) {
        Next::Input(name) => Some(name),
        Next::Mail(mail) => {
            inbox.charge(mail.from, Duration::from_millis(if mail.from.0 == 0 { 10 } else { 0 }));
            Some(mail.content)
        }
        Next::Idle | Next::Closed => None,
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn what_matters_most_is_served_first() {
    let inbox = Names::new(16);
    inbox.post([mail(1, Priority::Bulk, "history"), mail(2, Priority::Block, "shard")]);
    inbox.push_client("transfer");
    inbox.post([mail(1, Priority::Urgent, "vote")]);
    inbox.push_own("written");
    assert_eq!(serve(&inbox), ["written", "vote", "shard", "transfer", "history"]);
}

#[test]
fn a_flood_of_costly_urgent_messages_soon_waits_behind_everything() {
    let inbox = Names::new(1_200);
    inbox.post((0..10).map(|_| mail(0, Priority::Urgent, "flood")));
    inbox.post([mail(1, Priority::Bulk, "history")]);
    assert_eq!(serve(&inbox).iter().position(|&name| name == "history"), Some(1));
}

#[test]
fn a_flood_fills_only_its_senders_queue() {
    let inbox = Names::new(16);
    assert!(inbox.post((0..10_000).map(|_| mail(0, Priority::Urgent, "flood"))) > 9_000);
    assert_eq!(inbox.post([mail(1, Priority::Urgent, "vote")]), 0);
    assert_eq!((0..5_000).filter(|_| inbox.push_client("transfer")).count(), MAX_CLIENT_ENTRIES);
}

#[test]
fn what_a_third_of_the_validators_park_takes_bounded_memory_and_none_of_an_answers_room() {
    let (inbox, mut parked) = (Names::new(1_200), 0);
    for priority in [Priority::Urgent, Priority::Block, Priority::Bulk] {
        let long = |from| Mail { bytes: MAX_MESSAGE_BYTES, ..mail(from, priority, "long") };
        parked += 399 * 100 - inbox.post((0..399).cycle().take(399 * 100).map(long));
    }
    assert!(parked * MAX_MESSAGE_BYTES < 64 << 20, "{parked} wait");
    assert_eq!(inbox.post((0..32).map(|_| Mail { bytes: 1_417, ..mail(500, Priority::Bulk, "piece") })), 0);
    assert_eq!(inbox.post([mail(500, Priority::Urgent, "vote")]), 0);
}

#[test]
fn colluders_who_spend_their_credit_together_hold_a_shard_back_for_half_a_second_of_work_at_most() {
    let (inbox, cost) = (Names::new(1_200), Duration::from_millis(1));
    inbox.post((0..399).flat_map(|from| (0..10).map(move |_| mail(from, Priority::Urgent, "flood"))));
    inbox.post([mail(500, Priority::Block, "shard")]);
    let mut ahead = Duration::ZERO;
    while let Next::Mail(Mail { from, content: "flood", .. }) = inbox.next(Duration::ZERO) {
        inbox.charge(from, cost);
        ahead += cost;
    }
    assert!(ahead <= Duration::from_millis(500), "{ahead:?}");
}
