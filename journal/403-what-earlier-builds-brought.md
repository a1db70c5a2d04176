# What the builds up to 71f73975 brought

2027-01-10.

The manual had reached its 40,000 words, and lanes needed a page. These lists of features and fixes told an operator nothing that the manual or the steps for upgrading do not, so they moved here from the changelog, which keeps every step from bf61214a on. The older steps followed when the remote signer needed a page.

## Since bf61214a

These are all fixes, and [the known issues](../docs/known-issues.md) are still open. Validators can be upgraded one by one.

**Paying from the command line**

- `pay` and `send --id` compare their journal with the chain, so a lost or copied journal no longer pays again, but for the known issues. Ids that look the same are one id, and one that a spreadsheet or another code page changed is refused.
- `pay` refuses rows that can be read in two ways, such as comments, decimal commas and cut numbers, and refuses a statement. `--check` counts rows whose earlier tries failed.
- `send` submits no other command's try, and none over `--max-fee`. Its transfers last a random 150 to 450 slots.
- `balance`, `history`, `receipt`, `watch` and `transfer build` go by the most recent of their nodes. Every command that asks them stops once one proves a fork.
- `send` and `pay` look for their own signature in the block, and so show no receipt of another machine's equal order. A payroll no longer outbids itself.
- Commands keep to `--timeout`, lock files on NFS, and give argument errors as JSON under `--json`. A holder can run `transfer sign` again to finish a shared signature.
- A password or key typed in the wrong place stays out of errors, and of the requests of `receipt` and the pages.

**Validators**

