//! Where a node is, and the way to it.
//!
//! Hosting providers put a customer's key in a URL's path, its query or its `user:password`. So all three reach the
//! node, and none is ever shown.

use std::fmt;
use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper_util::client::proxy::matcher::Matcher;
use percent_encoding::percent_decode_str;
use reqwest::{Proxy, Url};
use tessel_protocol::Hash;

use crate::Error;

/// Shorter parts of a URL are no secrets, and may well be words of a message.
const LEAST_SECRET_BYTES: usize = 4;
const LEAST_PATH_SECRET_BYTES: usize = 8;

/// A node's URL. It has no `Debug`, and its `Display` leaves out all that may be secret.
#[derive(Clone)]
pub(crate) struct Location(Url);

impl Location {
    pub fn parse(text: &str) -> Result<Self, Error> {
        // The backslash of a Windows login would count as a slash.
        let url = Url::parse(&text.replace('\\', "%5C")).ok();
        let url = url.filter(|url| ["http", "https"].contains(&url.scheme()));
        // Any of `/?#` in a login ends the host early, so the login's start would be looked up and shown as the host.
        let is_whole = |url: &Url| {
            let first_name = url.query().and_then(|it| it.split('=').next());
            [Some(url.path()), first_name, url.fragment()].iter().flatten().all(|it| !it.contains('@'))
        };
        let mut url = url.filter(is_whole).ok_or(Error::Url)?;
        url.set_fragment(None);
        let path = url.path().trim_end_matches('/').to_owned();
        url.set_path(&path);
        Ok(Self(url))
    }

    /// The URL of a route, which may have a query of its own. `reqwest` moves `user:password` into a header.
    pub fn of(&self, route: &str) -> Url {
        let (path, query) = route.split_once('?').unwrap_or((route, ""));
        let mut url = self.0.clone();
        url.set_path(&format!("{}{path}", self.0.path().trim_end_matches('/')));
        let query = format!("{}&{query}", self.0.query().unwrap_or_default());
        url.set_query(Some(query.trim_matches('&')).filter(|it| !it.is_empty()));
        url
    }

    /// A server's words, without what they repeat of this URL's secrets. The SDK has the same rule.
    pub fn hide(&self, text: &str) -> String {
        let decoded = |part: &str| percent_decode_str(part).decode_utf8_lossy().into_owned();
        let (user, password) = (self.0.username(), self.0.password().unwrap_or_default());
        let values =
            self.0.query().unwrap_or_default().split('&').map(|it| it.split_once('=').map_or(it, |it| it.1));
        let steps = self.0.path().split('/').filter(|it| it.len() >= LEAST_PATH_SECRET_BYTES);
        let parts =
            [user, password].into_iter().chain(values).chain(steps).flat_map(|it| [it.into(), decoded(it)]);
        let login = (user, password) != ("", "");
        let login = login.then(|| BASE64_STANDARD.encode(decoded(&format!("{user}:{password}"))));
        let mut secrets = Vec::from_iter(parts.chain(login).filter(|it| it.len() >= LEAST_SECRET_BYTES));
        // One may hold another.
        secrets.sort_by_key(String::len);
        secrets.iter().rev().fold(text.into(), |rest, secret| rest.replace(secret, "..."))
    }

    pub fn is_https(&self) -> bool {
        self.0.scheme() == "https"
    }

    fn is_loopback(&self) -> bool {
        let host = self.0.host_str().unwrap_or_default().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
    }

    /// Whether it is only a host and a port. Anything more is for a gateway in front of the node.
    pub fn is_bare(&self) -> bool {
        self.0.as_str().trim_end_matches('/') == self.0.origin().ascii_serialization()
    }

    /// The same for every spelling of one node's URL, whoever logs in.
    pub fn id(&self) -> Hash {
        Hash::of("tessel/node-url", &(self.0.origin().ascii_serialization(), self.0.path(), self.0.query()))
    }

