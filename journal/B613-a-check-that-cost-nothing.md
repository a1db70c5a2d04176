# B613. `pay --check` said that an unpaid file cost 0

**How it showed.** A run failed, and another file took its nonces. `--check` then passed, though the wallet could not cover the rows.

**Cause.** It counted no row whose try had a used nonce, and did not ask what became of it.

**Fix.** `--check` is now the same pass as paying, stopped before it signs. So it also tries other nodes, and keeps to `--timeout`.

**Test.** `b613_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
