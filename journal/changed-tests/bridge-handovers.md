# Tests that changed as the bridge learned of handovers

No limit, timing, workload or seed of a fault test changed.

| Test | Old | New | Why |
|---|---|---|---|
| `known B240` in `relay.test.ts` | A deposit after a handover is not minted | `handovers.test.ts` and `epochs.test.ts`: it is, once | The bug is mended |
| `devnet.test.ts` | Starts its own processes | The same code, in `processes.ts` | `epochs.test.ts` shares it |
| `lag.test.ts`, `deploy` | `enrolled` is the number of validators | `awaitedKeys` is 0 | The counter is gone |
| `attacks.ts`, `KeysMissing` | The first 64 keys sign | Those of the first transaction sign | A transaction takes 48 |
| `attacks.test.ts` | Mutants of the last byte's spare bits, and of the hash of later keys | Gone. Five others are new, beside one for each new `require` | Spare bits are now one `require` for every byte. Keys that come twice now fail as `RepeatedKey` too. Both attacks remain |
| `headers.test.ts`, extensions | Four closing blocks in one contract | A contract for each | Two closing blocks in an epoch now freeze it |
| `journals.test.ts` in the SDK | `compact` takes a slot | It takes that slot in an object, and the old journals are folded too | |
| `attacks.test.ts`, each `require` | In that file | The same mutants, in `checks.test.ts` | The two run side by side |
| `handovers.test.ts` in the SDK, the fork | Any signature passes | None passes under another origin | It hid a case ([201](../201-retired-keys-in-the-sdk.md)) |
| `versions.test.ts` in the SDK | Rules 6 are unknown | Rules 7 are | |
| `pace.rs` in the client | Has its own server | The same code, in `serving` | `handovers.rs` shares it |

## Second reader

By reading: as strict. Every `require` is still found in the text and mutated, the attacks of both dropped mutants remain, and the limits on gas are the same.
