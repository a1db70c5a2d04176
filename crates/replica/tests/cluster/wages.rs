//! E14 on whole replicas, from a chain that is founded under rules 7.

use tessel_protocol::*;
use tessel_replica::Input;

use crate::harness::{Cluster, MINUTE_MS};

const EPOCH_SLOTS: u32 = 12;
const FEE: u64 = 8_000;

fn owner(me: usize) -> Wallet {
    Wallet::dev(10 + me as u32)
}

impl Cluster {
    fn until_epoch(&mut self, number: u32) {
        assert!(self.run_until(3 * MINUTE_MS, |it| it.status(0).chain.epoch().number == number));
        self.chain = self.status(0).chain;
    }

    fn next_epoch(&mut self) {
        self.until_epoch(self.chain.epoch().number + 1);
    }

    fn approve(&mut self, change: Change) {
        (0..4).for_each(|me| self.take(me, Input::Approve(Some(change))));
    }

    fn burn(&mut self, nonce: u64, to: Address, fee: u64) {
        let (chain, from, last_valid_slot) = (self.chain.id(), Wallet::dev(0).address(), Slot(999));
        let transfer = Transfer { chain, from, to, amount: 5, fee, nonce, last_valid_slot, tag: None };
        let transfers = vec![Wallet::dev(0).sign(transfer).verify(&self.chain).unwrap()];
        self.take(0, Input::Submit { ticket: 0, transfers });
        self.run(3_000);
    }

    /// Each owner's balance, as a start works it out from a validator's disk.
    fn earned(&self, me: usize) -> [u64; 4] {
        let state = self.store(me).load_state(&self.chain, || Ok(self.genesis.clone())).unwrap();
        let supply = state.accounts().map(|it| it.balance).sum::<u64>() + state.summary().burned;
        assert_eq!(supply, self.chain.genesis().supply);
        [0, 1, 2, 3].map(|me| state.find(&owner(me).address()).map_or(0, |(_, it)| it.balance))
    }
}

/// Four validators that have owners, and have just changed to rules 9. The fees so far are not shared.
fn owned() -> Cluster {
    let mut cluster = Cluster::with_seats(EPOCH_SLOTS);
    for me in 0..4 {
        let (chain, owner) = (cluster.chain.clone(), owner(me));
        cluster.burn(me as u64, escrow(chain.id(), owner.address()), 11);
        let consent = chain.consent(&fixture::key(me as u16), owner.address()).unwrap();
        let action = SeatAction::Claim { validator: ValidatorId(me as u16), consent };
        let order = SeatOrder {
            chain: chain.id(),
            owner: owner.address(),
            fee: 1,
            nonce: 0,
            last_valid_slot: Slot(999),
            action,
        };
        cluster.take(me, Input::Seat(owner.sign_order(order).verify(&chain, &Registry::default()).unwrap()));
    }
    cluster.next_epoch();
    cluster.approve(fixture::change(
        &cluster.chain,
        Parameters { rules: Rules::V9, ..*cluster.chain.parameters() },
    ));
    cluster.next_epoch();
    assert_eq!((cluster.chain.rules(), cluster.earned(0)), (Rules::V9, [0; 4]));
    cluster
}

#[test]
fn a_distant_validator_earns_as_much_as_any_and_a_dead_one_nothing() {
    let mut cluster = owned();
    cluster.nodes[1].uplink_ms = 700;
    cluster.burn(4, Wallet::dev(0).address(), FEE);
    cluster.next_epoch();
    assert_eq!(cluster.earned(0), [1_000; 4]);

    cluster.nodes[1].uplink_ms = 0;
    cluster.cut_power(3);
    cluster.burn(5, Wallet::dev(0).address(), FEE);
    cluster.next_epoch();
    assert_eq!(cluster.earned(0), [2_000, 2_000, 2_000, 1_000]);

    let height = cluster.status(0).height;
    cluster.chain = cluster.chain.at_genesis().clone().into();
    cluster.start(3);
    assert!(cluster.run_until(MINUTE_MS, |it| it.status(3).height >= height));
    cluster.chain = cluster.status(0).chain;
    assert_eq!(cluster.earned(3), [2_000, 2_000, 2_000, 1_000]);
}

#[test]
fn a_change_of_the_share_is_made_once_and_loses_no_fees() {
    let mut cluster = owned();
    cluster.burn(4, Wallet::dev(0).address(), FEE);
    let share = Some(ShareChange { from: 50, to: 20 });
    cluster.approve(Change { share, ..fixture::change(&cluster.chain, *cluster.chain.parameters()) });
    cluster.next_epoch();
    cluster.run(MINUTE_MS / 4);
    assert_eq!((cluster.status(0).changes.len(), cluster.earned(0)), (0, [0; 4]));
    cluster.next_epoch();
    assert_eq!(cluster.earned(0), [400; 4]);
}
