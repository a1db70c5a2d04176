# B978. An account's page could offer a proof that `tessel verify` refused

**Found by** an independent test of the pages, by a model, as a lead.

**How it showed.** In epoch 0 the page linked to the node's route. If it was clicked after the first handover and before the page had refreshed, the file lacked that handover.

**Fix.** A click on that link fetches the proof, and adds the handovers that it needs by then.

**Test.** B978 in `sdk/test/pages.drill.ts`.
