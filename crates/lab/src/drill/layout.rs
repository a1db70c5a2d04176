//! Who runs what. Every host works this out for itself from the same few facts, so a drill needs no
//! controller.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::{collections::BTreeSet, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use tessel_node::devnet;
use tessel_protocol::{Hash, Time, ValidatorId};

use crate::conditions::Instance;
use crate::scenario::{Action, Group, Scenario};

/// How many nodes of other hosts a host's clients turn to when their own let them down.
const FALLBACK_NODES: usize = 32;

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

    fn range(&self, host: usize) -> Range<usize> {
        let first = |host: usize| (host * self.validators).div_ceil(self.hosts.len());
        first(host)..first(host + 1)
    }

    /// Hosts take the validators in order, and so take the regions in order.
    pub fn validators_of(&self, host: usize) -> impl Iterator<Item = ValidatorId> + use<> {
        self.range(host).map(|number| ValidatorId(number as u16))
    }

    pub fn host_of(&self, validator: ValidatorId) -> usize {
        validator.index() * self.hosts.len() / self.validators
    }

    /// How far apart the ports of a validator's twins are.
    pub fn twin_stride(&self) -> usize {
        self.validators.div_ceil(self.hosts.len())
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

    /// For each host, the host whose clients call its validators. That is the host itself, unless the
    /// outside will cut its power or cut it off: its clients would go with it, and a busy wallet would
    /// then wait for nonces that nobody sends.
    pub fn client_hosts(&self, scenario: &Scenario) -> Vec<usize> {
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

    /// The nodes to which a host's clients turn.
    pub fn second_choices(&self, scenario: &Scenario, host: usize) -> Vec<ValidatorId> {
        scenario
            .ids()
            .take(scenario.validators + scenario.standby)
            .sample(&mut Xoshiro256PlusPlus::seed_from_u64(self.seed ^ host as u64), FALLBACK_NODES)
    }
}
