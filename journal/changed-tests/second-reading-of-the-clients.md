# A second reading of the clients' changed tests

A model that wrote none of them read every change from bf61214a to 3d151faf in the tests of the command line, both clients, the bridge and the black box. It ran none.

| Test | Verdict |
|---|---|
| The three in `once.rs` | One is stricter, and two are as strict. `an_equal_transfer_from_elsewhere` does not tell which of two guards refused |
| `a_backup_from_before_a_run` | As strict in what it asserts. Its last assertion has no control |
| `b445_` and `a_new_client_asks` in `client/tests/handovers.rs` | Stricter: one now needs verified evidence, and in the other an error no longer passes for no fork |
| The SDK's tests of defaults and liars | As strict. Only their fixtures changed |
| The relayer's comparisons of its file | Stricter |
| The relayer's list of refunds | The same rows, but narrower: the test now waits for a final freeze itself, so it does not show that the command does |
| The story `typed_payrolls` | As strict. Two inputs are now refused with their causes, and their mended forms must be read |
| `verdicts.py` | Stricter, since no promise with an open bug reads "held". A promise that is not checked no longer needs a reason |
| The rest | Only visibility, arguments and added lines |

The author's answer on the list of refunds: "B616: refunds fails while a freeze is not shown to be final", in `bridge/test/setbacks.test.ts`, shows it on the real command. That prints nothing and fails until the freeze is final.
