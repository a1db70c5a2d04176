# B1827. A false signature costs a parcel's honest copies

**Found by** a model, in [entry 628](628-a-second-reading-of-the-checker.md).

**How it showed.** By reading only. A parcel has true copies of other nodes' transfers, and one false signature. The honest copies go again after half a second. Each liar can do it once at each packer.

**Cause.** Copies in the same job are left out in favour of the first parcel, which then fails.

**Open.** No mend is named.
