# B872. One of two equal orders cannot be hurried while its command runs

**Open.** It is the cost of the fix of B870. If two equal orders with no id share a nonce, or the second has signed nothing yet, a higher `--fee` could mean either. It is refused until the running command is stopped, though the manual says that one can hurry meanwhile.

**Test.** The `b870_` tests require that refusal.
