//! Who runs what. Every host works this out for itself from the same few facts, so a drill needs no
//! controller.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use tessel_node::devnet;
use tessel_protocol::{Hash, Height, Time, ValidatorId};

use crate::conditions::Instance;
use crate::scenario::{Action, Group, Scenario};

/// How many nodes of other hosts a host's clients turn to when their own let them down.
const FALLBACK_NODES: usize = 32;

/// A wallet with so many rows has several in most blocks.
const BUSY_WALLET_ROWS: usize = 2_000;
/// How many hosts check each block in full, and for how many heights in a row.
const CHECKERS: usize = 6;
const CHECKED_IN_A_ROW: usize = 8;

/// What all the hosts of one drill agree on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    /// See [`digest`].
    pub scenario: Hash,
    /// With the nodes that have no seat at first.
    pub validators: usize,
    pub seed: u64,
    /// When slot 0 starts.
    pub genesis: Time,
    /// See [`crate::clock::set_back`].
    pub clock_behind_ms: u64,
    pub hosts: Vec<String>,
    /// So many of the last hosts run all the clients, and no validator.
    pub client_hosts: usize,
    pub base_port: u16,
    /// The machines' own network supplies the delays of the scenario's `network`.
    pub real_network: bool,
}

/// Tells one scenario from another, its transfers included.
pub fn digest(scenario: &Scenario) -> Hash {
    let json = serde_json::to_vec(&(scenario, &scenario.transfers)).unwrap_or_default();
    Hash::of("tessel/scenario", &json)
}

impl Layout {
    pub fn plan(&self, scenario: &Scenario) -> devnet::Plan {
        devnet::Plan {
            seed: self.seed,
            validators: scenario.validators as u16,
            wallets: scenario.funded_wallets(),
            start: self.genesis,
            slot_ms: scenario.slot_ms,
            parameters: scenario.parameters(),
        }
    }

    fn validators_hosts(&self) -> usize {
        self.hosts.len() - self.client_hosts
    }

    fn range(&self, host: usize) -> Range<usize> {
        let first =
            |host: usize| (host * self.validators).div_ceil(self.validators_hosts()).min(self.validators);
        first(host)..first(host + 1)
    }

    /// Hosts take the validators in order, and so take the regions in order.
    pub fn validators_of(&self, host: usize) -> impl Iterator<Item = ValidatorId> + use<> {
        self.range(host).map(|number| ValidatorId(number as u16))
    }

    pub fn host_of(&self, validator: ValidatorId) -> usize {
        validator.index() * self.validators_hosts() / self.validators
    }

    /// How far apart the ports of a validator's twins are.
    pub fn twin_stride(&self) -> usize {
        self.validators.div_ceil(self.validators_hosts())
    }

    /// The port for both datagrams and HTTP.
    pub fn port(&self, Instance { validator, twin }: Instance) -> u16 {
        let place = validator.index() - self.range(self.host_of(validator)).start;
        (usize::from(self.base_port) + usize::from(twin) * self.twin_stride() + place) as u16
    }

    /// As `host:port`.
    pub fn address(&self, validator: ValidatorId) -> String {
        format!("{}:{}", self.hosts[self.host_of(validator)], self.port(validator.into()))
    }

    pub fn url(&self, validator: ValidatorId) -> String {
        format!("http://{}", self.address(validator))
    }

    /// What a newcomer tells the chain.
    pub fn public_address(&self, validator: ValidatorId) -> Option<SocketAddr> {
        self.address(validator).to_socket_addrs().ok()?.find(SocketAddr::is_ipv4)
    }

