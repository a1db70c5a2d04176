# 156. The same program, however it is installed

2027-01-08.

`cargo install --git` reads no `.cargo/config.toml`. An installed node so lacked two settings, and took 108 to 116 MB where the checkout's took 79 to 84.

| Setting | Now | Other options |
|---|---|---|
| jemalloc's arenas and decay | A symbol that jemalloc reads at its start | `mallctl` comes too late for the number of arenas. The unit's environment covers only systemd |
| curve25519-dalek's AVX-512 back end | Dropped. Batches of wallets' signatures go through `crates/ed25519`, which needs no flag | Only `rustflags` can turn it on, and a profile's are unstable. A patched copy of the library would be ours to keep |

[`deploy/try-installing`](../deploy/try-installing) installs the last commit with Cargo, packs that program for Debian, and runs `npm pack` in a fresh copy. Each then pays on a devnet, and verifies the others' receipts.
The package is unpacked and not installed, which needs no root. `cargo xtask package --check` still runs it under systemd.

It costs one release build: 13 minutes of processor time, which is 25 s of 32 cores. With 8 jobs on an overloaded machine that took 7.7 minutes, and using it 10 s. It was not timed on an idle one.
It starts with the first steps, in the lane that yields to the others.
