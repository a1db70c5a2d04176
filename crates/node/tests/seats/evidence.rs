//! Evidence between nodes and clients that are in different epochs.

use std::time::Duration;

use tessel_client::{Client, Upstream, Verifier};
use tessel_protocol::{
    Evidence, Finalization, Handover, Header, Height, TrustedCheckpoint, ValidatorId, Vote, fixture,
};
use tessel_replica::Phase;

use crate::{FOUNDERS, NODES, Network, code, until};

pub const GATE: u16 = NODES - 1;
pub const QUORUM: &[u16] = &[0, 1, 2];

impl Network {
    /// Only the founders run.
    pub fn of_founders() -> Self {
        let mut network = Self::found();
        (FOUNDERS..NODES).for_each(|follower| drop(network.nodes.remove(&follower)));
        network
    }

    pub fn restart_behind(&mut self, follower: u16, upstream: u16) {
        self.nodes.remove(&follower);
        let url = format!("http://{}", self.addresses[usize::from(upstream)]);
        self.configs[usize::from(follower)].follower.as_mut().unwrap().upstreams = vec![url];
        self.start(follower);
    }

    /// Stops the gate once it has a block. Returns an epoch that is well ahead of it.
    fn leave_gate_behind(&mut self) -> u32 {
        self.restart_behind(GATE, 0);
        run(until("it has a block", async || (self.gate().handle().tip().height.0 > 0).then_some(())));
        self.nodes.remove(&GATE);
        self.nodes[&0].handle().chain().epoch().number + 2
    }

    fn handovers_to(&self, epoch: u32) -> Vec<Handover> {
        self.nodes[&0].handle().store().handovers(0).take(epoch as usize).map(|it| (*it).clone()).collect()
    }

    /// Starts the gate from an old store, with a checkpoint that a quorum has signed off the chain. Its round is one that
    /// its epoch never reaches. Unless it `conflicts`, so are those that its certificates name.
    fn give_gate_a_rival_checkpoint(&mut self, conflicts: bool, upstream: u16) -> u32 {
        let epoch = self.leave_gate_behind();
        let chain = run(self.await_epoch(0, epoch));
        let far = chain.origin().round.0 + 10_000;
        let mut header = fixture::header(&chain, None, far);
        if !conflicts {
            let link = self.certify(&chain, fixture::justify(far - 2, far - 1, 0), QUORUM);
            let (parent, height) = (link.vote.target(), header.height + 2);
            header = Header { parent, height, parent_certificate: Some(link), ..header };
        }
        let votes = [header.link(), Vote::Finalize { target: header.checkpoint() }];
        let [justify, finalize] = votes.map(|vote| self.certify(&chain, vote, QUORUM));
        let bare = TrustedCheckpoint::new(header, Finalization { justify, finalize });
        let checkpoint = TrustedCheckpoint { handovers: self.handovers_to(epoch), ..bare };
        let config = &mut self.configs[usize::from(GATE)];
        let file = config.checkpoint.insert(config.data.with_file_name("checkpoint.json"));
        std::fs::write(file, serde_json::to_vec(&checkpoint).unwrap()).unwrap();
        self.restart_behind(GATE, upstream);
        epoch
    }
}

pub fn run<T>(test: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test)
}

#[test]
fn b650_a_client_can_have_evidence_that_does_not_grow_with_the_chains_age() {
    let network = Network::found();
    run(async {
        let (client, chain) = (network.client(), network.await_epoch(GATE, 2).await);
        client.hand_in(&network.evidence_in(&chain, &[0, 1, 2])).await.unwrap();
        let brief: Evidence = client.endpoint().get("/v1/evidence").await.unwrap();
        assert!(brief.handovers.is_empty() && brief.proves_fork(&chain));

        // A download is still a file that verifies from the genesis, and the client makes the same one.
        let download =
            tessel_client::http_client().build().unwrap().get(network.gate().url() + "/v1/evidence");
        let file: Evidence = download.send().await.unwrap().json().await.unwrap();
        assert_eq!(file.handovers.len(), 2);
        assert_eq!(client.evidence().await.unwrap(), Some(file));
    });
}

#[test]
fn b651_a_checkpoint_is_compared_with_the_chain_once_the_node_reaches_its_epoch() {
    let mut network = Network::of_founders();
    network.give_gate_a_rival_checkpoint(true, 3);
    let gate = network.gate().handle();
    run(until("it halts", async || {
        assert_ne!(gate.status().phase, Phase::Running);
        gate.evidence().filter(|_| gate.is_halted())
    }));
}

#[test]
fn b651_a_node_neither_passes_its_checkpoint_by_nor_confirms_a_block_before_it() {
    let mut network = Network::of_founders();
    let epoch = network.give_gate_a_rival_checkpoint(false, 3);
    run(async {
        network.await_epoch(GATE, epoch).await;
        network.await_epoch(3, network.nodes[&3].handle().chain().epoch().number + 3).await;
        assert_eq!(network.gate().handle().chain().epoch().number, epoch);
        assert_eq!(code(network.client().block(Height(1)).await), "catching_up");
        assert!(
            network.client().endpoint().status().await.unwrap().detail.unwrap().contains("its checkpoint")
        );
    });
}

