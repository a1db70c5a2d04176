# Wallets with several holders

2027-01-08

## The problem

Whoever took one cold machine took all its funds. FROST (RFC 9591) lets any `t` of `n` holders make a plain Ed25519 signature, so the chain does not change. We use the Zcash Foundation's `frost-ed25519`.
It leaves two things to its caller: keeping a nonce from being used twice, and the channels for making the key.

## Nonces

A signer commits to nonces, and answers once it has everyone's commitments. Whoever gets several answers for the same nonces can solve for its share.

| Where the nonces wait | After a crash | After a restored disk | Visits for two signers |
|---|---|---|---|
| In a stock that is made ahead | Safe, if struck off first | Used again | 2 |
| In a file that is deleted before the answer | Safe | Used again | 3 |
| Nowhere: derived from the transfer | Used again, as soon as another signer changes its commitment | The same | 3 |
| **In the memory of a command that waits** | Gone | Gone | 3 |

The last also leaves no state to lock, sync or back up: a share's file never changes. Its price is that the first signer's machine stays on until the stick returns.
It does not survive a copy of the process that is resumed twice, as from a virtual machine's snapshot. Nor is memory locked against swap or a core dump, which would hold the share itself too.
With `t` signers a stick makes `2t - 1` visits.

## Making the key

A dealer would hold the whole key for a moment, so the holders run the distributed generation. Its second round is secret, and the stick is not. Each part goes under HPKE in its authenticated mode,
with the hash of the whole first round as context, so holders who saw different files make no share.

Encryption alone would not do. A carrier could swap the HPKE keys, read every part and pass it on, and all holders would still get the same address. The usual cure is a second fingerprint to compare.
Here a holder's FROST identifier is the hash of its HPKE key, and its proof of knowledge covers the identifier. A swapped key fails that proof, and a wholly replaced message changes the address.
So people compare one thing, the address. This binding is our own argument, and no cryptographer has reviewed it.

## Times and costs

One run each, with all holders at once on eight cores and one folder, in an optimized development build. A waiting command looks every 50 ms.

| Holders | Making the key | Signing |
|---|---|---|
| 2 of 3 | 0.13 s | 0.07 s |
| 7 of 10 | 0.15 s | 0.08 s |
| 20 of 30 | 0.44 s | 0.12 s |
| 67 of 100 | 15 s | 0.34 s |

`frost-ed25519` 3.0 is a generation behind our curve and hash crates, so deny.toml lists eight second versions. Our own ciphersuite on the newer ones would avoid most, but would be our own cryptography.
With those for requests and passwords there are 25 new crates. Their compile times add up to 58 s on a busy machine, in parallel with the rest.

## Not done

Shares cannot be refreshed or repaired, they sign only transfers, and the SDK does not use them. A wrong response spoils an attempt, and the message does not name its holder.
Tests move the folder by renaming it, and no real stick has been tried.
