# Changed tests of the bridge and the SDK

The watcher no longer reads logs or sends transactions ([entry 101](../101-a-bridge-that-fails-closed.md)), so the tests of how it did that are gone.
They asked that the bridge be frozen in time. Their successors ask that nothing forked is minted, with no freeze at all.

| Old | New | Why |
|---|---|---|
| `known B143`: a forked deposit is minted. `B143`: an alarm about a lagging provider | Two named B143 in `watch.test.ts`: nothing is minted with all watchers stopped, or with nodes that lag or are cut off, and there is an alarm | Fixed. A watcher has no provider |
| Six named B156, on pages, lanes and split logs. One of B157 in `evm.test.ts`, on refused logs | `B156` in `watch.test.ts`: decoys cost no question, and nothing is minted | No logs are read |
| B21, B66 and B22: hostile nodes, wrong URLs, and a liar that silences alarms | "a watcher signs nothing while any node fails in any way", with the same nested JSON, and "one honest node is enough" | The watcher runs in the test's process, without the limit of 512 MB on its heap. The SDK's `drip`, `liars` and `urls` tests keep the encodings, the bound on memory and the slash |
| B21, B36 and B93: padded or paged proofs that the watcher sends | None | It sends none. The relayer's B36 stays |
| Three of B23, one of B171, two of B157 and two of B158 in `watch.test.ts`: the watcher's own freeze, reorganizations, and a provider that is out or on another chain | The relayer's B23 stays. "A watcher that cannot start" is in `cli.test.ts`. A signature for another chain or contract is among the attacks | The watcher has no provider, and makes no freeze |
| B24 | The same, in `cli.test.ts` | Moved |
| `devnet.test.ts`: a real fork freezes the bridge by a watcher, a relayer and by hand | The same fork. Nothing is minted with no watcher, among decoys, or with a liar among the nodes. The relayer and the command still freeze it, and the watchers exit | As above |
| `devnet.test.ts`: a killed relayer's deposits wait for a delay of an hour | They wait because no watcher runs, and the delay is a second | Real watchers cannot be moved an hour on. `TooEarly` stays in `attacks.ts` and `lag.test.ts` |
| `known B171`: `deploy` is cut short | `B171`: it finishes. The lagging node now also refuses blocks that it lacks, and lags in estimates too | Fixed |
| SDK `liars.test.ts`: a feed stops on a fork that another node proves. It yielded one block more | It yields none more. The node that hangs has left this test, and stays in "nodes that hang delay a feed's start" | Stricter, and no grace can end on a slow machine |
| SDK `vectors.test.ts`: an address in capitals is refused | One in mixed case is. `defaults.test.ts` has capitals taken from people, and refused in a proof | Changed on purpose |
| SDK `chain.test.ts` ran its tests in turn | Four at once, each unchanged, but that one look-up gives `wait` | They mostly wait for blocks |
| SDK queues in tests had no `onBlocked` | They have one that does nothing | Without it `pay` now throws where these tests wait |

## Second reader

By reading: as strict about what users are promised. The old tests asked for a freeze in time. The new ones ask that the contract itself refuses the forked deposit, with `NotVouched`, after its own delay has passed.
A true deposit is minted in the same setting, so a bridge that mints nothing would fail. The deleted tests are of logs and transactions, which a watcher no longer has.

The limit on the watcher's heap is not replaced. The watcher reads nodes through the SDK's `Nodes`, so the SDK's tests of that bound are now its only cover.

## A cursor that records a fork

"A relayer with no file starts at the genesis" required the cursor to be the feed's only argument. Since [B510](../B510-a-fork-that-the-cursor-forgot.md) the relayer also gives `onFork`.
The test allows that option and no other, and now requires it to save its cursor. A second reader found it stricter.
