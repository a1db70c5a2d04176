# A test that changed with the trying of a name's other addresses

[Entry 455](../455-names-upstreams-and-stopping.md) has the rule. [A second reader](fourth-reading.md) has checked this.

`b166_a_name_with_both_kinds_of_address_…` checked that one address was chosen by this host's routes. That code is gone, since every address is now tried.
The test still requires IPv4 first, and nothing that the socket cannot reach. That a peer is found when its first address is dead, for want of a route or for any other reason, is now required by the directory's `b1342_` tests.
