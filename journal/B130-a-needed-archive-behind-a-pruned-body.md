# B130. Needed archives whose next body was pruned stopped the chain, for ten minutes or for good

**How it showed.** One of four was down, and an archive returned too late for its next body. Finality resumed after 159 and 166 slots. With two such archives nothing was final in 500.

**Cause.** An archive waited 150 slots for the word of the peer that was down. Two of them denied each other nothing, as in [B129](B129-archives-that-wait-for-each-other.md), so neither had the denials that start that wait.

**Fix.** If the chain has stood for two slots and a quorum lacks the body, the archive itself included, it waits two slots. It then [fetches what is on offer](B137-an-archive-that-passed-over-and-voted.md) before it votes.

**Test.** `needed_archives_whose_next_body_is_pruned_vote_within_five_slots`, in the lab's `catching_up`, among 4, 7 and 40.

**Cost.** An archive may pass over a body that only a peer which is away has. It asks for that again for ever.

**Attacked.** With slots of 4 s, an independent tester's two cases resumed in 2.1 and 2.7 slots. In 97 random returns to a bare quorum there was no lasting stall. Six took up to 8.7 slots, of 400 ms on a busy machine.

**Found by** an independent tester of the store and catching up.
