# B723. The queue paid an id again if its spelling changed unseen

**Found by** a reading of the journal and the code, by a model.

**How it showed.** An id with a carriage return, a byte-order mark or a decomposed accent was another id. B262 had mended only the command line.

**Cause.** Ids were compared byte for byte.

**Fix.** Ids with one plain form are one id, as on the command line. The journal keeps the spelling that came first, and an exact match wins, so older journals keep their meaning. A new id is refused if it is blank or has U+FFFD, or if it differs from a kept order's only in leading zeros (same payee) or capitals (same terms).

**What is left.** Capitals and zeros are not compared once only the id is left, nor among orders that arrive in one write. A cancellation's mark named the first spelling until B737.

**Test.** Three named B723 in `sdk/test/orders.test.ts`. Seen to fail without the fix.
