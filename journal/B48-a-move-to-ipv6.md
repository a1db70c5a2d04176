# B48. A move to an IPv6 address could not work

**Seen.** `init --address '[::1]:7400'` wrote a config that announced IPv6 and listened on IPv4. So did every peer's, even with IPv6 addresses in `peers.txt`.

**Cause.** `init` always wrote `0.0.0.0`.

**Fix.** It writes `[::]`, which reaches both families, if `peers.txt` has an IPv6 address. Otherwise it refuses a move to IPv6, and says that the others must first listen there and that `--udp` then
allows it. A config that announces IPv6 and listens on IPv4 is refused. Listening on `[::]` always would spare that step, but a peer's name could then resolve to an address with no route.

**Test.** `init_never_announces_an_address_at_which_it_or_its_peers_cannot_listen`, in `crates/cli/tests/user`. By hand, two real validators finalized with one of them moved to `[::1]`.

**Cost.** A machine without IPv6 needs `--udp` if `peers.txt` has such an address.

**Attacked.** An independent attack only read it. A peer that is listed by a name with no IPv4 address still needs `--udp` at every validator, since `init` looks up no names.

**Found by** the audit of the node from outside, at 1f00fe2.
