//! Looking up peers' names, side by side. A name whose servers are silent holds up no other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use tessel_network::{directory::Directory, reachable};
use tessel_protocol::ValidatorId;

use super::hooks::LookUp;

/// How often names are looked up again, so that a peer can move.
const RESOLVE_EVERY: Duration = Duration::from_secs(30);
/// A name that has never had an address is tried again after a second, and then after twice as long, up to this.
const RETRY_AT_MOST: Duration = Duration::from_secs(8);

/// Runs until the directory is gone. A name that fails keeps its last addresses.
pub(super) fn resolve(
    names: BTreeMap<String, Vec<(ValidatorId, u16)>>,
    local: SocketAddr,
    directory: Weak<Mutex<Directory>>,
    addresses_of: LookUp,
) {
    let (hosts, watched): (Vec<_>, _) = (names.keys().cloned().collect(), directory.clone());
    let look_up = move |host: &str| {
        let mut found = usable(addresses_of(host), local);
        if found.is_empty() {
            tracing::warn!(
                host,
                "a peer has no address that {local} can reach; `udp` at [::] reaches both families"
            );
            return false;
        }
        for &(peer, port) in &names[host] {
            found.iter_mut().for_each(|address| address.set_port(port));
            directory.upgrade().inspect(|directory| directory.lock().list_founder(peer, &found));
        }
        true
    };
    keep_resolving(&hosts, look_up, |pause| {
        thread::sleep(pause);
        if watched.strong_count() > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
}

/// Those of IPv4 come first, since a validator may not listen on IPv6. The directory tries the others if one is silent.
fn usable(mut addresses: Vec<SocketAddr>, local: SocketAddr) -> Vec<SocketAddr> {
    addresses.retain(|&address| reachable(address, local).is_some());
    addresses.sort_by_key(SocketAddr::is_ipv6);
    addresses
}

/// Calls `look_up` for each name again and again, for as long as `goes_on` says. It says whether it has found an address.
///
/// The system's resolver cannot be interrupted, so each call has a thread, and each name one call at a time.
/// After the first round they are spread out. All at once, 1,200 of them delay a slot.
fn keep_resolving(
    names: &[String],
    look_up: impl Fn(&str) -> bool + Send + Sync + 'static,
    mut goes_on: impl FnMut(Duration) -> ControlFlow<()>,
) {
    let (look_up, mut calls) = (Arc::new(look_up), BTreeMap::<&str, JoinHandle<()>>::new());
    let is_running = Arc::new(());
    for (turn, name) in names.iter().cycle().enumerate() {
        let pause = if turn < names.len() { Duration::ZERO } else { RESOLVE_EVERY / names.len() as u32 };
        if goes_on(pause).is_break() {
            return;
        }
        calls.retain(|_, call| !call.is_finished());
        if !calls.contains_key(name.as_str()) {
            let (look_up, host) = (Arc::clone(&look_up), name.clone());
            let persists = if turn < names.len() { Arc::downgrade(&is_running) } else { Weak::new() };
            match thread::Builder::new()
                .name("look-up".into())
                .spawn(move || call(|| look_up(&host), &persists))
            {
                Ok(call) => _ = calls.insert(name, call),
                Err(error) => tracing::warn!(name, "cannot look up a peer, and will try again: {error}"),
            }
        }
    }
}

/// A name's first call goes on until the name has an address, since the resolver may not be ready just after a boot.
fn call(look_up: impl Fn() -> bool, persists: &Weak<()>) {
    let mut pause = Duration::from_secs(1);
    while !look_up() && persists.strong_count() > 0 {
        thread::sleep(pause);
        pause = RETRY_AT_MOST.min(2 * pause);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use parking_lot::RwLock;

    use super::*;

    #[test]
    fn b166_a_name_with_both_kinds_of_address_is_tried_by_ipv4_first() {
        let [six, four, on_six, on_four] =
            ["[2001:db8::1]:0", "192.0.2.1:0", "[::]:7400", "0.0.0.0:7400"].map(|it| it.parse().unwrap());
        assert_eq!(usable(vec![six, four], on_six), [four, six]);
        assert_eq!(usable(vec![six, four], on_four), [four]);
        assert_eq!(usable(vec![six], on_four), []);
    }

    #[test]
    fn silent_names_hold_up_no_other_and_have_one_call_each() {
        let names: Vec<_> = (0..40).map(|it| format!("silent-{it}")).chain(["honest".into()]).collect();
        let (servers, (called, calls)) = (Arc::new(RwLock::new(())), mpsc::channel());
        let (silence, shared) = (servers.write(), Arc::clone(&servers));
        let look_up = move |name: &str| {
            called.send(name.to_owned()).unwrap();
            name.starts_with("silent").then(|| drop(shared.read()));
            true
        };
        let mut turns = 0..3 * names.len();
        let goes_on = move |_| turns.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()));
        let resolver = thread::spawn(move || keep_resolving(&names, look_up, goes_on));
        let mut seen = Vec::new();
        while seen.last().is_none_or(|last| last != "honest") {
            seen.push(calls.recv_timeout(Duration::from_secs(60)).expect("the honest name was held up"));
        }
        resolver.join().unwrap();
        drop(silence);
        assert_eq!(seen.into_iter().chain(calls).filter(|name| name != "honest").count(), 40);
    }

    #[test]
    fn b167_a_name_that_fails_at_the_start_is_tried_again_before_its_next_turn() {
        let (called, calls) = mpsc::channel();
        let goes_on = |pause: Duration| {
            if pause.is_zero() {
                return ControlFlow::Continue(());
            }
            (0..2).for_each(|_| calls.recv_timeout(Duration::from_secs(60)).expect("it waits for its turn"));
            ControlFlow::Break(())
        };
        keep_resolving(&["late".into()], move |_| called.send(()).is_err(), goes_on);
    }
}
