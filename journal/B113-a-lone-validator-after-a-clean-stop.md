# B113. After a clean stop, a lone validator can take its own store for one that is behind, and wait

**How it showed.** `a_node_whose_store_has_gone_back_does_not_answer_from_it`, in the node's `cluster`, once ran for over a minute. It was cut down to a payment, a stop, a start and a second payment,
with no file touched. With 60 copies at a time on six cores, 22 of 288 runs had no receipt after 8 s. Each was `catching_up`, with the doubt `Undecided` and the wait `StoreBehind`.

**Cause.** Not shown. The rules' `has_store` is false, so the stop has probably left a vote in the record whose certificate had not reached the store. Nobody else can supply that.

**What is left.** All of it. No test shows it every time.
