# B709. A stale node hid what a lost journal had paid

**How it showed.** A node proved an old nonce, so [the comparison with the chain](300-the-journal-against-the-chain.md) found nothing missing. The first rows lost their nonces. A later one, which another journal had paid, got a free nonce and was paid again.

**Cause.** Nothing shows that a proof is the latest, and `pay` sent all its rows on the strength of one.

**Fix.** Each pass sends its first transfer alone. Its receipt proves that the nonce was the wallet's next. That costs a run one more wait for finality, and a run that times out in a stall leaves only one row on its way.

That first fix also trusted the receipt of an earlier run's try, which may be old if the journal was restored from the middle of a run. A pass that begins with such a try now ends before its first new one.

**Test.** Two tests named `b709_…`, in the command line's `journals`. Each fails without its fix.

**Found by** the model that wrote that comparison, in reading it again.
