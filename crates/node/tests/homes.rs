//! A network's files: what is written, and what is refused when read.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tessel_node::devnet::{self, Devnet, Plan};
use tessel_node::founding::PeerAddress;
use tessel_node::{Config, Hooks, Keys, Node, founding};
use tessel_protocol::{Marks, Time, ValidatorId, encode, fixture};

const PLAN: Plan = Plan {
    seed: 7,
    validators: 3,
    wallets: 5,
    start: Time(1_000),
    slot_ms: 500,
    parameters: tessel_protocol::fixture::PARAMETERS,
};

/// Why a validator does not start once `damage` is done to its config or files.
fn refusal(damage: impl FnOnce(&mut Config)) -> String {
    let folder = tempfile::tempdir().unwrap();
    let mut config = Devnet::derive(PLAN).unwrap().write_local(folder.path()).unwrap().remove(0);
    damage(&mut config);
    format!("{:#}", Node::start(config, Hooks::default()).err().expect("the node started"))
}

#[test]
fn a_copy_that_dies_as_it_finds_that_its_key_runs_twice_stays_retired() {
    let said = refusal(|config| {
        let chain = founding::read_chain(&config.genesis).unwrap().into();
        config.open_signer(&chain).unwrap().retire(&fixture::finalize(3, 0)).unwrap();
        assert!(Node::start(config.clone(), Hooks::default()).is_err());

        // Its operator can still bring it back, with no record.
        let (file, aside) = (config.data.join("do-not-sign"), config.data.join("aside"));
        fs::rename(&file, &aside).unwrap();
        assert_eq!(config.open_signer(&chain).unwrap().marks(), None);
        config.retirement().check().unwrap();
        fs::rename(aside, file).unwrap();
    });
    assert!(said.contains("must not sign, because its key signed a vote on another machine"), "{said}");
}

#[test]
fn b771_a_migration_that_fails_leaves_the_signing_record_as_the_earlier_release_wrote_it() {
    refusal(|config| {
        fs::create_dir_all(config.store_path().join("fjall")).unwrap();
        let before = fs::read(config.record_path()).unwrap();
        assert!(Node::start(config.clone(), Hooks::default()).is_err());
        assert!(fs::read(config.record_path()).unwrap() == before);
    });
}

#[test]
fn hosts_with_one_plan_write_one_network() {
    let peers = ["a:1", "b:1", "[::1]:1"].map(String::from);
    let host = |validator| {
        let (folder, devnet) = (tempfile::tempdir().unwrap(), Devnet::derive(PLAN).unwrap());
        let (home, address) = (devnet::home(folder.path(), validator), "0.0.0.0:1".parse().unwrap());
        devnet.write_shared(folder.path(), &peers).unwrap();
        let config = devnet.write_home(&home, validator, &devnet::config(address, address)).unwrap();
        assert!(devnet.write_home(&home, validator, &config).is_err(), "a home was overwritten");

        let chain = founding::read_chain(&config.genesis).unwrap().into();
        let signer = config.open_signer(&chain).unwrap();
        assert_eq!((signer.id(), signer.marks()), (validator, Some(Marks::default())));
        let named = |host: &str| PeerAddress::Named { host: host.into(), port: 1 };
        let listed = [named("a"), named("b"), PeerAddress::Fixed("[::1]:1".parse().unwrap())];
        assert_eq!(founding::read_peers(&config.validator.unwrap().peers, &chain).unwrap(), listed);
        chain.id()
    };
    let id = host(ValidatorId(0));
    assert_eq!(host(ValidatorId(2)), id);
    assert_ne!(Devnet::derive(Plan { seed: 8, ..PLAN }).unwrap().chain.id(), id);
}

