//! An exchange's day against real validators, and against a follower of theirs.

use futures_util::future::join_all;
use tessel_client::{Client, Pipeline, Verifier};
use tessel_node::devnet::{Devnet, Plan};
use tessel_node::{Config, Hooks, Node};
use tessel_protocol::{Chain, Cursor, Parameters, Receipt, SignedTransfer, Slot, Transfer, Wallet};

use crate::*;

fn withdrawal(chain: &Chain, nonce: u64, amount: u64) -> SignedTransfer {
    let (wallet, to) = (Wallet::dev(0), Wallet::dev(1_000).address());
    let fee = chain.fees().with_opening();
    let (chain, from, last_valid_slot) = (chain.id(), wallet.address(), Slot(100_000));
    wallet.sign(Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag: Some(nonce) })
}

/// Does what the documents tell a client to do: sends the transfer again while that can help.
async fn pay(pipeline: &Pipeline, signed: SignedTransfer) -> Receipt {
    loop {
        match pipeline.submit(signed).settled().await.unwrap() {
            Outcome::Finalized { receipt } => return *receipt,
            Outcome::Refused(problem) if problem.retry => {
                tokio::time::sleep(Duration::from_millis(200)).await
            }
            outcome => panic!("{outcome:?}"),
        }
    }
}

async fn passing<T>(mut ask: impl AsyncFnMut() -> Result<T, Error>) -> T {
    loop {
        match ask().await {
            Err(error) if error.is_passing() => tokio::time::sleep(Duration::from_millis(200)).await,
            answer => return answer.unwrap(),
        }
    }
}

async fn a_day(clients: &[Client]) {
    // One hot wallet's nonces, last first, through every node.
    let chain = clients[0].chain();
    let transfers: Vec<_> = (0..300).map(|nonce| withdrawal(chain, nonce, 5)).collect();
    let pipelines: Vec<_> = clients.iter().map(Client::pipeline).collect();
    join_all(transfers.iter().rev().zip(pipelines.iter().cycle()).map(|(&signed, node)| pay(node, signed)))
        .await;

    for (client, pipeline) in clients.iter().zip(&pipelines) {
        let (mut feed, mut deposits) = (client.feed(Cursor::genesis(chain)), Vec::new());
        while deposits.len() < transfers.len() {
            deposits.extend(passing(async || feed.next().await).await.transfers);
        }
        assert!(deposits.iter().eq(transfers.iter().map(|signed| &signed.transfer)));

        assert_eq!(pay(pipeline, transfers[0]).await.version, chain.genesis().version);
        let recipient = passing(async || client.account_proof(deposits[0].to).await).await.unwrap();
        assert_eq!(recipient.account.balance, 1_500);
        let double_spend = withdrawal(chain, 0, 6).transfer;
        passing(async || client.failure(double_spend, Some(deposits[0].id())).await).await;
    }
}

#[test]
fn validators_and_a_follower_give_the_same_verified_answers() {
    serve_a_day(tessel_protocol::fixture::PARAMETERS);
}

#[test]
fn so_they_do_on_a_chain_of_version_3() {
    serve_a_day(Parameters::V3);
}

fn serve_a_day(parameters: Parameters) {
    let folder = tempfile::tempdir().unwrap();
    let plan =
        Plan { seed: 2, validators: 4, wallets: 10, start: tessel_node::now(), slot_ms: 600, parameters };
    let devnet = Devnet::derive(plan).unwrap();
    let start = |config| Node::start(config, Hooks::default()).unwrap();
    let mut nodes: Vec<_> = devnet.write_local(folder.path()).unwrap().into_iter().map(start).collect();
    let follower = Config::follower(folder.path(), vec![nodes[0].url()], "127.0.0.1:0".parse().unwrap());
    nodes.push(start(follower.write(&folder.path().join("follower")).unwrap()));

    let verifier = Verifier::new(devnet.chain);
    let clients: Vec<_> =
        nodes.iter().map(|node| Client::new(&node.url(), verifier.clone()).unwrap()).collect();
    let day = async { tokio::time::timeout(Duration::from_secs(180), a_day(&clients)).await };
    tokio::runtime::Runtime::new().unwrap().block_on(day).unwrap();
}
