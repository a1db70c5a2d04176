//! A node that is far from its signer.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use tessel_node::Config;
use tessel_node::devnet::free_addresses;
use tessel_node::remote::{Door, Response};
use tessel_signer::remote::{Call, Notice, Reply};

use super::Site;
use crate::shell::until;

const ONE_WAY: Duration = Duration::from_millis(300);

impl Site {
    fn point_first_node_at(&self, signer: SocketAddr) {
        let config = Config::read(&self.shell.path("net/a")).unwrap();
        let (old, text) = (config.validator.unwrap().signer.unwrap(), self.shell.read("net/a/config.toml"));
        let quoted = |address: &str| format!("\"{address}\"");
        self.shell.write("net/a/config.toml", text.replace(&quoted(&old), &quoted(&signer.to_string())));
    }
}

/// Returns an address whose connections go on to `to`, with a delay.
fn far_from(to: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(to) else { continue };
            carry(near.try_clone().unwrap(), far.try_clone().unwrap());
            carry(far, near);
        }
    });
    address
}

fn carry(mut from: TcpStream, mut to: TcpStream) {
    let (hold, held) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        let mut bytes = [0; 8_192];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            _ = hold.send((Instant::now() + ONE_WAY, bytes[..length].into()));
        }
    });
    thread::spawn(move || {
        _ = to.set_nodelay(true);
        for (due, bytes) in held {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            _ = to.write_all(&bytes);
        }
        _ = to.shutdown(Shutdown::Both);
    });
}

#[test]
fn b2251_a_needed_seat_votes_though_its_signer_is_far() {
    let site = Site::new(3_000, 100);
    site.point_first_node_at(far_from(site.signer));
    let _running = (site.serve(), ["a", "validator-1", "validator-2"].map(|home| site.start(home)));
    until(|| site.shell.status(&site.url(1)).1["height"].as_u64() > Some(0));
}

#[test]
fn b2253_a_signer_that_starts_is_shown_handovers_without_a_round_trip_for_each() {
    let (site, address) = (Site::new(1_000, 2), free_addresses(1).unwrap()[0]);
    site.point_first_node_at(address);
    let _running = (site.start_others(), site.start("a"));
    until(|| site.shell.status(&format!("http://{}", site.addresses[0])).1["epoch"].as_u64() >= Some(3));

    // In the signer's place, one that takes the first handover, and then waits for two more.
    let (listener, door) = (TcpListener::bind(address).unwrap(), Door::of(&site.configs[0]).unwrap());
    let attend = || -> anyhow::Result<[Call; 2]> {
        let mut link = door.accept(listener.accept()?.0)?;
        for epoch in [0, 1] {
            link.receive::<Call>()?;
            let reply = Reply::Notice(Notice { epoch, ..Notice::default() });
            link.send(&Response { reply, takeover: None })?;
        }
        Ok([link.receive()?, link.receive()?])
    };
    let closed = |call| if let Call::Follow(it) = call { Some(it.finality.header.epoch()) } else { None };
    until(|| attend().is_ok_and(|calls| calls.map(closed) == [Some(1), Some(2)]));
}