#[test]
fn a_damaged_file_is_named() {
    let flip_last_balance = |config: &mut Config| {
        let mut bytes = fs::read(&config.accounts).unwrap();
        *bytes.iter_mut().nth_back(15).unwrap() ^= 1;
        fs::write(&config.accounts, bytes).unwrap();
    };
    assert!(refusal(flip_last_balance).contains("accounts.bin does not hold this chain's first accounts"));
    assert!(
        refusal(|config| fs::write(&config.genesis, "{").unwrap()).contains("genesis.json is not a valid")
    );
    let peers = |text: &'static str| {
        move |config: &mut Config| fs::write(&config.validator.as_ref().unwrap().peers, text).unwrap()
    };
    assert!(refusal(peers("a:1\nb:1\n")).contains("2 addresses for 3 validators"));
    assert!(refusal(peers("a:1\nb\nc:1\n")).contains("line 2: the address is not of the form host:port"));
}

/// B63. Only a proof that is wrong can show whether the proofs were checked.
#[test]
fn a_node_checks_the_keys_of_a_genesis_at_its_first_start_and_not_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut config = Devnet::derive(PLAN).unwrap().write_local(folder.path()).unwrap().remove(0);
    config.http.set_port(0);
    config.validator.as_mut().unwrap().udp.set_port(0);
    let (note, chain) = (config.data.join("checked-genesis"), founding::read_chain(&config.genesis).unwrap());
    Node::start(config.clone(), Hooks::default()).unwrap().stop().unwrap();
    assert_eq!(fs::read(&note).unwrap(), encode(&chain.id()));

    let mut rogue = chain.genesis().clone();
    rogue.validators[2].proof_of_possession = rogue.validators[1].proof_of_possession;
    fs::write(&config.genesis, serde_json::to_vec(&rogue).unwrap()).unwrap();
    let is_checked = || {
        let error = Node::start(config.clone(), Hooks::default()).err().expect("the disk is another chain's");
        format!("{error:#}").contains("validator 2 has an invalid key")
    };
    assert!(is_checked(), "the note of one genesis served for another");
    for (noted, is_due) in [(encode(&rogue.id()), false), (encode(&rogue.id())[..31].to_vec(), true)] {
        fs::write(&note, noted).unwrap();
        assert_eq!(is_checked(), is_due);
    }
}

#[test]
fn a_key_must_be_private_and_in_the_genesis() {
    let key = |config: &Config| config.validator.clone().unwrap().key;
    let expose =
        |config: &mut Config| fs::set_permissions(key(config), PermissionsExt::from_mode(0o640)).unwrap();
    assert!(refusal(expose).contains("chmod 600"));
    let replace = |config: &mut Config| {
        fs::remove_file(key(config)).unwrap();
        Keys::generate().write(&key(config)).unwrap();
    };
    assert!(refusal(replace).contains("lists no validator with these keys"));
}

#[test]
fn a_config_with_a_mistake_is_refused() {
    let address = "127.0.0.1:1".parse().unwrap();
    let good = toml::to_string(&devnet::config(address, address)).unwrap();
    Config::parse(&good).unwrap();
    for (text, complaint) in [
        (format!("keep_body = 5\n{good}"), "unknown field `keep_body`"),
        (format!("workers = 0\n{good}"), "workers must be"),
        (format!("keep_bodies = 5\n{}", good.replace("archive = false", "archive = true")), "an archive"),
        (good.split("[validator]").take(1).collect(), "a [follower] section"),
    ] {
        assert!(Config::parse(&text).unwrap_err().to_string().contains(complaint), "{text}");
    }
}

#[test]
fn bodies_are_kept_for_the_same_time_however_many_blocks_a_slot_has() {
    let mut config = Config::follower("".as_ref(), Vec::new(), ([127, 0, 0, 1], 1).into());
    for (keep_hours, blocks_per_slot, blocks) in [(None, 4, 86_400), (None, 1, 21_600), (Some(2), 4, 7_200)] {
        let genesis = tessel_protocol::Genesis { blocks_per_slot, ..tessel_protocol::fixture::genesis(1) };
        config.keep_hours = keep_hours;
        assert_eq!(config.kept_bodies(&tessel_protocol::Chain::new(genesis).unwrap()), Some(blocks));
    }
}
