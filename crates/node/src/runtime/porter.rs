//! The thread that answers validators while the replica follows upstreams, and so cannot tell their numbers apart.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IteratorRandom;
use tessel_network::transport::{Purpose, Transport};
use tessel_protocol::{ValidatorId, encode};
use tessel_replica::Lookout;
use tessel_replica::inbox::Next;

use super::inbox::{CoreInbox, Letter};
use crate::handle::Handle;

/// It rests for this multiple of the time that it works, so validators can have only a share of one core.
const REST_FACTOR: u32 = 3;
/// A leaver polls so many in each slot.
const POLLED_PEERS: usize = 4;

/// Dropping it stops the thread.
pub(super) struct Porter {
    inbox: Arc<CoreInbox>,
    thread: Option<JoinHandle<()>>,
}

impl Porter {
    pub fn start(
        inbox: Arc<CoreInbox>,
        node: Handle,
        me: ValidatorId,
        transport: Arc<Transport>,
    ) -> Result<Self> {
        let mail = Arc::clone(&inbox);
        let thread = thread::Builder::new().name("porter".into()).spawn(move || {
            let mut poll_at = Instant::now();
            while let Ok(next) = mail.next(poll_at.saturating_duration_since(Instant::now())) {
                if poll_at <= Instant::now() {
                    poll_at = Instant::now() + node.chain().slot_duration();
                    if let Err(error) = poll(&node, me, &transport) {
                        tracing::debug!(%error, "cannot poll the validators");
                    }
                }
                let (Some(Next::Mail(letter)), began) = (next, Instant::now()) else { continue };
                let read = |from, letter: &Letter| (Some(from), answer(&node, &transport, from, letter));
                if let Err(error) = mail.read(letter, read) {
                    tracing::debug!(%error, "cannot answer a validator");
                }
                thread::sleep(REST_FACTOR * began.elapsed().min(Duration::from_millis(100)));
            }
        })?;
        Ok(Self { inbox, thread: Some(thread) })
    }
}

impl Drop for Porter {
    fn drop(&mut self) {
        self.inbox.close();
        self.thread.take().into_iter().for_each(|thread| drop(thread.join()));
    }
}

/// After a fork, all who know this key on the other branch may have left too. A leaver that only answered would never meet them.
fn poll(node: &Handle, me: ValidatorId, transport: &Transport) -> Result<()> {
    let chain = node.chain();
    if !chain.members().contains(me) {
        let others = chain.peers().numbers().iter().copied().filter(|&it| it != me);
        let (to, call) =
            (others.sample(&mut rand::rng(), POLLED_PEERS), Lookout::leavers_call(node.store(), &chain)?);
        transport.send(to, call.priority(), Purpose::Own, encode(&*call).into());
    }
    Ok(())
}

fn answer(node: &Handle, transport: &Transport, from: ValidatorId, letter: &Letter) -> Result<()> {
    for step in Lookout::as_leaver(node.store(), &node.chain(), &letter.open()?)? {
        match step {
            Lookout::Call(it) => {
                transport.send(vec![from], it.priority(), Purpose::Answer, encode(&*it).into())
            }
            Lookout::Found { epoch, offence } => _ = node.accuse(epoch, offence),
            Lookout::Later { .. } => {}
        }
    }
    Ok(())
}
