# B130. The Rust client's deadline did not hold until a node had ended its first answer

**How it showed.** By reading, and then with an answer that never ends. `Nodes::ask` and `Nodes::send`, and so `tessel send --timeout`, waited for it.

**Cause.** The deadline counted only once a node had spoken, which took 30 s at most. Since [B36](B36-a-long-stretch-without-finality.md) an answer can take 512 pages of headers, with 30 s for each.

**Fix.** With no word from anyone, the call ends at its deadline, or after 30 s if that is later.

**Test.** `b130_a_deadline_holds_though_no_node_ever_ends_its_first_answer`, in `crates/client/src/nodes.rs`.

**Cost.** None. `tessel balance`, `receipt` and `checkpoint` ask one node and have no deadline, so that node can still draw a long proof out for hours.
