# Keys at rest: cold wallets, and keystores

*First written on 2027-01-05.*

**The problem.** `tessel send` needed the key and a node on one machine, each wallet needed a backup of its own, and a validator's key
lay on disk in hex. The options below were weighed on paper.

## Cold custody

| Question | Chosen | Not chosen |
|---|---|---|
| Which nonce does `transfer build` take? | The user must give it | The node's next. Two orders built before either is paid would share it, and if equal would be one transfer with one receipt |
| What crosses the gap? | The API's own JSON for a transfer, and for a signed one | An envelope with hints for the signer, which would come from the machine that it does not trust |
| How is a derived wallet named? | `wallet derive` writes an ordinary key file, and `transfer sign` takes `--index` | `FILE:INDEX` everywhere, which the locks, the claims and the SDK would all have to learn |
| A million addresses | A list, made offline. It took 17 s on one core | Public derivation, which SLIP-10 does not have for Ed25519 |

The tests hold both of SLIP-10's Ed25519 vectors, two of BIP-39's, and two keys that @scure/bip39 2.4.0 and micro-key-producer 0.8.6 derived
at Tessel's path. Once, by hand, all 24 English vectors of BIP-39 gave the same keys through `tessel wallet derive` as their seeds did through
Python's slip10. The `bip39` crate and two that it needs are under CC0, which `deny.toml` now allows for them.

## Keystores

A validator has two keys, and an EIP-2335 keystore holds one BLS key.

| Option | Why not, or why |
|---|---|
| Encrypt the old seed | Other programs would open it, and take the seed for the vote key |
| A second keystore for the network key | Two files to back up and to move, and neither can be replaced |
| **Derive the network key from the vote key** | One standard file. But a seed's network key does not follow from its vote key, so an old key file cannot be converted |

So that no new key is stuck without one, `keys new` always writes a keystore, under the empty password if none is given. Seeds are still read.
With a password, opening it took 1.0 s and 270 MB, and a starting node does that twice. The standard's checksum does not cover the cipher's
`iv`, so the secret is also compared with `pubkey`.

The tests open both of the standard's vectors and make them again byte for byte, and open a keystore made by @chainsafe/bls-keystore 3.1.0.
The other way was checked once, by hand: that library validated and opened ours, with and without a password, and @noble/curves got the
genesis entry's vote key from the secret.
