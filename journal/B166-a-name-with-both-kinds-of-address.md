# B166. The first step of a move to IPv6 cut off each validator that took it

**How it showed.** Four validators were listed by names that had both kinds of address. Two set `udp = "[::]:PORT"`, as the guide says, and nothing was final. 2 runs of 2.

**Cause.** A name got the first address that the socket could send to. That was now its IPv6 one, at which the peer did not listen yet.

**Fix.** The IPv4 address comes first, if this host has a route to it. A validator that listens on `[::]` hears that too.

**Test.** `b166_a_name_with_both_kinds_of_address_...`, in the node.

**Cost.** A validator that listens on IPv6 alone must be listed by a name with no IPv4 address, or announce its own. A name's other addresses are still not tried.

**Attacked.** An independent tester had the IPv4 route come a second after the start. The IPv6 address was then kept for 30 s. For two minutes such a name is now tried again as in [B167](B167-a-look-up-that-failed-once.md).
To keep to IPv4 once any route had been seen was tried too, and undone: another tester showed that it muted a host which has only IPv6. So a route that is gone just as a name is looked up can still cost that peer 30 s.

**Found by** an independent tester of the operator's tools.
