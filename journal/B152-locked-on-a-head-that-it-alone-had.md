# B152. A validator that rebooted was locked on a head that it alone had

**How it showed.** One of four is down. Another alone has the last certificate, reboots, resumes, and then loses its store. Rounds were skipped and nothing was final, until it was rebooted again. That showed in 3 runs of 10.

**Cause.** A resumer signed no source below its head, held or not. That floor went into its new mirror, which outlasts the store.

**Fix.** The floor is the highest head that the stalled quorum has named, or its own if that is held. That is all that safety needs: by S9 one of them keeps a block as high as any forgotten lock. `Restarts` passes with it.

**Test.** `one_that_resumes_on_a_certificate_that_it_alone_has_is_not_locked_on_it`, in the replica's `cluster`.

**Cost.** None that was measured.

**Attacked.** An independent tester's reruns recovered 16 times of 16. In 61 episodes with an old image on a one-way link no vote conflicted, and the floor was below the head in 20 of them.

**Found by** an independent tester of the rules, from another's reading. [B41](B41-a-lock-without-its-certificate.md) had suspected it.
