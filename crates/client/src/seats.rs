//! Having an owner's order carried out.

use std::time::{Duration, Instant};

use tessel_protocol::{Receipt, SeatOrder, SeatRequest, WalletSignature};
use tokio::time::{sleep, timeout};

use crate::{Client, Error, Nodes, Outcome};

const LOOKS_PER_SLOT: u32 = 8;
/// A node refuses an order that is carried out a moment before it has the receipt. So a refusal must last this many looks.
const LASTING_REFUSALS: u32 = 2 * LOOKS_PER_SLOT;
/// How long a node has, before the next is asked.
const TURN: Duration = Duration::from_secs(5);

impl Nodes {
    /// Hands an order to each node in turn, until one has a verified receipt for [its transfer](SeatOrder::transfer).
    /// It is safe to repeat. After an error, or `None` at the deadline, the order may still be carried out until it expires.
    pub async fn order(
        &self,
        order: &SeatOrder,
        signature: WalletSignature,
        deadline: Instant,
    ) -> Result<Option<Receipt>, Error> {
        let (request, mut refusals) = (SeatRequest::Order { order: order.clone(), signature }, 0);
        let look = async |client: &Client| match client.transfer(order.transfer().id(), Duration::ZERO).await
        {
            Ok(Some(Outcome::Finalized { receipt })) => Ok(Some(*receipt)),
            _ => client.endpoint().request_seat(&request).await.map(|()| None),
        };
        for client in self.clients().iter().cycle() {
            let answer = timeout(TURN, look(client)).await.unwrap_or(Ok(None));
            match &answer {
                Err(Error::Node(problem)) if !problem.retry => refusals += 1,
                Ok(None) => refusals = 0,
                _ => {}
            }
            if matches!(answer, Ok(Some(_))) || refusals == LASTING_REFUSALS || Instant::now() >= deadline {
                return answer;
            }
            sleep(self.chain().slot_duration() / LOOKS_PER_SLOT).await;
        }
        Ok(None)
    }
}
