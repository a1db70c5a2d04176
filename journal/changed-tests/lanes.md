# Tests that changed with lanes

| Change | Why | A second reader's verdict |
|---|---|---|
| The tests of rules that are too new use `Rules::NEWEST + 1`, or 9 in the SDK and in `operate`, for 8 | Version 8 now exists | |
| The lab's stories of epochs run under versions 7 and 8, where they ran under the newest | New chains still get version 7 | |
| `b801_` expects the workers of a level node at niceness 2, for 5 | They must go ahead of the lanes' checkers, at 4. It still requires that a node which is behind has them at 0 | |
