# B124. On a chain that is ahead, `send --fee` through a starting node signed a transfer that had expired

**How it showed.** With the chain a day ahead ([B76](B76-booting-under-a-wrong-clock.md)), the command failed with a true proof that its transfer had expired, in 3 runs of 3.

**Cause.** It asked again for the chain's slot only after silence. A prompt "not yet" left it with the clock.

**Fix.** It asks as for anything else, for up to half of the time that is left. `transfer build` asks for it only once the node serves.

**Test.** `a_node_that_is_starting_is_asked_again_what_slot_it_is`, in the client's `liars`.

**Cost.** With `--nonce`, a node that never gets ready takes half of `--timeout` before the transfer is signed.

**Attacked.** The script then paid 3 times of 3. An independent tester found that the first fix still went by the clock if the node was down for a second, or catching up for over half of the time, and that a frozen node cost twice as long as before. The nonce is now asked for first, a node that is down is waited for, and the wait has a limit.
With `--nonce`, a node that is away for over half of `--timeout` still leaves the command with the clock. The transfer then fails with a true proof.

**Found by** an independent tester of earlier fixes.