    /// The proxy that curl would use, and its URL without the password. As there, lower case comes first, and `HTTP_PROXY` counts
    /// for nothing, since a web server sets it from a request's header. Unlike curl, this takes no proxy on another
    /// machine for a node on this one, which it could never reach.
    pub fn proxy(&self, variable: impl Fn(&str) -> Option<String>) -> Result<Option<(Proxy, String)>, Error> {
        let first = |names: &[&'static str]| {
            names.iter().find_map(|&name| Some((name, variable(name).filter(|it| !it.is_empty())?)))
        };
        let own: &[_] = if self.is_https() { &["https_proxy", "HTTPS_PROXY"] } else { &["http_proxy"] };
        let Some((name, proxy)) = first(own).or_else(|| first(&["all_proxy", "ALL_PROXY"])) else {
            return Ok(None);
        };
        let exempt = first(&["no_proxy", "NO_PROXY"]).unwrap_or_default().1;
        let node = self.0.origin().ascii_serialization().parse().map_err(|_| Error::Url)?;
        let through = |proxy: &str| Matcher::builder().all(proxy).no(&exempt).build_lossy().intercept(&node);
        // An exempt node is reached whatever the variable holds.
        if through("http://proxy").is_none() {
            return Ok(None);
        }
        // The matcher would end a login at its first `@`, so it gets the URL with the others encoded.
        let scheme = if proxy.contains("://") { "" } else { "http://" };
        let proxy = Self::parse(&format!("{scheme}{}", proxy.trim())).ok();
        if self.is_loopback() && !proxy.as_ref().is_some_and(Self::is_loopback) {
            return Ok(None);
        }
        let found = proxy.and_then(|it| through(it.0.as_str())).ok_or(Error::Proxy(name))?;
        let mut proxy = Proxy::all(found.uri().to_string()).map_err(|_| Error::Proxy(name))?;
        if let Some(login) = found.basic_auth() {
            proxy = proxy.custom_http_auth(login.clone());
        }
        Ok(Some((proxy, found.uri().to_string().trim_end_matches('/').to_owned())))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let has_more = self.0.path() != "/" || self.0.query().is_some();
        write!(f, "{}{}", self.0.origin().ascii_serialization(), if has_more { "/..." } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_providers_url_keeps_all_its_parts_and_shows_none() {
        for (given, asked, shown) in [
            ("http://a:1", "http://a:1/v1/feed?after=3", "http://a:1"),
            (" HTTP://A:1// ", "http://a:1/v1/feed?after=3", "http://a:1"),
            ("http://a:1/#/blocks", "http://a:1/v1/feed?after=3", "http://a:1"),
            ("https://a/tessel/KEY/", "https://a/tessel/KEY/v1/feed?after=3", "https://a/..."),
            ("https://a?key=K%2BY", "https://a/v1/feed?key=K%2BY&after=3", "https://a/..."),
            ("https://me:KEY@a/x/?y", "https://me:KEY@a/x/v1/feed?y&after=3", "https://a/..."),
            ("https://KEY@[::1]:2", "https://KEY@[::1]:2/v1/feed?after=3", "https://[::1]:2"),
        ] {
            let location = Location::parse(given).unwrap();
            assert_eq!((location.of("/v1/feed?after=3").as_str(), &*location.to_string()), (asked, shown));
        }
        assert_eq!(Location::parse("http://a").unwrap().of("/health").as_str(), "http://a/health");
        for wrong in ["a:1", "me:KEY@a", "ftp://a", "https://me:1234#5@a"] {
            assert!(matches!(Location::parse(wrong), Err(Error::Url)), "{wrong}");
        }
    }

    #[test]
    fn b265_no_part_of_a_login_is_taken_for_a_host_or_shown() {
        for cut in
            ["https://me:1234/KEY@a", "https://KEY/KEY==@a", "https://KEY?KEY@a", "https://me:K@EY/x@a"]
        {
            assert!(matches!(Location::parse(cut), Err(Error::Url)), "{cut}");
        }
        let node = Location::parse("http://a/?user=me@corp").unwrap();
        for login in ["me@corp:KEY", "me:K@EY", r"CORP\me:KEY", "me:K%EY^"] {
            assert_eq!(Location::parse(&format!("http://{login}@a")).unwrap().to_string(), "http://a");
            let proxy = node.proxy(|name| (name == "http_proxy").then(|| format!("{login}@p:1\r")));
            assert_eq!(proxy.map(|it| it.unwrap().1), Ok("http://p:1".into()));
        }
    }

    #[test]
    fn the_proxy_is_the_one_that_curl_takes() {
        let unusable = || Err(Error::Proxy("all_proxy"));
        for (node, variables, expected) in [
            ("http://127.0.0.1:1", "http_proxy=p:1 no_proxy=.corp", Ok(None)),
            ("http://LocalHost:1", "http_proxy=10.0.0.1:1", Ok(None)),
            ("http://[::1]:1", "all_proxy=socks5://localhost:1", Ok(None)),
            ("http://127.0.0.1:1", "http_proxy=localhost:2", Ok(Some("localhost:2"))),
            ("http://a", "HTTP_PROXY=p:1 https_proxy=p:2", Ok(None)),
            ("https://a", "HTTPS_PROXY=p:1 https_proxy=http://me:KEY@p:2/ all_proxy=p:3", Ok(Some("p:2"))),
            ("https://a", "https_proxy= ALL_PROXY=p:3", Ok(Some("p:3"))),
            ("http://node.corp", "http_proxy=p:1 no_proxy=x,.corp", Ok(None)),
            ("http://10.1.2.3", "http_proxy=p:1 NO_PROXY=10.0.0.0/8", Ok(None)),
            ("http://a", "all_proxy=socks5://p:1 no_proxy=*", Ok(None)),
            ("http://a", "all_proxy=socks5://p:1", unusable()),
        ] {
            let variable = |name: &str| {
                let mut all = variables.split(' ').filter_map(|it| it.split_once('='));
                all.find(|it| it.0 == name).map(|it| it.1.to_owned())
            };
            let found = Location::parse(node).unwrap().proxy(variable).map(|it| it.map(|it| it.1));
            assert_eq!(found, expected.map(|it| it.map(|it| format!("http://{it}"))), "{variables}");
        }
    }
}
