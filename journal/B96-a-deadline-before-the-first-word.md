# B96. The Rust client's deadline did not hold until a node had ended its first answer

**How it showed.** By reading, and then with an answer that never ends. `Nodes::ask` and `Nodes::send`, and so `tessel send --timeout`, waited for it.

**Cause.** The deadline counted only once a node had spoken, which took 30 s at most. Since [B36](B36-a-long-stretch-without-finality.md) an answer can take 512 pages of headers, with 30 s for each.

**Fix.** With no word from anyone, the call ends at its deadline, or after 30 s if that is later.

**Test.** `b96_a_deadline_holds_though_no_node_ever_ends_its_first_answer`, in `crates/client/src/nodes.rs`.

**Cost.** None.

**Attacked.** `tessel balance`, `receipt`, `checkpoint` and `transfer build` ask one node, and had no deadline. Behind a node that gave a true but far certificate, and each page of headers after 28 s, `checkpoint` took 175 s on a chain of 1,473 blocks.
Each now has `--timeout`, of 120 s by default, so a true proof that takes longer needs the option. The test is `b96_a_command_that_asks_one_node_for_a_proof_has_a_deadline`, in `crates/cli/tests/user`.

**Found by** a fresh audit of the clients.
