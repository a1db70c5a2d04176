//! Loopback ports for local chains, chosen so that two chains never get the same.
//!
//! That a port is free says little: its node may be about to start, or to restart. So ports come in blocks, and a
//! process leases a block by holding a UDP socket on the block's first port, which no node gets. The lease ends
//! with the process, however that ends.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::fd::OwnedFd;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

/// Below the range from which the system numbers outgoing connections, so that a stopped node finds its port free again.
const PORTS: Range<u16> = 10_000..32_000;
const BLOCK_PORTS: u16 = 16;

static LEASES: Mutex<Vec<OwnedFd>> = Mutex::new(Vec::new());

/// Addresses that are free for both UDP and TCP. No other call gets them while this process lives, here or elsewhere.
pub fn free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let mut blocks: Vec<_> = PORTS.step_by(BLOCK_PORTS.into()).collect();
    // At random, so that a chain whose processes have all stopped is likely to find its ports free too.
    let first = rand::random_range(0..blocks.len());
    blocks.rotate_left(first);
    let leased = blocks.into_iter().filter(|&block| lease(block, false).is_ok());
    let candidates = leased.flat_map(|block| block + 1..block + BLOCK_PORTS).map(loopback);
    let is_free =
        |address: &SocketAddr| UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok();
    let free: Vec<_> = candidates.filter(is_free).take(count).collect();
    ensure!(free.len() == count, "fewer than {count} ports from {} to {} are free", PORTS.start, PORTS.end);
    Ok(free)
}

/// Leases addresses that were chosen earlier, whether or not another process still does.
pub fn keep_addresses(addresses: impl IntoIterator<Item = SocketAddr>) {
    let ports = addresses.into_iter().map(|address| address.port()).filter(|port| PORTS.contains(port));
    let ports: BTreeSet<_> = ports.collect();
    let blocks: BTreeSet<_> = ports.iter().map(|port| port - (port - PORTS.start) % BLOCK_PORTS).collect();
    // If some other program has a block's first port, that keeps others out just as well. So does a node of an
    // older chain, which may have any port, and could not bind one that is leased.
    blocks.difference(&ports).for_each(|&block| _ = lease(block, true));
}

/// Two sockets share a port only if both allow it. So one that allows it only once it is bound was the first.
fn lease(block: u16, is_shared: bool) -> io::Result<()> {
    let socket = socket_with(AddressFamily::INET, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, is_shared)?;
    bind(&socket, &loopback(block))?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    LEASES.lock().push(socket);
    Ok(())
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// If ports were only seen to be free, two of these chains would share one all but once in a billion runs.
    #[test]
    fn chains_that_have_not_started_yet_get_different_ports() {
        let addresses: HashSet<_> = (0..150).flat_map(|_| free_addresses(30).unwrap()).collect();
        assert_eq!(addresses.len(), 150 * 30);
    }

    /// A chain from before there were leases, or one whose homes were edited, may have any ports.
    #[test]
    fn keeping_an_address_leaves_it_free_for_its_node() {
        let mut firsts = PORTS.step_by(BLOCK_PORTS.into()).map(loopback);
        // This socket lets a lease share its port, and keeps everyone else's nodes and leases off it.
        let bound = firsts.find_map(|first| Some((UdpSocket::bind(first).ok()?, first)));
        let (socket, first) = bound.unwrap();
        sockopt::set_socket_reuseaddr(&socket, true).unwrap();
        keep_addresses([first, loopback(first.port() + 1)]);
        let leases = LEASES.lock();
        let mut ports = leases.iter().map(|lease| UdpSocket::from(lease.try_clone().unwrap()).local_addr());
        assert!(ports.all(|port| port.unwrap() != first));
    }

    #[test]
    fn a_lease_can_be_shared_and_cannot_be_taken() {
        let port = free_addresses(1).unwrap()[0].port();
        let block = port - port % BLOCK_PORTS;
        assert!(lease(block, false).is_err() && lease(block, true).is_ok() && lease(block, false).is_err());
    }
}
