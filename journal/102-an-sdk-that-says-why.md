# An SDK that says why, and refuses what loses money

*First written on 2027-01-08.*

**The problem.** A tester followed the guide with default options. The deposit loop hung in silence on a default follower, as did a queue without funds and a look-up of a new address ([B182](B182-the-sdk-hung-in-silence.md)).
The rule had been that a node's word settles nothing, so no call ever ended on it. That is right for answers, and wrong for errors: an error that says "these nodes cannot tell" claims nothing about the chain.

Only the chosen options were built.

## When a call ends

| Case | Chosen | Not chosen, and why |
|---|---|---|
| A feed or a payment | It throws once **every** node's latest word is a refusal that lasts | On the first such word: one liar could stop an exchange. When all have failed somehow: a liar and a moment's outage of the archive would do the same. A deadline: a stall ends by itself |
| An account or a receipt | After the first denial each node gets one more turn, and it throws unless one has shown the thing | Waiting for all to deny it. One dead node in the list would bring the hang back. A caller can repeat a look-up cheaply, so the weaker rule is enough |
| A queue | Without `onBlocked`, `pay` throws for the four reasons that need a person, and logs the three that may pass | Logging all: the call would still never end. Throwing with `onBlocked` too: programs that follow the guide rely on the wait |
| All else | A line on standard error for each node, at most twice a minute | A line for each failure, which is four a second for a dead node |

A node of another chain gives proofs that look forged. After a false proof the client now asks that node for its chain, and gives it 0.6 s. Asking every node first would cost each client a round trip.

## A feed after a fork is known

The feed asked for evidence once a slot in the background, so it could credit a slot's blocks after one of its nodes had proof. Now it asks the other nodes between fetching a page and yielding it. That costs a page one round trip, or two if a question was open.

Asking before every block was rejected: a liar that answers just in time would hold the feed to two blocks a second. A node that takes over 0.5 s still rests, so **a slow honest node's proof can still come late**.
The first version also waited for the node that had served the page, and took its slowness over evidence for a hang. An old test of pacing caught that. A halted node serves no page, so it need not be asked.

## Defaults

- **Development wallets.** An address does not show that its key is public, and `Wallet.dev` is given no chain. To require one would break every program that follows the README. So the process remembers those that it has made, and a client refuses them unless the chain is named `devnet`.
  An address that was derived elsewhere and pasted in is not caught.
- **Fees.** Only `wallet.sign` took any fee. It knows no genesis, so its ceiling is a constant, which `maxFee` lifts. A ceiling in `client.send` could have used the genesis, but would refuse a transfer that is already signed and saved, and only in the rare hour when fees are high.
- **One's own transfers.** `own` moves them to `internal`. No default can know an exchange's other wallets. To drop what any wallet of this process pays would lose real deposits, since one customer may withdraw to another's tag.
- **A restored journal** stopped the queue, and left a table of four cases to be worked by hand. `reconcile` now does that. To put the order's id into the transfer would need a new field, since the tag is the payee's.
- **Proxies.** `proxy-from-env` was tried and dropped. By its source it takes no ranges in `no_proxy`, does not count `a.corp.example` under `corp.example`, and speaks TLS to an `https_proxy` with no scheme, all unlike curl. The tunnels themselves are the libraries'.
  Each request has an agent of its own, since only that agent's signal closes a connection whose `CONNECT` is never answered.
- **Files** go through the Encoding Standard's `decode`, which goes by the byte-order mark. `TextDecoder` would not take the UTF-16 that PowerShell writes.
