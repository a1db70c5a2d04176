# B872. One of two equal orders cannot be hurried while its command runs

**Found by** the model that mended [B870](B870-a-hurry-that-took-the-earlier-order.md), whose cost it is.

**How it shows.** If two equal orders with no id share a nonce, or the second has signed nothing yet, a higher `--fee` is refused until the running command is stopped.

**No fix exists.** Order A was stopped with its end unknown, and an equal order B is running. One user wants to hurry A, and another B. The manual gives both the same command, and they have the same files. Each takes its exit 0 for the end of the order that they meant.

| If it hurries | Then |
|---|---|
| A | The second user later repeats A, which is settled by then, and pays a third time |
| B | The first user takes B's receipt for A's, and A may never be paid |

So it refuses, and says how to go on: stop B, and run the command once for each order. No money is lost, and orders with ids are always hurried.

Since [entry 415](415-a-send-that-does-not-guess.md) that is the rule for every payment with no id, and the manual says so.

**Test.** `b872_…`, in the command line's `journals`.
