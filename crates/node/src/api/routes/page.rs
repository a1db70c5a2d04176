//! The status page and the explorer: a few files, compiled in, that load nothing from elsewhere.

use axum::Router;
use axum::http::header::{ACCEPT, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

use crate::api::Rejection;

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
/// Every page is this document, whose script reads the address. So nothing of a request is written into it.
const PAGE: &str = include_str!("../page/index.html");
const FILES: [(&str, &str, &str); 10] = [
    ("/page.css", "text/css; charset=utf-8", include_str!("../page/page.css")),
    ("/page.js", SCRIPT, include_str!("../page/page.js")),
    ("/common.js", SCRIPT, include_str!("../page/common.js")),
    ("/addresses.js", SCRIPT, include_str!("../page/addresses.js")),
    ("/epochs.js", SCRIPT, include_str!("../page/epochs.js")),
    ("/search.js", SCRIPT, include_str!("../page/search.js")),
    ("/overview.js", SCRIPT, include_str!("../page/overview.js")),
    ("/rounds.js", SCRIPT, include_str!("../page/rounds.js")),
    ("/seats.js", SCRIPT, include_str!("../page/seats.js")),
    ("/details.js", SCRIPT, include_str!("../page/details.js")),
];
const DETAILS: [&str; 5] =
    ["/validators", "/block/{height}", "/transfer/{id}", "/account/{address}", "/validator/{number}"];
/// Each level makes the document longer, so a deeper address gets none.
const MOST_LEVELS: usize = 8;

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let pages = DETAILS.into_iter().fold(Router::new().route("/", get(page)), |router, path| {
        router.route(path, get(page)).route(&format!("{path}/"), get(page))
    });
    FILES
        .into_iter()
        .fold(pages, |router, (path, kind, text)| router.route(path, get(async move || file(kind, text))))
}

/// A browser is shown a page that says so, unless it asked for a route of the API.
pub async fn unknown_route(uri: Uri, headers: HeaderMap) -> Response {
    let is_browser = headers.get(ACCEPT).is_some_and(|kinds| kinds.as_bytes().starts_with(b"text/html"));
    if is_browser && !uri.path().starts_with("/v1/") && levels(&uri) <= MOST_LEVELS {
        (StatusCode::NOT_FOUND, page(uri).await).into_response()
    } else {
        Rejection::UnknownRoute.into_response()
    }
}

/// Links are relative, so that a proxy can serve the node under any path.
async fn page(uri: Uri) -> Response {
    file("text/html; charset=utf-8", PAGE.replace("=\"./", &format!("=\"./{}", "../".repeat(levels(&uri)))))
}

fn levels(uri: &Uri) -> usize {
    uri.path().matches('/').skip(1).count()
}

fn file(kind: &'static str, text: impl IntoResponse) -> Response {
    ([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY)], text).into_response()
}
