//! The routes, and the OpenAPI description that is made from the same declarations.

mod accounts;
mod balances;
mod blocks;
mod description;
mod evidence;
mod failures;
mod handovers;
mod node;
mod offers;
mod page;
mod pipeline;
mod screening;
mod seats;
mod statements;
mod summary;
pub(super) mod sync;
mod transfers;
mod updates;
mod upgrades;

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::HeaderValue;
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, CACHE_CONTROL, CONTENT_TYPE,
};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router, routing::get};
use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tessel_client::Problem;
use utoipa::{IntoParams, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::callers::{Caller, with_claim};
use super::readers::Kind;
use super::{Api, Rejection};
use crate::handle::Tip;

const JSON: &str = "application/json";
const JSON_LINES: &str = "application/x-ndjson";
/// How long a stream stays silent before it says that it is alive.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// These are answered even for a client that is over its limits, since a flooder may share its address.
const HEALTH_CHECKS: [&str; 3] = ["/health", "/ready", "/metrics"];
/// A request's own point covers so much of its head.
const USUAL_HEAD_BYTES: usize = 1_000;

type Shared = State<Arc<Api>>;
type Called = Extension<Arc<Caller>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tessel",
        description = "A node of the Tessel payments chain. Only a receipt means that a transfer was paid. \
                       Amounts and nonces are strings of digits, since they may exceed 2^53. \
                       Other numbers are written without a fraction or an exponent. \
                       A proof that has over 2,048 descendants is sent without them, and with the header \
                       `Prefer: return=minimal` so is one that has over 8. `/v1/headers` has them.",
        license(name = "Apache-2.0")
    ),
    components(schemas(Problem))
)]
struct Description;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Wait {
    /// How long to wait for news, in milliseconds. Anything over a minute counts as a minute.
    #[param(minimum = 0, maximum = 4294967295_u32, format = Int64)]
    wait_ms: Option<u32>,
}

impl Wait {
    fn or(&self, default: Duration) -> Duration {
        self.wait_ms.map_or(default, |ms| Duration::from_millis(ms.min(60_000).into()))
    }
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Choice {
    /// For a client that knows other nodes. A node whose receipts are late then refuses with `behind`, at once.
    unless_behind: Option<bool>,
}

impl Choice {
    fn check(self, api: &Api) -> Result<(), Rejection> {
        if self.unless_behind == Some(true) && api.node.is_behind() { Err(Rejection::Behind) } else { Ok(()) }
    }
}

pub fn router(api: Arc<Api>) -> Router {
    let (router, description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(transfers::submit))
        .routes(routes!(transfers::submit_batch))
        .routes(routes!(pipeline::submit_stream))
        .routes(routes!(transfers::transfer))
        .routes(routes!(transfers::order))
        .routes(routes!(failures::failure))
        .routes(routes!(accounts::account))
        .routes(routes!(accounts::account_proof))
        .routes(routes!(statements::account_transfers))
        .routes(routes!(statements::account_transfers_csv))
        .routes(routes!(statements::account_feed))
        .routes(routes!(balances::balances))
        .routes(routes!(balances::heights))
        .routes(routes!(blocks::feed))
        .routes(routes!(blocks::feed_stream))
        .routes(routes!(blocks::block))
        .routes(routes!(blocks::headers))
        .routes(routes!(handovers::handovers))
        .routes(routes!(summary::summary))
        .routes(routes!(node::status))
        .routes(routes!(upgrades::upgrades))
        .routes(routes!(seats::seats))
        .routes(routes!(seats::request_seat))
        .routes(routes!(node::rounds))
        .routes(routes!(node::waits))
        .routes(routes!(node::validators))
        .routes(routes!(node::genesis))
        .routes(routes!(node::evidence, evidence::hand_in))
        .routes(routes!(node::health))
        .routes(routes!(node::ready))
        .routes(routes!(node::metrics))
        .routes(routes!(sync::sync))
        .routes(routes!(offers::offer))
        .split_for_parts();
    let parameters = Arc::new(screening::Parameters::of(&description));
    let description = Bytes::from(to_json(&description::finish(description)));
    let files =
        page::router().route("/openapi.json", get(|| async { ([(CONTENT_TYPE, JSON)], description) }));
    router
        .merge(files.route_layer(middleware::map_response(charge_for_file)))
        .fallback(page::unknown_route)
        .method_not_allowed_fallback(|| async { Rejection::Method })
        .layer(middleware::from_fn_with_state(parameters, screening::screen))
        .layer(middleware::from_fn_with_state(Arc::clone(&api), meter))
        .with_state(api)
}

/// Charges for each request, and counts it.
async fn meter(State(api): Shared, Extension(caller): Called, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    let fields = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    let head = fields.sum::<usize>() + request.uri().path_and_query().map_or(0, |it| it.as_str().len());
    caller.charge_bytes(head.saturating_sub(USUAL_HEAD_BYTES));
    let answer = async {
        if let Err(rejection) = caller.spend(1).and_then(|()| caller.check_connections()) {
            // The pause keeps a client that ignores the answer from spinning the API's threads.
            tokio::time::sleep(Duration::from_millis(100)).await;
            if !HEALTH_CHECKS.contains(&route) {
                return rejection.into_response();
            }
        }
        next.run(request).await
    };
    let mut response = tokio::select! {
        biased;
        response = answer => response,
        rejection = caller.evicted() => rejection.into_response(),
    };
    api.metrics.count_request(route, response.status());
    if response
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|kind| kind.as_bytes().starts_with(JSON_LINES.as_bytes()))
    {
        caller.begin_stream();
    }
    // Nothing here is private or needs a cookie, so any page may read it.
    response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response.headers_mut().insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

async fn charge_for_file(Extension(caller): Called, response: Response) -> Response {
    caller.charge_bytes(HttpBody::size_hint(response.body()).lower() as usize);
    response
}

fn body_of(pieces: impl Stream<Item = Bytes> + Send + 'static) -> Body {
    Body::from_stream(pieces.map(Ok::<_, Infallible>))
}

/// A stream's next step, unless its connection is evicted first.
async fn unless_evicted<T>(
    caller: &Caller,
    step: impl Future<Output = Result<T, Rejection>>,
) -> Result<T, Rejection> {
    tokio::select! {
        biased;
        rejection = caller.evicted() => Err(rejection),
        result = step => result,
    }
}

/// An answer that holds a proof with this number of descendants.
fn with_proof(caller: &Caller, descendants: usize, answer: &impl Serialize) -> Result<Response, Rejection> {
    let room = caller.reserve_proof(descendants)?;
    Ok(([(CONTENT_TYPE, JSON)], with_claim(to_json(answer), room)).into_response())
}

/// A large answer, which a reader makes and writes out at the client's expense.
async fn prove_in_json<T: Serialize>(
    api: &Arc<Api>,
    kind: Kind,
    caller: &Arc<Caller>,
    work: impl FnOnce(&Api, &Tip) -> Result<T, Rejection> + Send + 'static,
) -> Result<Response, Rejection> {
    let holder = Arc::clone(caller);
    let text = api.prove(kind, caller, move |api, tip| holder.hold(to_json(&work(api, tip)?).into())).await?;
    Ok(([(CONTENT_TYPE, JSON)], text).into_response())
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value)
        .expect("the API's types have only strings for keys, and a vector takes any write")
}

fn to_line(value: &impl Serialize) -> Vec<u8> {
    let mut line = to_json(value);
    line.push(b'\n');
    line
}
