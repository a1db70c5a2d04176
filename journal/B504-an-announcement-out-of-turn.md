# B504. A validator announces a certificate that it was not to count

**Open.** The lab reported it in seeds 9211172, 9214139, 9215633, 9217846 and 9501386 of `explore --seats`. No bound on traffic was passed in any of them.

**What is known.** It needs no handover: 9211172 shows it in the first epoch. There a validator sent its votes to three others, and then told everyone of their certificate as a collector would.
It is not settled whether the rules or the lab's model of them is wrong.

**Test.** `known_b504`.
