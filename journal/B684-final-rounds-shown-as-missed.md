# B684. Final rounds were shown as missed after a restart

**Fixed.** Found by an independent test of the pages in Chromium, by a model.

Seventeen rounds with final blocks said "no block".

**Cause.** A start goes over old certificates, and `/v1/rounds` gave those rounds no height. The page took any gap for a miss.

**Fix.** The node fills such rounds in from its store. The page calls a round missed only between two final blocks in a row, which also covers a snapshot or lost events.

**Test.** `b684` in `sdk/test/pages.drill.ts`, and `b684_b687_neither_a_restart_nor_a_pause_is_shown_as_the_chains_fault`.
