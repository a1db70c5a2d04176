# 105. How does a command know which chain it is on?

2027-01-08

**The problem.** Without `--genesis`, a node's word for its chain was taken anew each time and never shown, so a throwaway chain could "prove" a payment. And `dev:K`, whose key anyone can derive, was paid on real chains.

**Telling a development chain.** It had to come from a genesis of version 3, so that existing devnets count.

| Option | |
|---|---|
| A new field | Old devnets lack it |
| The first accounts hold `dev:0` | A genesis has only their root, and a real chain that funds `dev:0` by mistake would qualify |
| The validators' keys follow from a seed | The seed is random, and not in the file |
| **Its name is `devnet`** | Every devnet and drill has always had it, and a founder who chooses it says what they mean |

A liar can call its own chain `devnet`, but a transfer names its chain, so what is signed there is worthless elsewhere.

**Pins.** As SSH does, a URL's chain is remembered at first use. Devnets come and go on the same ports, which makes three choices:

| Option | |
|---|---|
| Pin everything, and have `tessel devnet` pin its own ports | Fails for the lab's chains, and for a devnet under another home |
| Pin no development chain | A port that was a devnet's and is now forwarded to a real chain is taken in silence, with a real key |
| **Pin everything, and let one development chain follow another** | Nothing of worth is on either |

`tessel devnet` also pins its own ports, since a real chain may have had them. The way to accept a change is `--trust-chain ID`, and not a flag, so that one left in a script accepts nothing further.
`--genesis` neither reads nor writes a pin: it is the stronger statement, and such a command should need no home.

**Not done.** The Rust client's `Client::discover` pins nothing, since a library should not write to a home. Its other constructors take a genesis. A first use is still trust, and only the chain's name and id in the answer show a stranger's chain.
