# Tests that changed with lanes

| Change | Why | A second reader's verdict |
|---|---|---|
| The tests of rules that are too new use `Rules::NEWEST + 1`, or 9 in the SDK and in `operate`, for 8 | Version 8 now exists | As strict |
| The lab's stories of epochs run under versions 7 and 8, where they ran under the newest | New chains still get version 7 | Stricter: both versions run |
| `b801_` expects the workers of a level node at niceness 2, for 5 | They must go ahead of the lanes' checkers, at 4. It still requires that a node which is behind has them at 0 | As strict: both values are still pinned |
| The drill of a `slow` validator is three tests: one sees it stopped three times, one that it stays running afterwards, and one that the drill ends well | On a loaded machine the first part did not fit the fault's six seconds, nor the second the drill's last six. The assertions are the same | As strict. The first part no longer checks the drill's verdict, but the second does |
| On many hosts, the lab checks each block's signatures and roots on six of them, and not on all | [Entry 431](../431-records-that-come-home.md) | As strict while one of the six has the block, and the report says when none did. Every host still checks every body and runs its transfers. One machine checks everything, as before |
