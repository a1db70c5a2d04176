# B637. An archive denied paid transfers after its upstream was down

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** An archive was filling a gap when its upstream went down for 30 slots. It said `not_found` for paid transfers until the gap was filled.

**Cause.** Whatever it had logged as missing counted as lost everywhere, even if no peer had answered, and even while a peer was giving it.

**Fix.** A body is given up only when everybody who was asked has said that they lack it, and only until one offers it. An upstream that is behind, or has not heard from its own peers, says that it may yet get more. That uses the flag `is_kept`, which followers ignored.

**Left.** If an era is really lost and some peer never answers, a search for an unknown id says `busy` for good. An upstream of an earlier release never sets the flag.

**Tests.** `b637_an_archive_gives_up_only_what_every_upstream_denies_and_only_until_one_offers_it`, seen to fail without the fix.
