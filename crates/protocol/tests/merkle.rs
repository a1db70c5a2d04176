//! The tree against RFC 6962's recursive definition, and its proofs against tampering.

use tessel_protocol::{Hash, merkle};

fn leaves(count: u32) -> Vec<Hash> {
    (0..count).map(|i| merkle::leaf(&[&i.to_le_bytes()])).collect()
}

fn recursive_root(leaves: &[Hash]) -> Hash {
    if let [only] = leaves {
        return *only;
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    merkle::parent(&recursive_root(left), &recursive_root(right))
}

#[test]
fn the_shape_is_that_of_rfc_6962() {
    assert_eq!(merkle::Tree::new(Vec::new()).root(), Hash::ZERO);
    // The SHA-256 of one zero byte.
    assert_eq!(
        merkle::leaf(&[]).to_string(),
        "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d"
    );
    for count in 1..=70 {
        assert_eq!(merkle::Tree::new(leaves(count)).root(), recursive_root(&leaves(count)));
    }
}

#[test]
fn a_path_proves_its_own_leaf_at_its_own_index_and_nothing_else() {
    for count in 1..=33 {
        let (leaves, tree) = (leaves(count), merkle::Tree::new(leaves(count)));
        let proves =
            |leaf, index, path: &[Hash]| merkle::climb(leaf, index, count, path) == Some(tree.root());
        for (index, &leaf) in (0..).zip(&leaves) {
            let path = tree.path(index);
            assert!((0..count + 2).all(|claimed| proves(leaf, claimed, &path) == (claimed == index)));
            assert!(!proves(Hash::ZERO, index, &path));
            assert!(!proves(leaf, index, &[&path[..], &[Hash::ZERO]].concat()));
            assert!((0..path.len()).all(|length| !proves(leaf, index, &path[..length])));
        }
    }
}

#[test]
fn an_inner_node_cannot_pose_as_a_leaf() {
    let [left, right] = leaves(2)[..] else { unreachable!() };
    assert_ne!(merkle::leaf(&[&left.0, &right.0]), merkle::parent(&left, &right));
}
