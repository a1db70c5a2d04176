# B716. A journal that was copied while it paid can pay again once restored

**How it showed.** Three `send --id` were paid while `cp -a` was within the journal's `ids/`. After that copy was restored, all three were paid again.

**Cause.** The copy's marks in `accounted/` were newer than its facts, and [a mark was believed](300-the-journal-against-the-chain.md). A settled try also made its payment count as known, though its id had no files.

**Fix.** There are no marks any more. The journal answers for a nonce only by [a record that names the id which it paid](335-one-record-for-each-nonce.md). An id that has such a record and no receipt gets its receipt from a node.

**Test.** Two named `b716_…`, in the command line's `journals`. The first was `known_b716`, turned round. The second pays from 60 random parts of a journal.

**Found by** an independent test of the journal, by a model.
