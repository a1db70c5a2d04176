# B97. `tessel status` exited 0 for a node that had read damage in its store

**How it showed.** Such a node fails `/health` and `/ready` ([B15](B15-healthy-with-damage.md)). `tessel status`, whose 0 says that all is well, printed "finalizing".

**Cause.** It read only `/v1/status` and `/v1/validators`.

**Fix.** Before it exits 0 it asks `/health`, and exits 3 with the node's words if that says `internal`. Any other failure changes nothing, since a proxy may hide the route.

**Test.** `b97_status_does_not_call_a_node_well_that_has_read_damage`, in `crates/cli/tests/user`, with a stand-in that repeats a real node's answers. **Cost.** One request.

**Attacked.** By reading. Nothing was found.

**Found by** a fresh audit of the clients.
