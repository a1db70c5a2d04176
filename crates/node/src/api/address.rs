//! Which client a request comes from.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use axum::http::HeaderMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// The address of a proxy, or a range of them such as `10.0.0.0/8`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Proxy(IpNet);

impl TryFrom<String> for Proxy {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let range = text.parse().ok().or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from));
        range.map(Self).ok_or(format!("write a proxy as 10.0.0.7 or 10.0.0.0/8, and not as {text}"))
    }
}

impl Proxy {
    pub(super) fn includes(&self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl From<Proxy> for String {
    fn from(proxy: Proxy) -> Self {
        proxy.0.to_string()
    }
}

/// Each proxy appends its own peer to `X-Forwarded-For`, so the list is read from its end, and only for
/// as long as a trusted proxy wrote it. Whatever comes before that is the client's own word.
pub fn client_of(peer: IpAddr, headers: &HeaderMap, trusted: &[Proxy]) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").into_iter().rev();
    let mut hops = lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b','));
    let mut address = peer.to_canonical();
    while trusted.iter().any(|proxy| proxy.includes(address))
        && let Some(hop) = hops.next().and_then(parse)
    {
        address = hop.to_canonical();
    }
    match address {
        // One subscriber commonly holds a whole /64.
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Some proxies add the port.
fn parse(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    hop.parse().or_else(|_| hop.parse().map(|socket: SocketAddr| socket.ip())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_trusted_proxy_wrote_is_believed() {
        let trusted = ["10.0.0.0/8", "::1"].map(|text| Proxy::try_from(text.to_owned()).unwrap());
        let cases: [(&str, &[&[u8]], &str); 10] = [
            ("192.0.2.1", &[b"198.51.100.1"], "192.0.2.1"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("::ffff:10.0.0.1", &[b"192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &[b"198.51.100.1, 192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &[b"198.51.100.1", b"192.0.2.1, 10.0.0.2"], "192.0.2.1"),
            ("10.0.0.1", &[b"\xff, 192.0.2.1:4711"], "192.0.2.1"),
            ("10.0.0.1", &[b"198.51.100.1, unknown"], "10.0.0.1"),
            ("::1", &[b"[2001:db8::7]:4711"], "2001:db8::"),
            ("::2", &[b"192.0.2.1"], "::"),
            ("2001:db8::1", &[], "2001:db8::"),
        ];
        for (peer, lines, client) in cases {
            let header = |&line: &&[u8]| ("x-forwarded-for".parse().unwrap(), line.try_into().unwrap());
            let found = client_of(peer.parse().unwrap(), &lines.iter().map(header).collect(), &trusted);
            assert_eq!(found.to_string(), client, "{peer}");
        }
    }
}
