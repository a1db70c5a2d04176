use reqwest::Method;

use super::*;

#[test]
fn b182_a_query_parameter_that_a_route_does_not_take_is_refused_by_name() {
    let stage = stage();
    stage.run(async {
        let account = format!("/v1/accounts/{}", stage.payment(0, 0).transfer.from);
        let description = json(&raw(&stage, "/openapi.json", None).await.1);
        let routes = description["paths"].as_object().unwrap().iter().filter(|(path, _)| !path.contains('{'));
        let routes = routes.map(|(path, item)| (path.as_str(), item["get"].is_null().then(Vec::new)));
        for (path, body) in routes.chain([(account.as_str(), None)]) {
            let name = if path == "/v1/balances" { "slot" } else { "height" };
            let (status, text) = raw(&stage, &format!("{path}?{name}=5"), body).await;
            assert!(
                status == 400 && text.contains(&format!("no query parameter `{name}`")),
                "{path}: {status} {text}"
            );
        }
        let (status, text) = raw(&stage, "/v1/status?s3cret", None).await;
        assert!(status == 400 && !text.contains("s3cret"), "{text}");
        let (status, text) = raw(&stage, "/v1/feed?after=0&wait_ms=0&address=x", None).await;
        assert!(status == 400 && text.contains("it takes after"), "{text}");
        for path in [
            &account,
            "/v1/feed?after=0&wait_ms=0",
            "/v1/status?",
            "/v1/status?apiKey=k",
            "/block/1?from=50&utm_source=mail",
        ] {
            assert_eq!(raw(&stage, path, None).await.0, 200, "{path}");
        }
    });
}

#[test]
fn a_browser_may_post_json_from_any_page() {
    let stage = stage();
    stage.run(async {
        let http = tessel_client::http_client().build().unwrap();
        let ask = || http.request(Method::OPTIONS, format!("{}/v1/transfers", stage.url));
        let answer = ask().header("access-control-request-method", "POST").send().await.unwrap();
        let header = |name: &str| answer.headers()[name].to_str().unwrap();
        assert_eq!((answer.status().as_u16(), header("access-control-allow-origin")), (204, "*"));
        assert!(header("access-control-allow-methods").contains("POST"));
        assert!(
            ["content-type", "prefer"].iter().all(|it| header("access-control-allow-headers").contains(it))
        );
        assert_eq!(ask().send().await.unwrap().status(), 405);
    });
}

#[test]
fn b178_an_unknown_transfer_is_not_said_to_be_safe_to_make_again() {
    let stage = stage();
    stage.run(async {
        let path = format!("/v1/transfers/{}", stage.payment(0, 0).transfer.id());
        let (status, text) = raw(&stage, &path, None).await;
        assert!(
            status == 404 && text.contains("may still have been paid") && !text.contains("safe"),
            "{text}"
        );
    });
}
