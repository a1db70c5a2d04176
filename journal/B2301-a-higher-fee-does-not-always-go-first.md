# B2301. A higher fee does not always go first in lanes

**Found by** a model, in [entry 520](520-a-second-reading-of-the-lanes.md), [entry 545](545-a-validator-that-knows-it-is-slow.md) and the tests that changed with lanes.

**How it showed.** A higher fee does not always go first. A packer picks only every other parcel by fee, and a new wallet's fee counts only once its earlier nonces are final. A nonce that is due can wait behind another wallet's, and a packer that has fallen behind drops parcels in silence. The wait behind another wallet was found by reading, and may have gone since.

**Cause.** Packers share their room among nodes, and trust a wallet's fees only as far as it has lately paid.

**Open.** No mend is named.
