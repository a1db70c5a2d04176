# B779. A copied store copied its eras into themselves

**Fixed.** Found by an independent test of the fixes to the operator's tools, by a model.

Its link, made by hand, led to the very folder that `eras` named. The start wrote 139 nested copies, and failed.

**Cause.** Since B631 a copy makes a folder of its own, which here lay inside the one that it copied.

**Fix.** The copy leaves out that folder, and those of other stores.

**Test.** `b779_a_copy_whose_link_leads_to_the_whole_disk_does_not_copy_its_own_folder`.
