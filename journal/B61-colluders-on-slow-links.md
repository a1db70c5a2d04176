# B61. With a Byzantine third on slow links, many recoveries are late, some by minutes

**How it shows.** Among 40 simulated validators, a third run `sabotage` and links take up to 1.9 s. At 1f00fe2, 97 of 240 recoveries took over five slots. Where a third of the validators are slow it was 61 of 80, and some had not recovered after 120 s.

**Cause.** A bad leader costs nine hops, which is 18 s there. Beside a slow third the honest leaders fail too, until 17 strikes have lengthened the timers. A quick validator cannot tell an honest slow third from colluders who act slow, but by failed rounds.

**Tried, at 1f00fe2.** [B54](B54-late-with-nobody-byzantine.md)'s trial rules, with strikes that lengthen the timers sooner, left 78 of 240 late, and the longest took 78 s. Lengthening them sooner still left 26 to 35 of those 80 late,
but made 6 of 200 late on `world`, for none. Neither was kept.

**What no rule can mend.** Five slots are ten such hops, and leaders are public. With one leader at a time, a few bad ones in a row use those up. So the odds can be better, and never certain.

**Test.** `known_b61_colluders_beside_a_slow_third_make_recoveries_late`, in `lab/tests/lateness.rs`, wants one late run in twelve, among 16 validators. Of 20 seeds 17 were late, and the longest took 117 s.

**With [the hurry](84-the-keep-vote.md),** at b708127, 103 of 360 runs were late, and the longest took 91 s, where 149 were at 1f00fe2. Once `sabotage` had learnt the new messages, 62 of 144 were, and the longest took 88 s.

**With [the entry vote](85-the-entry-vote.md),** the share is as it was. On three sets of seeds, 44 of 144, 124 of 360 and 90 of 360 runs were late, where at fa403f5 62, 113 and 97 were: 30%, for 31%.
Those were at builds between 6625039 and 55ff3f9. The longest took 118 s, for 96 s. On `world` none of 340 such recoveries was late, but seed 142001911 of `explore` stood for 67 s at 6625039, and was late at fa403f5 too: its timers were still long from lost rounds when six more were lost.
The longest runs that were traced have five or six Byzantine leaders in a row, at 12 s each. One run in 243 begins with five, so no limit of 80 s can be certain.
On the same 360 seeds, of which 131 were late, none of these did much: strikes that count double (128, and up to 105 s), a hurry from a hop of 0.5 s (132), and wariness after any late certificate (131).
Ending no round early by its header gave 124, so that is now done only on the slowest links.

**At 863e05a,** 27 of 12,008 fresh scenarios with Byzantine validators were held up for over five slots, from seed 170,000,000. They were not traced. The first six are held up at 6168325 too.

**At 34e80f7,** 24 of 11,969 were, from seed 210,000,000. With the usual limits in place of the shrunk ones, 17 of those are in time, and the other seven take 20.3 to 25 s.
In the one that was traced, 210012199, a leader was down beside the Byzantine one, and each lost round took 8.7 s on `world`.

**Found by** the audit of recoveries, at 1f00fe2.

Two more ideas were tried in [entry 385](385-hops-that-were-wasted.md), and neither helped.
