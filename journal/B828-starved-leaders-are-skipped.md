# B828. On starved hosts, live leaders are skipped

**Open.** Found by the story `backlog`, in mending [B74](B74-pings-behind-shards.md).

**How it showed.** A coming leader with a sixteenth of a core read a tenth of its pings after about a second. Nothing was final for 35.5 s in one run, and for 48 s in another.

**Cause.** L9 takes a leader that is slower than two hops for absent, and one step of its core thread can take half a second there.

**Tried.** Workers of lower priority made the pings quicker, and the stalls no shorter.

**Test.** `known_b828_…` in `crates/lab/tests/starved.rs`. Seven simulated validators on a LAN, with processors 320 times slower, keep finalizing at 5 transfers a second. At 100 they skip round after round, and nothing is final for 45 s.
It shows that live leaders are skipped, and does not tell L9 from the timer.

**With [lanes alone](508-one-path.md).** The test's load stops finality on [about half of all seeds](changed-tests/starved-by-luck.md), so this stays open. With [fewer copies](408-an-overload-that-feeds-itself.md) it does on 4 of 24.
