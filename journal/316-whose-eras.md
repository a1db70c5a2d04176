# 316. Whose eras

A store keeps a link to its eras on another disk, and most ways of copying it copy the link (B631).

| What tells the copy from the original | Why not alone |
|---|---|
| A secret in the store | It is copied too |
| A lock | The original may be stopped |
| The store's path | A restore takes the path of a store that was moved aside, and a rename changes it |
| Its folder's inode and time of birth | A snapshot of the disk has both |

The file `owner` in the linked folder has the last two. The ids must agree, and if the paths differ, the earlier path must no longer lead there.
A wrong "no" costs a copy of the eras, and a wrong "yes" can cost history, so doubt means "no". An operator hands a folder over by emptying that file.

Folders of earlier releases have no such file. But a store made its link before its folder, and a copy's link is younger, so their times of birth decide.
