# B2041. A standby said that it lacked nothing, and replacing disks by the manual lost old blocks

**Found by** an independent test of history on real disks, by a model.

**How it showed.** Four nodes got new disks, one at a time. Each came back as the standby, and reported `tessel_lacking_blocks` 0 with a tenth of its blocks. In the end 466 of 591 old bodies were at no node.

**Cause.** Lots were drawn only for a node that was validating, so a standby wanted only the last day.

**Fix.** Lots are drawn by the key's seat, on duty or not. A standby fetches those eras from its upstreams, and counts them until it has. See [entry 731](731-a-standby-keeps-its-seats-eras.md).

**What it costs.** A standby needs the same disk as the active node. A new one has its seat's eras to fetch.

**Test.** `b2041_…`, in the replica's `sync`.
