# B862. `--again` hid another command's try, whose repeat then paid anew

**How it showed.** A `send` with no id timed out, and was paid later. An equal order was sent with `--again`. The first was then run again, as its error advised, and was paid a second time.
Running a waiting `send --again` with a higher fee also paid once more.

**Cause.** `--again` settled every equal try, though nobody had seen its end. And it never counted as hurrying.

**Fix.** It settles a try only if that has failed, or if a refusal has shown how it ended. With a higher fee than an unfinished `--again`, it is refused, since it could mean either payment.

Two equal payments can then be open, and a repeat takes only the later. After the first fix it took both, and printed the earlier one's receipt without sending the later.

**Test.** `b178_a_repeated_send_…` in the command line's `once`, and `b862_…` in `journals`.

**Found by** an independent test of the clients, by a model.
