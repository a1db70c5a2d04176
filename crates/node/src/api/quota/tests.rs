use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

fn holder(number: u64, client: u8) -> Arc<Holder> {
    Arc::new(Holder::new(number, [192, 0, 2, client].into()))
}

fn quota(most: usize) -> Arc<Quota> {
    Quota::new(Resource::Bytes, most, usize::MAX)
}

#[test]
fn the_largest_holding_of_the_client_that_holds_most_is_evicted() {
    let (quota, holders) = (quota(100), [holder(0, 1), holder(1, 2), holder(2, 2), holder(3, 3)]);
    let take = |who: usize, amount| quota.take(&holders[who], amount, None);
    let _claims = [take(0, 45), take(1, 20), take(2, 35), take(3, 1)].map(Result::unwrap);
    assert_eq!(holders.each_ref().map(|holder| holder.eviction().is_some()), [false, false, true, false]);
    assert_eq!((quota.used(), take(2, 1).err()), (66, Some(Rejection::Evicted(Resource::Bytes))));
}

#[test]
fn clients_of_about_one_size_do_not_evict_each_other() {
    let (quota, larger, smaller) = (quota(90), holder(0, 1), holder(1, 2));
    let _claims = [quota.take(&larger, 60, None), quota.take(&smaller, 30, None)].map(Result::unwrap);
    assert_eq!(quota.take(&smaller, 1, None).err(), Some(Rejection::ShareUsed(Resource::Bytes)));
    assert!(quota.take(&holder(2, 3), 91, None).is_err());
    assert_eq!(quota.evictions(), 0, "nor does a request that can never fit");
}

#[test]
fn one_large_request_evicts_nobody_who_is_within_its_share() {
    let (quota, small) = (quota(100), holder(0, 1));
    let _claim = quota.take(&small, 25, None).unwrap();
    assert_eq!(quota.take(&holder(1, 2), 90, None).err(), Some(Rejection::ShareUsed(Resource::Bytes)));
    assert_eq!(small.eviction(), None);
}

#[test]
fn a_lot_takes_room_once_and_until_its_last_holder_is_gone() {
    let (quota, holders) = (quota(100), [holder(0, 1), holder(1, 2), holder(2, 3)]);
    let _claims = holders.each_ref().map(|holder| quota.take(holder, 80, Some(7)).unwrap());
    assert_eq!((quota.used(), quota.evictions()), (80, 0));
    let _other = quota.take(&holder(3, 4), 30, None).unwrap();
    assert_eq!((quota.used(), quota.evictions()), (30, 3));
}

#[test]
fn a_newcomer_gets_in_though_all_others_hold_as_little_as_it() {
    let (quota, holders) = (quota(2), [holder(0, 1), holder(1, 2), holder(2, 3)]);
    let _claims = holders.each_ref().map(|holder| quota.barge_in(holder));
    assert_eq!(holders.map(|holder| holder.eviction().is_some()), [true, false, false]);
}

#[test]
fn whatever_the_others_do_the_books_balance_and_a_small_client_is_served() {
    const MOST: usize = 1_000;
    let (quota, mut random) = (quota(MOST), StdRng::seed_from_u64(1));
    let (mut holders, mut claims) = (Vec::from_iter((0..12).map(|n| holder(n, n as u8 % 4))), Vec::new());
    let (small, mut its_claims) = (holder(12, 4), Vec::new());
    for number in 13..20_000 {
        let (who, lot) = (random.random_range(0..12), random.random_range(1..12));
        if holders[who].eviction().is_some() {
            holders[who] = holder(number, who as u8 % 4);
        }
        let (amount, lot) = if lot < 4 { (30 * lot, Some(lot)) } else { (random.random_range(0..80), None) };
        claims.extend(quota.take(&holders[who], amount, lot).ok());
        if claims.len() > 60 {
            claims.swap_remove(random.random_range(0..claims.len()));
        }
        // Five clients, so a tenth is this one's.
        its_claims.truncate(random.random_range(0..10));
        its_claims.push(quota.take(&small, MOST / 100, None).unwrap());

        let live = claims.iter().chain(&its_claims).filter(|claim| claim.holder.eviction().is_none());
        let lots: HashMap<_, _> = live.clone().filter_map(|claim| Some((claim.lot?, claim.amount))).collect();
        let own = live.filter(|claim| claim.lot.is_none()).map(|claim| claim.amount);
        assert_eq!(quota.used(), own.chain(lots.into_values()).sum::<usize>());
        assert!(quota.used() <= MOST);
    }
    assert!(quota.evictions() > 100);
    drop((claims, its_claims));
    let book = lock(&quota.book);
    assert_eq!((book.used, book.accounts.len(), book.claims_on.len()), (0, 0, 0));
}
