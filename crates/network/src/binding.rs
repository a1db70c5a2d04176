//! Listening at an address. `[::]` means every address of both families, whatever the kernel's settings.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use nix::errno::Errno;
use socket2::{Domain, Socket, Type};

pub fn bind_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    bind(address, Type::DGRAM, |_| Ok(())).map(Into::into)
}

pub fn bind_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    // A node that restarts must not wait for its old connections to be forgotten.
    let socket = bind(address, Type::STREAM, |socket| socket.set_reuse_address(true))?;
    socket.listen(128).map(|()| socket.into())
}

/// `prepare` sets the options that must come before the binding.
pub(crate) fn bind(
    address: SocketAddr,
    kind: Type,
    prepare: impl FnOnce(&Socket) -> io::Result<()>,
) -> io::Result<Socket> {
    let is_any_ipv6 = address.is_ipv6() && address.ip().is_unspecified();
    let socket = match Socket::new(Domain::for_address(address), kind, None) {
        // A kernel that was booted without IPv6.
        Err(error) if is_any_ipv6 && error.raw_os_error() == Some(Errno::EAFNOSUPPORT as i32) => {
            return bind((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind, prepare);
        }
        socket => socket?,
    };
    if address.is_ipv6() {
        // `net.ipv6.bindv6only` sets the default.
        socket.set_only_v6(false)?;
    }
    prepare(&socket)?;
    socket.bind(&address.into()).map(|()| socket)
}

/// The address in the form that a socket bound to `local` can send to, if it has one.
pub fn reachable(mut address: SocketAddr, local: SocketAddr) -> Option<SocketAddr> {
    address.set_ip(address.ip().to_canonical());
    let has_both = local.is_ipv6() && local.ip().is_unspecified();
    match address {
        _ if !has_both && address.is_ipv4() != local.ip().to_canonical().is_ipv4() => None,
        SocketAddr::V4(it) if local.is_ipv6() => Some((it.ip().to_ipv6_mapped(), it.port()).into()),
        _ => Some(address),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_reaches_its_own_family_and_one_on_any_ipv6_address_both() {
        let [four, mapped, six] =
            ["192.0.2.1:1", "[::ffff:192.0.2.1]:1", "[2001:db8::1]:1"].map(|it| it.parse().unwrap());
        let from = |local: &str| [four, mapped, six].map(|it| reachable(it, local.parse().unwrap()));
        assert_eq!(from("0.0.0.0:1"), [Some(four), Some(four), None]);
        assert_eq!(from("[::]:1"), [Some(mapped), Some(mapped), Some(six)]);
        assert_eq!(from("[2001:db8::2]:1"), [None, None, Some(six)]);
    }
}
