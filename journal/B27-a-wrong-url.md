# B27. A wrong URL read as "holds 0 units", or "no evidence"

**Seen.** `tessel balance dev:0 --node URL/v1` said "holds 0 units" and exited 0. `tessel evidence` said that there was none, and the SDK added an opening fee.

**Cause.** An unknown route had the code `not_found`, which clients take for "no such account". A node of another chain was believed in the same way, since an absence has no proof that could fail.

**Fix.** An unknown route has the code `unknown_route`, in the guide's nginx too. The Rust client, and so the CLI, believes that there is no account or no evidence only from a node whose
status names the right chain. The SDK shows no absence to its caller.

**Tests.** `a_wrong_url_is_not_taken_for_an_empty_wallet_or_for_no_evidence`, in `crates/cli/tests/user`, and "a wrong URL is not taken for a payee with no account" in `sdk/test/chain.test.ts`.

**Cost.** A new code in the API, and one more request for each such answer.

**Attacked.** An independent attack gave `balance` and `evidence` seven wrong URLs of a real node, with other routes, a query or a fragment in them. Each exited 1.

**Found by** the audit of the clients, at 1f00fe2.
