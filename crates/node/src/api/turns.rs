//! Sharing the threads that serve HTTP among clients.
//!
//! The runtime gives each task that is ready an equal turn, so a client with 500 connections would get 500 of them. A
//! connection therefore works only while it holds one of its client's few turns, and keeps that until other tasks have run.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use tokio::sync::Notify;

use super::callers::Connection;

#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Does a connection's work until that ends or the connection is evicted.
///
/// An evicted connection is polled once more, in which its route says why. It gets no longer, since a
/// client that does not read would then keep what was taken from it.
pub async fn in_turns(connection: &Connection, work: impl Future<Output = ()>) {
    let (mut work, woken) = (std::pin::pin!(work), Arc::new(Woken::default()));
    let waker = Waker::from(Arc::clone(&woken));
    let mut is_over = || {
        let cx = &mut Context::from_waker(&waker);
        let is_evicted = connection.poll_evicted(cx).is_ready();
        work.as_mut().poll(cx).is_ready() || is_evicted
    };
    while let Some(turn) = connection.turn().await
        && !is_over()
    {
        tokio::task::yield_now().await;
        drop(turn);
        woken.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;
    use crate::api::callers::Callers;
    use crate::api::{Limits, lock};

    #[tokio::test]
    async fn b680_a_client_with_500_busy_connections_gets_no_more_turns_than_one_with_one() {
        let (callers, steps) = (Callers::new(&Limits::default()), Arc::new(Mutex::new(Vec::new())));
        let busy = |client: u8| {
            let (connection, steps) = (callers.connect([192, 0, 2, client].into()), Arc::clone(&steps));
            let work = async move {
                for _ in 0..100 {
                    lock(&steps).push(client);
                    tokio::task::yield_now().await;
                }
            };
            async move { in_turns(&connection, work).await }
        };
        tokio::task::JoinSet::from_iter([1; 500].into_iter().chain([2]).map(busy)).join_all().await;
        let steps = lock(&steps);
        let last = steps.iter().rposition(|&client| client == 2);
        assert!(steps.len() == 50_100 && last < Some(300), "{last:?} of {}", steps.len());
    }
}
