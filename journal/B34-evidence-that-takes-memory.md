# B34: Anyone could make a node take 840 MB by handing in "evidence"

**How it showed.** Two requests of 4 MiB to `POST /v1/evidence`, with no key, raised a node's peak from 15 MB to 573 MB.

**Cause.** There were two. Serde reads a tagged enum, such as `Offence` or `Vote`, by way of a tree in which `[]` takes 128 bytes. And `json::read` built two
more trees of every text that parsed, to compare their spellings, so a well-formed file was as costly.

**Fix.** Both are mended in `json::read`, which every route and every reader of proofs uses. A trusted checkpoint's file now goes through it too. It first counts lists, objects and commas,
and refuses a text that has more than any of our formats has at that length. It compares the spellings as text, a level at a time.

| `blackbox/edges/evidence_memory.py`, peak of an idle node | Before | After |
|---|---|---|
| Two requests at a time, of five shapes | 680 MB | 68 MB |
| 1,000 requests from 200 addresses, most of them turned away | 556 MB | 125 MB |
| 800 requests from 8 addresses, all of them read | not run | 107 MB |

**Tests.** `no_json_takes_much_more_memory_than_its_length_and_the_densest_true_evidence_is_read` in `protocol/tests/bounds.rs` measures the peak. In the API's tests,
`the_longest_evidence_among_1200_gets_as_far_as_its_signatures` sends 1,200 double proposals, which are 3.6 MB.

**The other decoders,** by reading. Borsh reserves little on a length's word, and each list in a peer's message or a `/v1/sync` request has a bound or is plain bytes. A follower
keeps one flag for each item of an upstream's JSON. The Rust client has limits of its own, which by calculation still let an answer of 32 MB take some hundreds of MB. No node reads answers that way.

**Cost.** One more pass over each text. A new format that is denser than today's must change the constants. `tessel verify` exits 2, not 1, on a file that is too dense.

**What failed.** A count of brackets in the one route would have left the well-formed files, and every other reader.

**Attacked.** An independent attack sent one long string where a list belongs. Serde's error quotes it whole, at six bytes for each DEL, and is then copied. On real processes, a lying upstream's
answers to forwarded transfers raised a follower's peak from 80 to 690 MB, and evidence from 8 addresses a validator's from 81 to 231 MB. Now `json::count` refuses a string of over 64 KiB, and every
answer that a follower or the Rust client reads goes through it, refusals too. The same runs end at 130 and 82 MB. A node's words are cut at 1,000 characters.
The tests are `a_string_of_over_64_kib_is_not_parsed` and `a_long_string_is_not_parsed_and_a_nodes_words_are_cut_short`. The cost: a genesis with a name of that length is no longer read.
Borsh was again only read. The Rust client's limits on values then stayed as they were: the worst of two answers of 5 MB that fill them took `tessel evidence` to 237 MB.
Since [B36](B36-a-long-stretch-without-finality.md) they are a sixth of that. An answer of 15 MB that nearly fills them took it to 77 MB.

**Found by** the audit of the node from outside, at 1f00fe2.
