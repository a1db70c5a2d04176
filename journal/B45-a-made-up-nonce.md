# B45. One liar kept `tessel send` from paying

**Seen.** The first node said that the payer's nonce was 1000. The transfer could not be paid, and the command advised sending it again with that nonce.

**Cause.** The nonce came from the unproved route of whichever node answered first.

**Fix.** `Nodes::next_nonce` takes the highest that any node proves. One proof would not do, since a liar can give an old one, or deny the account.

**Test.** `send_pays_though_its_first_node_makes_up_a_nonce_or_proves_an_old_one`, in `crates/cli/tests/user`.

**Cost.** With several nodes and no `--nonce`, one request to each, and 4 s if one is frozen. An honest node that takes longer than that is not heard. The transfer may then fail for a used nonce, with proof.

**Attacked.** An independent attack read it, and found nothing beyond the cost above. A node that is still catching up is not heard either.

**Found by** the audit of the clients, at 1f00fe2.
