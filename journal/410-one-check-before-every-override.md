# 410. One check before every word of an operator

2027-01-10. Written by a model.

## The problem

An operator can end a wait in five ways: `signer vouch`, `vouch --accept-risk`, `signer init --accept-risk`, `never_restored`, and beginning a chain late.
Each can fork the chain if it is wrong. Only `signer init` first asked what the node could find out by itself, and only since [B1151](B1151-a-new-record-behind-an-archive.md).
An independent test by a model then forked a chain with `vouch --accept-risk`, in five runs of five, beside a running follower that had the blocks ([B1300](B1300-a-risk-beside-a-follower.md)).
That was the second patch on one spot, so all five now go through `Override::check` in `node/src/overrides.rs`.

## What it checks

| Sign | Refuses |
|---|---|
| The store ends below what `data/confirmed` says that the node has reported | Every word |
| An upstream has a higher final block than the store | Every word but "this disk is intact" |
| An upstream's last finalize certificate in the store's epoch has this key's vote, and the store has no certificate of that round | "This disk is intact" |

A running node makes the check itself, since only it can read its store, and its answer goes back through `data/run.json`.
`never_restored` used to vouch before the node started. It is now the same word, given by a task as the node starts, and tried again in each slot until it passes.

## Options for a plain `vouch`

- **Refuse whenever an upstream is further on.** This was the first plan, and it is wrong. A validator that was off for maintenance is behind and intact, and its word is true. In the story of B1300 it is the only witness, and the chain could not have been restarted.
- **Check nothing.** Two operators of four who do not know that their disks were restored then fork the chain as before, with a shorter command.
- **Refuse only a word that is provably false.** Chosen. Whoever votes to finalize a block keeps its justify certificate (S7), so this refuses no intact disk.
  One certificate is enough. At most n − q validators did not sign it, and a starter needs more witnesses than that, so one of them either has that block's certificate or is refused.
  If the upstream is in a later epoch, the certificate is the one that closed the store's epoch.
- **Let a validator fetch blocks from its upstreams.** That would need no operator to copy a store. But a replica talks either to the members or to its upstreams, and numbers them alike, so it is a change to all of `sync`. Not tried.

## Costs and limits

- An upstream that lies can refuse a word, and its operator then takes it out of the config. Its answers are not verified, since they can do nothing else.
- An upstream that hangs delays a command by 10 s, and `never_restored` by a slot. The command names each that it could not compare.
- A follower that is no upstream cannot be asked. The runbook tells the operator to compare it, and that stays under [B1](B01-a-third-of-old-disks.md).
