# B180. Money was lost with no question: `dev:K` on a real chain, any fee, a genesis that cannot work

**How it showed.** `--to dev:1` paid a key that anyone has, `--fee 500000000` burned half a wallet, and `genesis` founded chains with no money, or that start in 60,000 years.

**Cause.** Only the rules of the protocol were checked.

**Fix.** `dev:K` needs [a development chain](105-which-chain.md). `send` has the ceiling that `transfer sign` had. `genesis` wants an account that can pay, a start from a year ago to ten years ahead, and addresses that can be sent to. A development wallet that is written as `tsl1…` is not recognized.

**Test.** `chains::b180_…` and `saved::b180_…`, which failed before.

**Cost.** Test chains must be named `devnet`.
