# B320: past leaders were kept

**Fixed.** The rounds whose leaders had declined, or were starting, were forgotten only at a probe. With deputies no round need be late, so none came. Each vote then drew the leader of every such round again.
With a third answering that they were starting, a vote took 0.07 µs at first, 41 µs after 1,000 rounds and 121 µs after 3,000. They are now forgotten on entering a round. `b320` in the consensus crate tests that.
