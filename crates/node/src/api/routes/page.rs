//! The status page and the explorer: a few files, compiled in, that load nothing from elsewhere.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;
use bytes::Bytes;

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";
const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
/// Every page is this document, whose script reads the address. So nothing of a request is written into it.
const PAGE: &str = include_str!("../page/index.html");
const FILES: [(&str, &str, &str); 7] = [
    ("/", HTML, PAGE),
    ("/validators", HTML, PAGE),
    ("/page.css", "text/css; charset=utf-8", include_str!("../page/page.css")),
    ("/page.js", SCRIPT, include_str!("../page/page.js")),
    ("/common.js", SCRIPT, include_str!("../page/common.js")),
    ("/overview.js", SCRIPT, include_str!("../page/overview.js")),
    ("/details.js", SCRIPT, include_str!("../page/details.js")),
];
const DETAILS: [&str; 4] = ["/block/{height}", "/transfer/{id}", "/account/{address}", "/validator/{number}"];

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    // Links are relative, so that a proxy can serve the node under any path.
    let deeper = Bytes::from(PAGE.replace("=\"./", "=\"../"));
    let files = FILES.map(|(path, kind, text)| (path, kind, Bytes::from(text)));
    let details = DETAILS.map(|path| (path, HTML, deeper.clone()));
    files.into_iter().chain(details).fold(Router::new(), |router, (path, kind, text)| {
        router.route(
            path,
            get(move || async move { ([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY)], text) }),
        )
    })
}
