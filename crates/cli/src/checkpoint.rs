//! A checkpoint for a new node to start from, or for a wallet to keep.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tessel_client::{Client, Error, Nodes, Upstream};
use tessel_protocol::{Certificate, Cursor, FeedBlock, Handover, Header, Height, Role, TrustedCheckpoint};
use tessel_replica::{MAX_ANSWER_BYTES, Message, Question, Tag, request_for_justification};

use crate::printout::Printout;
use crate::remote::{Prover, diagnose};
use crate::saving::save;

/// Print a node's last final block, for a new node to start from. Ask a node that you trust.
///
/// Of several nodes the first gives the block, and none of the others may show a fork or another branch.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    prover: Prover,
    /// The block at this height, or the next that has a finalize certificate. Use it to compare nodes.
    #[arg(long)]
    height: Option<u32>,
    /// Save it, for `checkpoint` in the new node's config.toml, or for a wallet's --checkpoint.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Arguments {
    pub async fn run(self) -> Result<Printout> {
        self.prover.ask_all(async |nodes, _| diagnose(self.look_up(nodes).await, nodes.home()).await).await
    }

    async fn look_up(&self, nodes: &Nodes) -> Result<Printout> {
        let client = nodes.home();
        let height = match self.height {
            Some(height) => Height(height),
            None => client.endpoint().status().await?.height,
        };
        let mut block = client.block(height).await?.context("the node has no final block at that height")?;
        // No node can start from a block that ends its epoch, so this waits for the next epoch's first.
        while let Some(closing) = closing_height(&block) {
            match client.block(closing + 1).await? {
                Some(next) => block = next,
                None => tokio::time::sleep(client.chain().slot_duration() / 4).await,
            }
        }
        let header = block.finality.last();
        if nodes.clients().len() > 1 {
            compare(nodes, header).await?;
        }
        let (handovers, bare) = (
            client.verifier().all_handovers(header.epoch()),
            TrustedCheckpoint::new(header.clone(), block.finalization()),
        );
        let justifications = justifications(client, &handovers).await?;
        let trusted = TrustedCheckpoint { handovers, justifications, ..bare }.verify(client.chain())?;
        save(self.out.as_deref(), &*trusted)?;
        let (height, checkpoint) = (header.height, header.checkpoint());
        let text = format!(
            "height {height}, round {}, block {}\nBefore you trust it, have other operators run this with --height {height}.",
            checkpoint.round, checkpoint.hash
        );
        Ok(Printout::document(text, json!(*trusted)))
    }
}

/// A feed returns no block while any of its nodes shows a fork or another branch.
async fn compare(nodes: &Nodes, header: &Header) -> Result<()> {
    let chain = nodes.home().verifier().chain_in(header.epoch())?;
    let mut feed = nodes.feed(Cursor::before(&chain, header));
    loop {
        match feed.next().await {
            Ok(block) if block.finality.header == *header => return Ok(()),
            Ok(_) | Err(Error::Diverged) => {
                bail!("two nodes prove different final blocks; start no node from either")
            }
            Err(error) if error.is_passing() => tokio::time::sleep(chain.slot_duration() / 4).await,
            Err(error) => return Err(error.into()),
        }
    }
}

/// That of the closing block among those that make this one final, if there is one.
fn closing_height(block: &FeedBlock) -> Option<Height> {
    block.finality.headers().find(|it| it.role() != Role::Plain {}).map(|it| it.height)
}

/// Those that the node has. They are asked for as a follower would, since a block's route needs its body too.
async fn justifications(client: &Client, handovers: &[Handover]) -> Result<Vec<Certificate>> {
    let (node, mut found) = (Upstream::at(client.endpoint().clone()), Vec::new());
    for last in handovers.iter().map(|it| it.finality.last()).filter(|it| it.is_trailing()) {
        let tag = Tag::of(client.verifier().chain_in(last.epoch())?.epoch().id());
        let question = Question { request: request_for_justification(last.round), tag };
        let answer = loop {
            match node.sync(question.encode(), MAX_ANSWER_BYTES).await {
                Err(Error::Node(it)) if it.retry => {
                    tokio::time::sleep(client.chain().slot_duration() / 4).await
                }
                answer => break answer?,
            }
        };
        let answer = answer.map(|it| borsh::from_slice::<Message>(&it)).transpose();
        let answer = answer.context("the node's certificates cannot be read; ask a node of this release")?;
        found.extend(
            answer.iter().flat_map(|it| it.bare().certificates()).find(|it| it.vote == last.link()).cloned(),
        );
    }
    Ok(found)
}
