# B1066. The search can miss a body that is still on the disk

**Open.** Found by a model, in writing [the search](390-searching-what-was-set-aside.md), and by an independent test of it. None of these was shown to lose a block on real nodes.

| Case | What happens | To try |
|---|---|---|
| A frame of the log loses both its head and its records, and over sixteen earlier blocks of that era are nowhere | Its bodies stay in `store/damaged`, and are not recognized | Every header could be tried at every byte, at a far greater cost |
| On a file system with no hard links, a read fails during a fold, and the node crashes just as that fold ends | The segment is deleted before it is set aside ([B1071](B1071-zeros-in-a-fold-with-no-link.md)) | Copy it aside before the manifest is written |
| An archive lacks eras that nobody has, and has one rotten frame | It searches that frame again at each start, and said `busy` for 5 to 11 s meanwhile | Note what has been searched |

The first two lose a body only if it was the last copy.

**Test.** None.
