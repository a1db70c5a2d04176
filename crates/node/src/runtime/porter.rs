//! The thread that answers validators while the replica follows upstreams, and so cannot tell their numbers apart.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use tessel_network::transport::{Purpose, Transport};
use tessel_protocol::{ValidatorId, encode};
use tessel_replica::Lookout;
use tessel_replica::inbox::Next;

use super::inbox::{CoreInbox, Letter};
use crate::handle::Handle;

/// It rests for this multiple of the time that it works, so validators can have only a share of one core.
const REST_FACTOR: u32 = 3;
const IDLE_TIME: Duration = Duration::from_secs(60);

/// Dropping it stops the thread.
pub(super) struct Porter {
    inbox: Arc<CoreInbox>,
    thread: Option<JoinHandle<()>>,
}

impl Porter {
    pub fn start(inbox: Arc<CoreInbox>, node: Handle, transport: Arc<Transport>) -> Result<Self> {
        let mail = Arc::clone(&inbox);
        let thread = thread::Builder::new().name("porter".into()).spawn(move || {
            while let Ok(next) = mail.next(IDLE_TIME) {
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
