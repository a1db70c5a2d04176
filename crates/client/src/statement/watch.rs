//! Follows a few accounts, and not the whole chain.

use std::time::Instant;

use reqwest::Method;
use tessel_protocol::{Address, Height};

use super::{Audit, Standing, Statement, list};
use crate::endpoint::{Lines, success};
use crate::feed::{stall, stall_time};
use crate::{AccountUpdate, Client, Error};

/// The transfers of some accounts as they become final, in statements that follow one another with no gap.
pub struct Watch {
    nodes: Vec<Client>,
    addresses: Vec<Address>,
    after: Option<Height>,
    /// The close of the last statement.
    standing: Option<Standing>,
    lines: Option<Lines>,
}

impl Watch {
    pub(crate) fn new(nodes: Vec<Client>, addresses: &[Address], after: Option<Height>) -> Self {
        Self { nodes, addresses: addresses.into(), after, standing: None, lines: None }
    }

    /// Waits for the next statement, of which one comes every few seconds even if it is empty. The first is empty, and
    /// says where the watch starts. To resume in another program, keep the `closing.height` of the last.
    ///
    /// After an error, the next call turns to another node, with no gap or repeat.
    pub async fn next(&mut self) -> Result<Statement, Error> {
        let statement = self.read(self.nodes[0].clone()).await.inspect_err(|_| self.nodes.rotate_left(1))?;
        self.standing = Some(statement.closing.clone());
        Ok(statement)
    }

    /// The stream is put back only with a statement, so a call that fails or is dropped leaves none half read.
    async fn read(&mut self, node: Client) -> Result<Statement, Error> {
        let Some(opening) = self.standing.clone() else {
            let start = node.balances(&self.addresses, self.after).await?;
            return Ok(Statement { opening: start.clone(), postings: Vec::new(), closing: start });
        };
        let after = opening.height;
        let mut lines = match self.lines.take() {
            Some(lines) => lines,
            None => {
                let path = format!("/v1/feed/accounts?addresses={}&after={after}", list(&self.addresses));
                Lines::new(success(node.endpoint().request(Method::GET, &path)).await?)
            }
        };
        let (mut audit, mut postings, mut heard) =
            (Audit::new(&self.addresses, opening), Vec::new(), Instant::now());
        loop {
            match lines.next().await? {
                AccountUpdate::Block { block } => {
                    let mut receipts = node.check_blocks(vec![*block]).await?.done().await?;
                    receipts
                        .try_for_each(|(time, receipt)| audit.add(time, receipt, |it| postings.push(it)))?;
                    heard = Instant::now();
                }
                AccountUpdate::Balances { balances } => {
                    let closing = node.check_balances(*balances).await?;
                    if closing.height <= after {
                        return Err(Error::nonsense("its balances are no later than the last"));
                    }
                    let opening = audit.close(&closing)?;
                    self.lines = Some(lines);
                    return Ok(Statement { opening, postings, closing });
                }
                AccountUpdate::Heartbeat if heard.elapsed() < stall_time(node.chain()) => {}
                AccountUpdate::Heartbeat => return Err(stall(&node, after, heard.elapsed()).await),
                AccountUpdate::Closed { problem } => return Err(Error::Node(problem)),
            }
        }
    }
}
