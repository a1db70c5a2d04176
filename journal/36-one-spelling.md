# One spelling, and a bound, for all that is read

*First written on 2027-01-04, in 2331c4d.*

**JSON.** `tessel verify` took an array for an object, and a number for a vote's kind. The SDK refused both, so the two disagreed
about what was proved. These are features of serde's derived readers. Our tests altered every value of a proof, and never its shape.

| Option | |
|---|---|
| A strict `Deserializer` | It cannot see inside tagged enums, which serde buffers and reads again by its own rules |
| Readers written by hand | One more thing to forget for each new type |
| Write the value out again, and compare | Chosen: 20 lines, and it refuses spellings that we have not thought of |

It reads proofs, genesis files, entries and every request to the API. The Rust client still reads a node's answers leniently, so
that nodes can add fields; it hands on typed values, which are written afresh. The SDK had the opposite fault, since
`JSON.parse` hides repeated fields and reads `1.0` as 1, and now has `parseJson`.

**Network keys.** We first meant to refuse a list of low-order keys and non-canonical bytes. That is not enough: X25519 clears
the cofactor, so every key has seven twins that are canonical and of high order, and that agree on the same secrets with every
peer. A genesis now needs each key to be the canonical spelling of a point of prime order.

**Borsh.** Finding 11 of the first audits pinned 4.4 MB in one bitmap. Bitmaps were checked where they were used, and not where
they were kept. Now a bitmap over 256 bytes, a header with over 8 parts and an oversized chunk do not decode, so any certificate,
header or offence from a peer is under 2 kB. The descendants in a proof of finality have no such bound, since any number of blocks
can become final at once; peers do not send that type.
