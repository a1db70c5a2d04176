# B500. A node polled without bound while its handover waited for the disk

**Fixed.** `explore --seats` never ended on seeds 9209981, 9210471 and 9217788.

**Trace.** In 9209981 a follower on a slow disk had finalized a closing block. It then sent 2 polls in one millisecond, 4 a round trip later, and 4,911 at once after 36 ms.

**Cause.** Until its handover is synced, a closed epoch takes no certificate. `check_best` still verified each, and called that of a trailing block news, every time.
News brings a poll forward, which goes to a drawn peer and to the informant. Both answers showed the same certificate again.

**Fix.** `check_best` does nothing while the epoch is closed. All three seeds now end, and hold.

**Wrong guess.** Two of the three stacks were inside an adversary, which suggested a tactic gone wild. It was the honest replica within.

**Test.** `a_trailing_blocks_certificate_is_no_news_while_the_handover_waits_for_the_disk`.