    /// Hosts that are loopback addresses share a machine, so each listens only on its own.
    pub fn listen(&self, instance: Instance) -> SocketAddr {
        let own = self.hosts[self.host_of(instance.validator)].parse().ok().filter(IpAddr::is_loopback);
        SocketAddr::new(own.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), self.port(instance))
    }

    /// For each host, the host whose clients call its validators. If none is kept for clients, that is the host itself, unless the
    /// outside will cut its power or cut it off: its clients would go with it, and a busy wallet would
    /// then wait for nonces that nobody sends.
    pub fn client_hosts(&self, scenario: &Scenario) -> Vec<usize> {
        if self.client_hosts > 0 {
            return (self.validators_hosts()..self.hosts.len()).cycle().take(self.hosts.len()).collect();
        }
        let mut exposed = BTreeSet::new();
        for fault in scenario.faults.iter().filter(|fault| fault.outside) {
            let mut groups: Vec<_> = fault.action.groups().iter().collect();
            if matches!(fault.action, Action::Partition { .. }) {
                groups.sort_by_key(|side| side.count());
                groups.pop();
            }
            exposed.extend(groups.into_iter().flat_map(Group::iter).map(|validator| self.host_of(validator)));
        }
        let hosts = 0..self.hosts.len();
        let sheltered: Vec<_> = hosts.clone().filter(|host| !exposed.contains(host)).collect();
        let mut deputies = sheltered.iter().copied().cycle();
        hosts
            .map(|host| if exposed.contains(&host) { deputies.next().unwrap_or(host) } else { host })
            .collect()
    }

    /// For each host that is wanted, the rows that its clients send and their nodes. The rows of one node are together,
    /// and so are those of one busy wallet, since such rows have neighbouring places in a block.
    pub fn calls(
        &self,
        scenario: &Scenario,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Vec<Vec<(u32, ValidatorId)>> {
        let (client_hosts, mut rows_of) = (self.client_hosts(scenario), HashMap::<u32, usize>::new());
        let mut calls = vec![Vec::new(); self.hosts.len()];
        for (number, row) in (0..).zip(scenario.rows(self.seed)) {
            let host = client_hosts[self.host_of(row.node)];
            if is_wanted(host) {
                calls[host].push((number, row.node, row.from));
            }
        }
        let order = |mut own: Vec<(u32, ValidatorId, u32)>| {
            rows_of.clear();
            own.iter().for_each(|&(.., from)| *rows_of.entry(from).or_default() += 1);
            own.sort_by_cached_key(|&(_, node, from)| {
                (node, (rows_of[&from] >= BUSY_WALLET_ROWS).then_some(from))
            });
            own.into_iter().map(|(number, node, _)| (number, node)).collect()
        };
        calls.into_iter().map(order).collect()
    }

    /// Says at which heights it falls to a host to check the signatures and the roots. Every host has the same bytes, so
    /// a few are enough, drawn from those that no fault will set back. Where the chain may fork, each must check its own.
    pub fn share_of_checks(&self, scenario: &Scenario, host: usize) -> impl Fn(Height) -> bool + use<> {
        let is_spared =
            |it| scenario.is_honest(it) && !scenario.faults.iter().any(|fault| fault.action.names(it));
        let spared =
            Vec::from_iter((0..self.hosts.len()).filter(|&it| self.validators_of(it).any(is_spared)));
        let may_fork = scenario.faults.iter().any(|fault| matches!(fault.action, Action::Partition { .. }));
        move |height| {
            let first = height.0 as usize / CHECKED_IN_A_ROW;
            let checker = |turn| spared[(first + turn * spared.len() / CHECKERS) % spared.len()];
            may_fork || spared.len() <= CHECKERS || (0..CHECKERS).any(|turn| checker(turn) == host)
        }
    }

    /// The nodes to which a host's clients turn.
    pub fn second_choices(&self, scenario: &Scenario, host: usize) -> Vec<ValidatorId> {
        scenario
            .ids()
            .take(scenario.validators + scenario.standby)
            .sample(&mut Xoshiro256PlusPlus::seed_from_u64(self.seed ^ host as u64), FALLBACK_NODES)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// For each of 1,000 heights, the hosts that check it.
    fn checkers(hosts: usize, faults: Value) -> Vec<Vec<usize>> {
        let scenario = json!({"validators": 5 * hosts, "duration_s": 9, "faults": faults});
        let scenario: Scenario = serde_json::from_value(scenario).unwrap();
        let layout = Layout {
            scenario: digest(&scenario),
            validators: scenario.validators,
            seed: 1,
            genesis: Time(0),
            clock_behind_ms: 0,
            hosts: vec![String::new(); hosts],
            client_hosts: 0,
            base_port: 0,
            real_network: false,
        };
        let shares = Vec::from_iter((0..hosts).map(|host| layout.share_of_checks(&scenario, host)));
        (0..1_000).map(|height| (0..hosts).filter(|&host| shares[host](Height(height))).collect()).collect()
    }

    #[test]
    fn six_hosts_that_no_fault_touches_check_each_block() {
        let checkers = checkers(240, json!([{"at_s": 1, "do": "kill", "validators": ["0-299"]}]));
        assert!(checkers.iter().all(|hosts| hosts.len() == 6 && hosts[0] >= 60));
        assert!((0..240).all(|host| checkers.iter().filter(|hosts| hosts.contains(&host)).count() <= 48));
    }

    #[test]
    fn every_host_checks_every_block_if_they_are_few_or_may_fork() {
        let partition = json!([{"at_s": 1, "do": "partition", "sides": [[0], [1]]}]);
        let outage = json!([{"at_s": 1, "do": "restart", "validators": ["0-99"]}]);
        for (hosts, faults) in [(6, json!([])), (20, partition), (20, outage)] {
            assert!(checkers(hosts, faults).iter().all(|checkers| checkers.len() == hosts));
        }
    }
}
