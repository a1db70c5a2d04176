# B890. A cursor with a wrong height makes the SDK note a false fork

**Open.** A feed ran once with a cursor whose height had been lowered by 5, or raised by 1. All of that user's later feeds and watches then said that a healthy chain had forked, and wrote that into their own cursors.

**Cause.** Nothing ties the cursor's height to its certificate, or checks that the two ends conflict. By reading, the Rust client does the same.

No fix has been tried. A note could wait for two verified headers of one height that differ.

**Found by** an independent test of the clients, by a model.
