# B503. A needed validator that is many epochs behind returns late

**Open.** In seeds 9207383, 9208374, 9214379 and 9220077 of `explore --seats`, finality resumed only after 28 to 58 s.

**Cause.** A node crosses one epoch at a time. For each it polls, fetches the headers, and syncs the handover. In 9220077 that took about 0.9 s on `world`, with shrunk limits, and there were 52.
With the real limits it takes 0.24 s, so 40 epochs keep the promise and 80 do not.
An epoch lasts a day by default, and in these scenarios 8 or 12 s.

**Not tried.** Fetching all the handovers at once, as a node does that starts from a checkpoint.

**Test.** `known_b503`.
