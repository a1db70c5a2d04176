# A second reading of the changes from 71f73975 to b34e771b

A model that wrote none of them read every test that was changed or deleted, inline ones too. It did not run them, but [tried the same promises on real nodes](../461-trying-the-fixes.md).

## `send` with no id

| Test | Verdict |
|---|---|
| `b178_a_repeated_send…` | As strict on paying once: it has the same interruptions, and the same count of payments after each. It now also pins each nonce, and follows the refusal's advice to a receipt. It no longer requires exit 0 from a repeat, which was B705 |
| `b863_`, `b609_`, both `b862_`, `b1091_` | As strict. The counts and nonces are the same |
| `b601_`, `b870_a_command_with_again…` | As strict with an id. With none, hurrying a running command is withdrawn, and must be refused with the same counts. The changelog says so, and P130 was narrowed to match |
| `b865_` | As strict in its first half. Its second half had another command sign a later nonce for the waiting one's payment. That is now refused, which the first half shows for a copied key too |
| `known_b705_`, `known_b872_` | The first is stricter. The second asserts the same, so B872 was not mended: it became the rule |

`b1322_no_nonce_is_signed…` is new, and had no case in which the chain is right and the journal wrong. Nothing tested an earlier build on the new journal. Both hid faults, which entry 461 has.

## The rest

| Test | Verdict |
|---|---|
| `b1061_`, replaced by `b811_founders…` | Stricter. It runs the nodes, where the old one read what `init` printed |
| `found_with`, `b184_` | As strict. But most of the command line's chains now begin by `signer begin` |
| `known_b811_`, `known_b1155_`, `known_b1180_` | Stricter. `b1155_` drops the check that the peer was not running before it halted, which matters no more |
| `known_b1183_` | Only renamed. The remedy has its own test |
| `b858_`, `b1055_` | Narrower: they ask whether the word would be taken, and not whether it was. `b1300_` shows a refusal on a real node, though for another reason. No test shows that the node heeds this answer |
| `b166_` | As strict for the order. Its cases about routes went with that code, and `b1342_` covers a dead first address |
| `one_read_goes_ahead…` | Stricter. The bound is the same, and the backlog is now certain |
| `b155_` | It accepts any `Busy`, where it required the words "it is stopping". The read still must not fail in another way, and it also requires that the store is released |
| `every_length_and_count…` | Stricter: any lengths and prefixes, and whole trees |
| `b1343_` | Stricter |
| `browse`, `liar`, `b763_`, the tests of points, of the forwarder and of alerts | As strict. Only words, arguments or added cases differ |
| Those in [lanes.md](lanes.md) | As strict. The stories of epochs gain a fourth variant |
| The black box | No check changed. P127, P130 and P273 were reworded to the new rules, though its README says that the list never is. The first wording is back, and `also.toml` says what differs. Its `short` story passes |
