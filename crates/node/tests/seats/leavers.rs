//! What keys can do once they have left.

use std::time::Duration;

use serde_json::json;
use tessel_client::Upstream;
use tessel_protocol::{FinalityProof, Handover, Role, SeatAction, Vote, fixture};
use tessel_replica::Phase;

use crate::evidence::{GATE, QUORUM, run};
use crate::serving::{say, serve};
use crate::{Network, until};

impl Network {
    /// These founders have given their seats to nodes 4 and on, two epochs ago.
    fn without(founders: &[u16]) -> Self {
        let mut network = Self::found();
        run(async {
            network.await_epoch(GATE, 1).await;
            for &founder in founders {
                network.claim(founder).await;
                let newcomer = network.newcomer(founder, founder + 4);
                network.order(founder, SeatAction::Rotate { newcomer }).await;
                network.await_voting(founder + 4).await;
            }
            network.await_epoch(GATE, network.nodes[&3].handle().chain().epoch().number + 2).await;
        });
        founders.iter().for_each(|founder| drop(network.nodes.remove(founder)));
        network
    }

    fn start_gate_anew(&mut self, upstreams: Vec<String>) {
        self.nodes.remove(&GATE);
        let config = &mut self.configs[usize::from(GATE)];
        std::fs::remove_dir_all(&config.data).unwrap();
        config.follower.as_mut().unwrap().upstreams = upstreams;
        self.start(GATE);
    }

    /// The URL of a server that shows another end of epoch 0, by three founders, and nothing else.
    fn serve_a_second_past(&self) -> String {
        let (chain, terms) = (&self.devnet.chain, self.devnet.chain.next_terms());
        let header = fixture::in_role(fixture::header(chain, None, 3), Role::Closing { terms: terms.hash() });
        let certificate = self.certify(chain, Vote::Finalize { target: header.checkpoint() }, QUORUM);
        let handover = Handover {
            finality: FinalityProof { header, descendants: Vec::new().into(), certificate },
            terms,
        };
        serve(move |path, stream| {
            let handovers = Vec::from_iter((path == "/v1/handovers?after=0").then_some(&handover));
            say(&stream, &json!({ "handovers": handovers }).to_string());
        })
    }
}

#[test]
fn b390_a_new_node_with_an_honest_upstream_is_neither_halted_nor_led_away_by_old_keys() {
    let mut network = Network::without(QUORUM);
    let (honest, fork) = (network.nodes[&3].url(), network.evidence(QUORUM));
    network.start_gate_anew(vec![honest.clone()]);
    let (gate, poster) = (network.gate().handle().clone(), Upstream::new(&network.gate().url()).unwrap());
    run(until("it has the fork, and has caught up", async || {
        let is_taken = poster.hand_in(&fork).await.is_ok();
        assert!(!gate.is_halted());
        (is_taken && gate.status().phase == Phase::Running).then_some(())
    }));
    drop(gate);

    network.start_gate_anew(vec![network.serve_a_second_past(), honest]);
    run(until("it stops", async || network.gate().has_stopped().then_some(())));
    let error = network.nodes.remove(&GATE).unwrap().stop().unwrap_err();
    assert!(error.to_string().contains("different chains from epoch 0"), "{error}");
}

#[test]
fn b668_a_key_that_has_left_is_charged_once() {
    let network = Network::without(&[0]);
    let chain = network.gate().handle().chain();
    let seated = chain.epochs_back().filter(|it| it.members.numbers()[0].0 == 0);
    let epochs = Vec::from_iter(seated.map(|it| chain.in_epoch(it.number).unwrap()));
    assert!(epochs.len() > 1);
    run(async {
        for epoch in &epochs {
            network.client().hand_in(&network.evidence_in(epoch, &[0])).await.unwrap();
        }
        until("a validator has it", async || network.nodes[&2].handle().evidence()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    });
    assert_eq!([GATE, 2].map(|it| network.nodes[&it].handle().store().cases().len()), [1, 1]);
}
