# B71. A backup of version 4 that held no vote was believed after a reboot

**How it showed.** In an attack on how a copy is told. A record of version 4 was backed up just after its founding or an import, and so held no vote. It was restored by plain `cp`, after a reboot and the upgrade.
Its old marks were believed. Also, an unused copy that names no time of birth, as on Btrfs, was adopted under any clock before the genesis, such as one that a dead battery had reset.

**Cause.** Such a record looks like one that has just been made, and had the benefit of the doubt. An unknown time of founding was read as 1970.

**Fix.** It counts as a copy too, and is adopted like any other if it is unused and the chain has not started. An unknown founding is taken to be 30 days before the genesis.

**Tests.** `a_backup_from_before_the_upgrade_is_known_by_its_times` and `a_copy_is_adopted_only_if_it_is_unused_and_the_clock_is_between_its_founding_and_the_start`. Both failed before.

**Cost.** A home that an older release made and never ran counts as lost, if this release first opens it after the genesis, or over 30 days before.

**What is left.** A copy of version 4 whose writing took over 100 ms, as through a slow pipe, and which kept no times, passes for an image. Nothing in it or its file tells it from the original.

**Found by** an independent attack on how a copy is told.
