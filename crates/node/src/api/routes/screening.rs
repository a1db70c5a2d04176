//! What is settled about a request before it reaches its route.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::header::{ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS};
use axum::http::header::{ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use crate::api::Rejection;

/// Under these names hosting providers put a key in a node's URL, and their gateways often pass it on.
const GATEWAY_KEYS: [&str; 6] = ["key", "apikey", "api_key", "api-key", "token", "access_token"];

/// The query parameters of each route, as the API's description has them. Pages are not in it, and take any.
pub struct Parameters(HashMap<String, Vec<String>>);

impl Parameters {
    pub fn of(description: &OpenApi) -> Self {
        let names = |operation: &Operation| {
            let all = operation.parameters.iter().flatten();
            Vec::from_iter(all.filter_map(|parameter| match parameter {
                RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
                _ => None,
            }))
        };
        let routes = description.paths.paths.iter();
        Self(
            routes
                .map(|(path, item)| {
                    (path.clone(), item.get.iter().chain(&item.post).flat_map(names).collect())
                })
                .collect(),
        )
    }

    /// A parameter that was ignored would get the answer to another question than the one that was asked.
    fn check(&self, request: &Request) -> Result<(), Rejection> {
        let route = request.extensions().get::<MatchedPath>();
        let Some(known) = route.and_then(|route| self.0.get(route.as_str())) else { return Ok(()) };
        let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
        let is_taken = |name: &String| known.contains(name) || GATEWAY_KEYS.contains(&&*name.to_lowercase());
        let Some((name, value)) = given.iter().find(|(name, _)| !is_taken(name)) else { return Ok(()) };
        let takes = if known.is_empty() { "none".into() } else { known.join(", ") };
        // A name with no value may be a key itself.
        let which = if value.is_empty() { "without a value".into() } else { format!("`{name:.32}`") };
        Err(Rejection::Malformed(format!("this route has no query parameter {which}; it takes {takes}")))
    }
}

pub async fn screen(State(parameters): State<Arc<Parameters>>, request: Request, next: Next) -> Response {
    if request.method() == Method::OPTIONS && request.headers().contains_key(ACCESS_CONTROL_REQUEST_METHOD) {
        // A browser asks this before it lets a page post JSON or send `Prefer`.
        let allowed = [
            (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
            (ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, prefer, *"),
            (ACCESS_CONTROL_MAX_AGE, "86400"),
        ];
        return (StatusCode::NO_CONTENT, allowed).into_response();
    }
    match parameters.check(&request) {
        Ok(()) => next.run(request).await,
        Err(rejection) => rejection.into_response(),
    }
}
