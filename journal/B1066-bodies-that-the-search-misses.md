# B1066. The search can miss a body that is still on the disk

**Fixed in part.** Found by a model, in writing [the search](390-searching-what-was-set-aside.md), and by an independent test of it. None of these was shown to lose a block on real nodes, and each needs the last copy.

**A crash in a fold.** On a file system with no hard links, a segment with a failed read was set aside only after the manifest was written. If a crash came between, the next fold deleted it as spent.
It is now copied aside before the manifest is written. A segment that a crash has left in the log is set aside too if `store/damaged` has its name, since that copy may have zeros.

**A frame that lost both its head and its records.** At each byte the search tried only the next sixteen blocks, and the first sixteen that were sought. It now also tries any sought body whose number of transfers and size fit there.

**What failed.** An empty file in place of the copy lost the body to a simulated power cut that tore the renaming. Trying every header without a limit costs a hash for each header at each transfer, and look-ups say `busy` meanwhile.

**Left.**

| Case | What happens |
|---|---|
| Such a frame comes after very many transfers that belong to no sought block, or its bodies have no transfer | The search gives up after 64 MB of vain tries in an era. The bodies stay in `store/damaged` |
| With no hard links, a sector stays unreadable through a fold, and a power cut tears the renaming of its segment | Only the copy with zeros is left. A file system with a journal never tears a renaming |
| An archive lacks eras that nobody has, and has one rotten frame | It searches that frame again at each start, and said `busy` for 5 to 11 s meanwhile |

**Tests.** `known_b1066_` and the `b1066_` tests in `crates/store/tests/set_aside.rs`.
