# B2321. Junk can be aimed at one wallet's lane

**Found by** a model, in [entry 408](408-an-overload-that-feeds-itself.md).

**How it showed.** While lanes are busy, a wallet's address picks its lane, so junk can be aimed at one victim. Nobody has tried that.

**Cause.** Copies of a wallet's transfers must meet at one packer, by a public ranking.

**Open.** Try the attack.
