# B2024. One lying node made a deposit cost the relayer 22 times the gas

**Found by** an independent test of the bridge, by a model.

**How it showed.** A node proved a deposit's block by a certificate 600 blocks later. The relayer sent every header between the two, in 28 transactions where 3 would do.

**Cause.** It handed the contract whichever proof its feed had.

**Fix.** For a proof of over 16 descendants it asks every node for that block, and takes the shortest proof that verifies. A liar can still add 16 headers, or about 200,000 gas.

**What it costs.** One block from each node for each long proof, and up to 10 s if one hangs.

**Test.** `B2024` in the bridge's `delays`. It fails without the fix.
