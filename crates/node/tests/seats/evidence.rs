//! Evidence between nodes and clients that are in different epochs.

use tessel_protocol::Evidence;

use crate::{NODES, Network};

fn run<T>(test: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test)
}

#[test]
fn b650_a_client_can_have_evidence_that_does_not_grow_with_the_chains_age() {
    let network = Network::found();
    run(async {
        let (client, chain) = (network.client(), network.await_epoch(NODES - 1, 2).await);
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
