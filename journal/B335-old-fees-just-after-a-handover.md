# B335. Just after fees fall, a node may still ask for the old ones

**How it showed.** At one of three falls in the opening fee on a devnet, six runs of `tessel send --id`, and their repeats, were refused with `opening_fee_missing` within a second or two.
They had signed with the new fee. One was run again later, and paid once.

**Cause, by reading.** A client can learn of a handover before the node's pool goes by the new epoch's fees. Blocks are filled by the right ones.

**Open.** It has no test, since it could not be made to happen at will on real nodes.
