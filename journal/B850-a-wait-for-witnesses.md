# B850. After a wide reboot the chain waits while anyone stays away

**How it shows.** One of four validators is dead, and two others reboot. An honest quorum is connected, and nothing becomes final until the fourth returns or operators vouch. That breaks promise 5. So do these: one reboot of three beside one dead; four of seven beside one dead; a second reboot before the first validator is sure again; a reboot during a stall, at which the other validator that returns has rebooted too; and a reboot of all the honest beside one liar who does not answer.

**It is likelier than those stories suggest.** Nobody need be dead, wiped or lying. An independent test by a model found two more, each in two runs of two:

- One link that loses one direction's datagrams stopped four validators after a power cut from which all returned, and two such links stopped seven. A starter needs an answer from everyone, so both ends of such a link wait.
- With one of four dead, a rolling reboot that waited for `/ready` stopped the chain at its second machine. `/ready` passes before the validator is sure.

**Cause.** [The wait for witnesses](330-waiting-for-witnesses.md), which closed most of B1.

**No rule can avoid it.** Take a connected quorum in which at most n − q validators are sure, and one validator is absent. The absent, with the unsure, are then at least q.

- In one world the unsure only lost power.
- In another, they and the absent finalized a block while the sure ones were cut off. The unsure were then restored to images from just before.

Every validator that is present has the same disk and memory in both, and hears the same. If they finalize a block in the first world, they do so in the second, where that is a fork and a lost receipt. So a rule keeps promise 5 here, or confirmed data, and not both.

That proves the wait for up to n − q witnesses, where the unsure have not resumed since their reboots. One that has resumed knows bounds on what it forgot, which no answer carries yet. So for a second reboot before the first validator is sure, the wait is not proved to be needed.

The further ⌊n/12⌋ are slack, by the same argument with that many liars who claim to be sure. Below twelve validators there is none.

**Remedy.** `tessel signer vouch` tells the two worlds apart, and so does `never_restored`, which until [B1302](B1302-a-standing-word-after-a-handover.md) failed just after a handover. With either, each story above ends within five slots.

**Tests.** The `known_b850_` tests in the lab and the replica, `known B850` in `Timed.tla`, and the story `slow_restarts_rebooted`. The lab's checker reports this wait apart from other breaches of promise 5, and each test fails on any other.

**Found by** the review that proposed the rule, by a model.

An upgrade from a release that wrote no mirror, such as 1f00fe2, counts as a reboot too. The story `upgrade_stalled` shows it.
