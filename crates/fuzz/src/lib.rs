//! Fuzz targets for everything that Tessel reads from the network, a client or a disk.
//!
//! Each target decodes its input, and then uses it as a node or client would. It must not panic,
//! hang or take much memory. The seeds come from a short run of real replicas, so they follow the
//! formats as those change. Every signature is believed: that lets a mutation through to the code
//! behind the check, and stands for an adversary who holds every key.
//!
//! `cargo xtask fuzz` runs the targets under libFuzzer. `tests/` runs a small fixed set of mutations.

mod host;
mod sample;
mod targets;

use targets::{clients, disks, lanes, peers, settings, signer, statements};

pub struct Target {
    pub name: &'static str,
    /// Says whether the input got past the decoder.
    pub run: fn(&[u8]) -> bool,
    /// Valid inputs.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub static TARGETS: [Target; 19] = [
    Target { name: "datagram", run: peers::datagram, seeds: peers::datagram_seeds },
    Target { name: "message", run: peers::message, seeds: peers::message_seeds },
    Target { name: "body", run: peers::body, seeds: peers::body_seeds },
    Target { name: "batches", run: lanes::batches, seeds: lanes::batch_seeds },
    Target { name: "lanes", run: lanes::lanes, seeds: lanes::lane_seeds },
    Target { name: "settings", run: settings::settings, seeds: settings::settings_seeds },
    Target { name: "request", run: clients::request, seeds: clients::request_seeds },
    Target { name: "signatures", run: clients::signatures, seeds: clients::signature_seeds },
    Target { name: "answer", run: clients::answer, seeds: clients::answer_seeds },
    Target { name: "bundles", run: clients::bundles, seeds: clients::bundle_seeds },
    Target { name: "evidence", run: clients::evidence, seeds: clients::evidence_seeds },
    Target { name: "record", run: disks::record, seeds: disks::record_seeds },
    Target { name: "store", run: disks::store, seeds: disks::store_seeds },
    Target { name: "files", run: disks::files, seeds: disks::files_seeds },
    Target { name: "spans", run: statements::spans, seeds: statements::span_seeds },
    Target { name: "guide", run: statements::guide, seeds: statements::guide_seeds },
    Target { name: "sums", run: statements::sums, seeds: statements::sum_seeds },
    Target { name: "signer", run: signer::calls, seeds: signer::call_seeds },
    Target { name: "replica", run: peers::replica, seeds: peers::replica_seeds },
];
