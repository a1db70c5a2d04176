use std::collections::BTreeMap;
use std::iter::empty;

use proptest::prelude::*;

use super::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Each version is made from any earlier one, so rivals give one number to different addresses.
    #[test]
    fn every_version_stays_the_protocols_tree_over_its_own_accounts(
        loaded in 1..=u8::MAX,
        steps in prop::collection::vec(
            (any::<usize>(), prop::collection::vec(any::<u32>(), 0..20), prop_oneof![0..3u32, 0..70u32, 0..5_000u32]),
            1..10,
        ),
    ) {
        let first = Vec::from_iter((0..loaded).map(|it| Account { address: Address([it; 32]), balance: 1, nonce: 0 }));
        let mut versions = vec![(Tree::default(), Vec::new()), (Tree::of(vec![Branch::of(0, &first, &Records::default())], Records::default()).unwrap(), first)];
        for (step, (parent, paid, opened)) in (1..).zip(steps) {
            let (tree, mut accounts) = versions[parent % versions.len()].clone();
            let mut changes = BTreeMap::new();
            for number in paid.iter().filter_map(|number| number.checked_rem(tree.len())) {
                let account = &mut accounts[number as usize];
                (account.balance, account.nonce) = (account.balance + step, account.nonce + 1);
                changes.insert(number, *account);
            }
            for number in tree.len()..tree.len() + opened {
                let address = Address(Hash::of("test", &(step, number)).0);
                changes.insert(number, *accounts.push_mut(Account { address, balance: number.into(), nonce: 0 }));
            }
            versions.push((tree.with(&Vec::from_iter(changes), Records::default(), Threads::new(parent % 5)), accounts));
        }
        for (tree, accounts) in versions {
            let plain = tree_over(&accounts, empty());
            prop_assert_eq!(tree.root(), plain.root());
            tree.prefetch([0, tree.len(), u32::MAX].into_iter());
            prop_assert!((0..).map_while(|number| tree.get(number)).eq(accounts.iter().copied()));
            prop_assert!((0..tree.len()).rev().step_by(13).all(|it| tree.path(it, 0) == plain.path(it)));
            for level in [2, 3, 4, 7, 8] {
                let roots = accounts.chunks(1 << level).map(|subtree| tree_over(subtree, empty()).root());
                prop_assert!(roots.eq(tree.roots(level)));
            }
        }
    }
}

/// Dropped versions leave their nodes to later ones.
#[test]
fn a_version_that_is_held_stays_whole_while_others_come_and_go() {
    let account =
        |number: u32| Account { address: Address(Hash::of("test", &number).0), balance: 0, nonce: 0 };
    let mut accounts = Vec::from_iter((0..3_000).map(account));
    let (mut tree, mut held) = (
        Tree::of(vec![Branch::of(0, &accounts, &Records::default())], Records::default()).unwrap(),
        Vec::new(),
    );
    for step in 1..200 {
        let changes = Vec::from_iter((step % 61..3_000).step_by(50 + step as usize).map(|number| {
            accounts[number as usize].balance += u64::from(step);
            (number, accounts[number as usize])
        }));
        tree = tree.with(&changes, Records::default(), Threads::ONE);
        held.extend((step % 20 == 0).then(|| (tree.clone(), accounts.clone())));
    }
    for (tree, accounts) in held {
        let plain = tree_over(&accounts, empty());
        assert!(tree.accounts_from(0).eq(accounts));
        assert!(
            tree.root() == plain.root() && (0..3_000).step_by(8).all(|it| tree.path(it, 0) == plain.path(it))
        );
    }
}