- After a reboot a validator signs only once [enough witnesses](../docs/protocol/starting.md#witnesses) have answered, so a third of old disk images no longer fork the chain. On slow links it resumes sooner, and lost votes and wrong clocks cost less.
- A fork halts while its culprits are a third of the set, and for 31 epochs after. A key that has left is charged with one lone offence at most.
- A node that is epochs behind exits if its upstreams' handovers show two pasts. A validator that has left keeps looking for a fork, and a halted one shows it in any epoch.
- Under version 7 of the rules a deposit stays frozen for both 31 epochs and their time, `epoch_slots` cannot become 0, a newcomer takes over a leaver's turns, and nobody can block an order by copying its network key. `validator submit` tries an order before it pays the deposit.

**Nodes and their tools**

- A validator prunes an era only once enough others have proved that they can read all of it, and a follower only once an upstream offers it.
- A node answers `busy` early when the chain cannot pay what it is sent, and `fee_now` names the fee that it would take. A follower's clients keep their place in the queue.
- A late cancellation is forwarded, and fees that are never paid hold up nobody.
- A validator far behind catches up on a busy core, and gives no old balances meanwhile. One started from a checkpoint keeps its record and peers.
- A node says `busy`, where it said `not_found`, while it fetches blocks or cannot read them. Statements are whole after that.
- Lost headers and bodies come back from leavers, upstreams, followers and archives. A node searches its own disks too, and syncs a copied store. A start mends a lost file of recent headers, or a damaged snapshot or registry, and outlasts a hung disk of eras.
- A node that joined late gives short receipts, also at a handover.
- A node confirms nothing before it reaches its checkpoint. Evidence halts a node that is epochs behind, and no restore erases any.
- `history list`, `history export`, `state` and `signer show` change nothing, and work on a backup or a full disk. The first two check every block, as does the new `import --check`.
- Imported eras stay until `forget`, which frees a full disk. A copied store leaves the original's eras alone. Copies on the eras' disk are verified. `state --balances` gives deposits back to their owners.
- `cargo xtask replay` checks seats, and needs this build's traces.
- `upgrade approve` refuses more beats than the chain's age allows, and unseated nodes. The pages never advise paying again.

**Clients and the bridge**

- Both feeds compare branches with all their nodes, so one that hangs delays them once, by about 10 s. The SDK notes a fork in `~/.cache/tessel`, and Rust clients in `~/.local/state/tessel/forks`.
- A client with several nodes compares their handovers, and believes an old epoch's block only by hashes or if all have it. `verify` states what it assumes.
- The queue no longer hangs on a refused order, a rise in fees or an epoch's last proof. It treats ids as `pay` does. After `reconcile` has guessed among equal orders, it pays them all before it reports any.
- An edited or foreign cursor makes no false fork. True proofs from before a change of keys are accepted.
- The Rust pipeline calls no final transfer refused.
- The relayer outlasts outages, reorganizations and failing deposits. It repeats dropped mints, and keeps its cap on fees. `bridge refunds` fails where it gave a short list.

## Since 1f00fe2

- Receipts come sooner, above all when validators are down, and a chain carries over 10,000 transfers a second. A large payroll no longer holds up other payers.
- Busy blocks travel [in parts](170-a-body-in-parts.md), which shortens the wait where validators have cores to spare, and takes up to 15% more bandwidth and processor time.
- A running chain can [change its fees, capacity and rules](../docs/operate/upgrades.md).
- Under version 6 of the rules, [validators join, leave and change keys](../docs/operate/seats.md). Give each some upstreams, since it also looks for a fork there.
- `tessel pay`, `tessel history` and `tessel watch` give [payrolls and verified statements](../docs/use/statements.md), and `tessel send --id` pays an order once.
- [Payment requests](../docs/use/wallets.md) come as URIs and QR codes, key files can have a password, and several holders can share a wallet.
- Validators [keep all history between them](../docs/operate/history.md), and any node serves old blocks.
- A validator that returns under load votes within seconds, and one on a slow link leaves its turns to others.
- A node holds 100 million accounts in about 7 GB, and a new one can fetch them. A busy client is paid again after a stall.
- A node repairs most damage to its store, recognizes most old disks, doubts a clock that jumps, and answers only once it knows that it is current.
- The SDK is faster, runs in browsers and signs through a KMS. Its queue pays once even after its journal is restored, and keeps only the ids of old orders.
- The status page shows payers' waits, the seats, and why the chain has stalled.
- The bridge mints only what a majority of its watchers have signed for, and follows handovers.

## A figure of an earlier build

Among 1,200 on slow hosts, the p99 was 1.76 s at 3,000 a second while twelve keys changed at each handover.

## Upgrading nodes

These steps, and those for clients below, are for builds from before bf61214a.

1. Check the disks. Validators now keep [a share of history](../docs/operate/history.md#sizing-the-disk) for ever, and followers and archives keep statements unless `statements = false`.
2. **Upgrade all validators and their followers together,** since no release reads both version 5 of the wire and an earlier one. Upgrade each home where it has run, since a copied signing record may count as lost.
3. **The first start migrates the store, and there is no way back.** It needs about as much free disk as the store takes, and 15 s a gigabyte. If it is interrupted, the next start begins again.
   If an older build is started afterwards, ignore its advice, move the `data/store/fjall` that it made aside, and upgrade again.
4. Delete `waiting` and `waiting_per_client` from `config.toml`, so that they follow the chain's capacity, and prefer `keep_hours` to `keep_bodies`. Add `data/evidence` to your backups.
5. In a container, add [the two mounts](../docs/operate/install.md#in-a-container).

A running chain keeps its id, parameters and proofs. New chains have version 4 of the formats, which older clients refuse, a handover each day, and up to five blocks a second, so count time by slots and not by heights.

## Upgrading clients

- Read fees and `blocks_per_slot` from the latest handover, and no longer from the genesis alone. An old block's receipt may now hold 15 or more later headers.
- The API refuses unknown query parameters.
- All clients and followers obey `http_proxy` and the like, so list nearby nodes in `no_proxy`. Write an `@` in a URL's path as `%40`.
- Development wallets work only on a chain named `devnet`.

**Command line**

- Give each scripted payment [an `--id`](../docs/use/cli.md#paying-once).
- `verify` exits 1 for a failure proof unless given `--kind failure`.
- A very high `--fee` needs `--max-fee`, a node that has changed chains needs `--trust-chain`, and a passphrase with stray characters needs `--passphrase-verbatim`.

**SDK**

- Upgrade the nodes first, and then all payers of a queue together, since older SDKs refuse its new journal. Run `npm ci` again.
- The queue now pays a fee for each batch and each cancellation, and fetches old receipts from a node.
- On a fork, `deposits` yields one more step at the same height, whose cursor stops later feeds.
- If you restore a journal while an older SDK's transfers may be in flight, open the queue with the largest `validSlots` that it had (30 by default), and call `queue.recover()` first.
- Calls that cannot go on throw `Unavailable` or `Blocked`. Pass `{ wait: true }` or `onBlocked` to wait instead.
- `wallet.sign` needs `{ maxFee }` for a fee over 110. Use `client.slotOf` in place of `chain.slotOf`. `client.accountAtEach` is gone.

**Rust client**

- `Feed::next` returns `Error::Stalled` after 15 slots with no block. Call it again to go on waiting. After `Error::Diverged`, stop crediting and save `Feed::cursor`, as after a fork.
- Make proofs with `Receipt::new` and the like, and give `Cursor::before` the chain. `Nodes::next_nonce` also returns a slot, and neither `Error::Url` nor `Endpoint::url` gives a whole URL.

**Bridge**

- [Deploy a new contract for a new vault](../docs/use/bridge.md#moving-a-vault-over). `deploy` and `check` take `--watchers` and nodes' URLs, `watch` takes `--listen` and `WATCHER_KEY`, `relay` needs `--least`, and it and `redeem` need `WATCHER_URLS`.