/// The gate's only upstream is gone.
#[test]
fn known_b815_nodes_that_hold_rival_blocks_and_do_not_know_of_each_other_prove_no_fork() {
    let mut network = Network::of_founders();
    let epoch = network.give_gate_a_rival_checkpoint(true, FOUNDERS);
    run(network.await_epoch(3, epoch + 3));
    assert!(network.nodes.values().all(|it| it.handle().evidence().is_none()), "B815 seems to be mended");
}

#[test]
fn b654_a_node_that_is_epochs_behind_halts_on_a_forks_file_and_tells_its_followers() {
    let mut network = Network::of_founders();
    let epoch = network.leave_gate_behind();
    let bare = network.evidence_in(&run(network.await_epoch(0, epoch)), QUORUM);
    let file = Evidence { handovers: network.handovers_to(epoch), ..bare.clone() };
    network.restart_behind(GATE, FOUNDERS);
    run(async {
        let (gate, mut forged) = (Upstream::new(&network.gate().url()).unwrap(), file.clone());
        assert_eq!(code(gate.hand_in(&bare).await), "catching_up");
        forged.handovers.last_mut().unwrap().terms.parameters.deposit += 1;
        assert_eq!(code(gate.hand_in(&forged).await), "malformed");
        assert!(!network.gate().handle().is_halted());
        until("it takes the file", async || {
            network.client().hand_in(&file).await.ok().filter(|it| it.halted)
        })
        .await;
    });

    network.restart_behind(GATE, FOUNDERS);
    network.restart_behind(GATE - 1, GATE);
    run(async {
        for node in [GATE, GATE - 1].map(|number| &network.nodes[&number]) {
            until("it halts", async || node.handle().evidence().filter(|_| node.handle().is_halted())).await;
            let client = Client::new(&node.url(), Verifier::new(network.devnet.chain.clone())).unwrap();
            assert_eq!(client.endpoint().status().await.unwrap().culprits, QUORUM.len());
            assert_eq!(client.evidence().await.unwrap().unwrap().charges, file.charges);
        }
    });
}

#[test]
fn b663_an_offence_of_a_closed_epoch_reaches_the_validators_though_nobody_heard_it_at_first() {
    let mut network = Network::of_founders();
    network.restart_behind(GATE, 0);
    run(until("it has the blocks of two epochs", async || {
        let status = network.gate().handle().status();
        status
            .registry
            .as_ref()
            .filter(|_| status.chain.epoch().number > 1 && status.phase == Phase::Running)
            .map(drop)
    }));
    network.restart_behind(GATE, FOUNDERS);
    run(async {
        network.client().hand_in(&network.evidence(&[3])).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    });
    network.restart_behind(FOUNDERS, 0);
    run(until("a validator has it", async || network.nodes[&0].handle().evidence()));
}

#[test]
fn b664_the_offenders_of_every_epoch_are_counted_and_shown() {
    let mut network = Network::of_founders();
    network.restart_behind(GATE, 0);
    let second = run(network.await_epoch(GATE, 1));
    network.restart_behind(GATE, FOUNDERS);
    run(async {
        let (client, cases) =
            (network.client(), [network.evidence(&[1]), network.evidence_in(&second, &[2])]);
        for case in &cases {
            client.hand_in(case).await.unwrap();
        }
        assert_eq!(client.endpoint().status().await.unwrap().convicted, [1, 2].map(ValidatorId));
        assert_eq!(client.endpoint().get("/v1/evidence?epoch=0").await.as_ref(), Ok(&cases[0]));
    });
}

#[test]
fn b794_the_handovers_of_a_later_fork_outlast_the_file_of_evidence() {
    let mut network = Network::of_founders();
    let epoch = network.leave_gate_behind();
    let fork = network.evidence_in(&run(network.await_epoch(0, epoch)), QUORUM);
    let file = Evidence { handovers: network.handovers_to(epoch), ..fork };
    network.restart_behind(GATE, FOUNDERS);
    run(until("it halts", async || network.client().hand_in(&file).await.ok()));
    network.nodes.remove(&GATE);
    std::fs::remove_file(network.configs[usize::from(GATE)].data.join("evidence")).unwrap();
    network.start(GATE);
    assert_eq!(network.gate().handle().furthest().epoch().number, epoch, "the handovers are gone");
}

/// Both founders have lost their stores, and have no upstream.
#[test]
fn b1155_a_halted_validator_with_no_headers_leads_a_peer_to_a_later_fork() {
    let mut network = Network::of_founders();
    let fork = network.evidence_in(&run(network.await_epoch(0, 2)), QUORUM);
    let file = Evidence { handovers: network.handovers_to(fork.epoch_number()), ..fork };
    network.nodes.clear();
    for founder in [0, 1] {
        let config = &mut network.configs[usize::from(founder)];
        config.follower = None;
        std::fs::remove_dir_all(config.store_path()).unwrap();
        network.start(founder);
    }
    let [told, untold] = [0, 1].map(|founder| network.nodes[&founder].handle());
    let node = Upstream::new(&network.nodes[&0].url()).unwrap();
    run(until("it halts", async || node.hand_in(&file).await.ok().filter(|()| told.is_halted())));
    let evidence = run(until("its peer halts", async || untold.evidence().filter(|_| untold.is_halted())));
    assert_eq!(evidence.charges, file.charges);
}
