# 462. A second reading of the speed work

## The problem

Entries 435, 436 and 445 to 448 rewrote code on which signatures, roots and stored data rest. One input on which it differs from 71f73975 would be a fork between releases, and only its authors had read it.

## Old code beside new

One throw-away program linked both builds' crates, and the plain libraries. **It found no difference.**

| What | Cases |
|---|---|
| BLS | 9,033 verdicts and 12,726 sums, of 0 to 70 shares and up to 4,096. Keys that cancel, the identity, points of order 13 and 23, others outside the group, repeats, opposites, and every first byte |
| Ed25519 | 39,524 batches, of 0 to 70 and up to 20,000. A false signature at each place up to 700, errors that cancel, `s` around 2^252 and the order, and every spelling of y from p on |
| SHA-256, trees and ids | 55,982, with every length to 1,400 bytes and every count of leaves to 1,100 |
| Erasure codes | 10,066 shapes, up to 32,768 and 32,768, also with pieces that are no codeword. The roots of 6,527 lengths of body, under rules 3 and 7 |
| States | 2,706 blocks on 1 to 4 threads, while three threads dropped versions at random and shared the spare nodes |

Nothing in the code turns AVX-512 or GFNI off. Valgrind's processor has neither, and a small part of each row passed there. No other architecture was tried.

## The store

A follower of 71f73975 stored 1.68 million transfers among over 140,000 accounts. It was asked for 96 receipts, 65 sets of old balances and 32 pages of statements.
The answers were the same from the new build, which was first killed as it made its spans; then from 71f73975 on that store; and then from the new build again. Nothing had been pruned.

71f73975 passes over the new files and makes its own spans again. By its code, it cannot do so before a gap in its bodies, and never deletes the new files.

No damage gave a wrong answer. A balance is climbed to its header's root, and a transfer to its block's. Only a guide's marks rest on a checksum alone. Two faults were mended, each with a test that fails without the fix:

- **The conversion deleted an old span that it could not open,** say for want of file handles. Balances before pruned blocks were then lost. The file now waits for the next start.
- **A span that had lost a multiple of 20 bytes** gave one section for another, with a sound checksum, since its table is at its end. That was taken for a later format, so the file stayed and its last height stayed `busy`. It now counts as damage.
  A checksum over the section's number would be neater, but would give up the balances that are already saved.

The fuzz targets `spans`, `guide` and `sums` are new. Their sample is too small for crowns, which only the store's tests damage.

## Tests that had never been seen to fail

| Test | It fails if |
|---|---|
| `one_helper_serves_every_block` | The pool is built anew each time |
| `what_is_handed_aside_…` | The thread leaks what it gets, or keeps a shared leaf as a spare |
| `a_version_that_is_held_…` | A spare node keeps its old hashes |
| `parity_is_the_librarys_…` | The logarithm of zero is misread, or one half of 512 pieces is skipped |
| `shares_that_repeat_…` | Equal neighbours count once |
| `any_count_of_trees_…` | A right subtree begins at the wrong leaf |
| `noted_states_give_…` | Sums are unused, or come from the wrong range. **It passed with no note at all,** since the upkeep made up for that. It now asks before the upkeep runs, and fails |
| `crowns_that_were_never_noted_…` | Blocks in no span get no crowns |
| `saved_balances_serve_each_range` | The wrong range is read, or the conversion saves nothing |
| `a_receipt_is_read_from_…` | A span's guide is unused |
| `the_spans_of_the_first_release_…` | The old file stays |
