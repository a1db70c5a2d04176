//! The HTTP API, over real sockets: around a [`stage`] for its races and limits, and around real nodes.

mod branches;
mod compact;
mod crowding;
mod disks;
mod failover;
mod history;
mod liars;
mod limits;
mod live;
mod long_proofs;
mod orders;
mod outcomes;
mod screening;
#[path = "../stage/mod.rs"]
mod stage;
mod statements;

use std::time::Duration;

use serde_json::Value;
use tessel_client::{Error, Outcome};
use tessel_node::api::Limits;

use stage::Stage;

const NOW: Duration = Duration::ZERO;
const LONG: Duration = Duration::from_secs(60);

fn stage() -> Stage {
    Stage::new(4, Limits::default())
}

/// The word for an outcome, or the code of a refusal or an error.
fn word(outcome: Result<Outcome, Error>) -> String {
    match outcome {
        Ok(Outcome::Pending) => "pending".into(),
        Ok(Outcome::Finalized { .. }) => "finalized".into(),
        Ok(Outcome::Expired) => "expired".into(),
        Ok(Outcome::Refused(problem)) => problem.code,
        Err(error) => code::<()>(Err(error)),
    }
}

fn code<T>(answer: Result<T, Error>) -> String {
    match answer {
        Err(Error::Node(problem)) => problem.code,
        Err(error) => panic!("{error}"),
        Ok(_) => "ok".into(),
    }
}

/// A request made without our client: a GET, or a POST if there is a body.
async fn raw(stage: &Stage, path: &str, body: Option<Vec<u8>>) -> (u16, String) {
    let (http, url) = (tessel_client::http_client().build().unwrap(), format!("{}{path}", stage.url));
    let response = body.map_or(http.get(&url), |body| http.post(&url).body(body)).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

async fn until(mut condition: impl AsyncFnMut() -> bool) {
    while !condition().await {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Waits until the API has given out this number of `permits`.
async fn until_waiting(stage: &Stage, permits: usize) {
    let line = format!("\ntessel_api_waiting {permits}\n");
    until(async || raw(stage, "/metrics", None).await.1.contains(&line)).await;
}

/// On a starved machine a node may be busy or slow to answer, and a feed's reader then calls again.
async fn next_of(feed: &mut tessel_client::Feed) -> Result<tessel_protocol::FeedBlock, tessel_client::Error> {
    loop {
        match feed.next().await {
            Err(error) if error.is_passing() => {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await
            }
            next => return next,
        }
    }
}
