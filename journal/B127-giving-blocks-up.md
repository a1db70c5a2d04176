# B127. After the guide's last resort in a stall, nodes refused clients for as long as the lost blocks had taken

**How it showed.** Four validators gave up 102 blocks by step 6 of "A stall". The chain went on, and they gave no balance for 100 s, in 2 runs of 2.

**Cause.** `data/confirmed` still had the lost height. The status said to remove it, and the guide did not.

**Fix.** The step now does.

**Test.** Only the guide changed, and `the_guides_last_resort_...` in the CLI's `founding` reads it. On real nodes the step was followed both ways, and with that file removed they served within 10 s.

**Cost.** None.

**Attacked.** By the new guide an independent tester's nodes served within 10 s, twice. A follower must be stopped for it, which the step now says.

**Found by** an independent tester of the operator's tools.
