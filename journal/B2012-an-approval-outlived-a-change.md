# B2012. A void approval completed a later change of fees

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One validator approved a higher fee. The others changed the validators' share, and later approved that fee. It was made on the first approval, which should have been void.

**Cause.** A change was told by the epochs' parameters, and the share is not among them.

**Fix.** An epoch that closed before its time was closed by a change, so that voids an approval too. The handovers show it, so it also holds for a node that was down. Noting the share in the file would miss a change that another undid, and release 0.4.0 could not read that file. A change of the share alone, made in the very block that would have closed the epoch anyway, is still missed.

**What it costs.** Nothing.

**Test.** `b2012_…`, in the node's `approval`.
