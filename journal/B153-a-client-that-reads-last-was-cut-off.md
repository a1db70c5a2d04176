# B153. A client of the transfers' stream that read only after writing was cut off

**How it showed.** On real nodes, after the first fix for [B139](B139-a-slow-reader-was-cut-off.md). Clients that wrote 1,000 to 5,000 lines over 20 to 30 s and then read,
as `docs/api.md` advises, were reset in mid-request with no receipt.

**Cause.** Their receipts had waited in the kernel's 4 MB. That fix left 32 kB, so the node's write blocked, and its 15 s ran out.

**Fix.** The kernel's buffer is left alone again. The node sees a slow reader's progress by trying a blocked write again every second (`api/socket.rs`).

**Test.** The one marked B153, in that file, which fails with the 32 kB. It also checks that a client that takes nothing is cut off.

**Cost.** The kernel may again hold up to 4 MB for each connection, as it did before B139.

**Attacked.** An independent tester's 8 such clients got every receipt, and 12 slow readers stayed connected.

**Found by** an independent attack on the fixes of the API.
