# B245. A needed validator on a thin link, after a stall under load

**How it showed.** A test of archives broke promise 5, and [its load was ended early](changed-tests/archives.md). Four validators carry 100 transfers a second. One has a link of 1 Mbit/s with a queue of 64 kB.
It and another are killed, and it alone returns 15 s later. Finality resumes, and then stops again: in the first run seen, nothing was final for 23 s, and transfers waited over 15 slots.

**It is not the archive's doing, and not new.** These are the runs that broke a promise, of five seeds each in the simulator, with the kill at a fixed time:

| | As an archive | As a plain validator |
|---|---|---|
| bc055182 | 4 | 1 |
| With keepers | 2 | 1 |

**Cause.** Not traced here. The test's author found that the transfers which peers forward after the stall overflow the link by themselves.

**Open.** Nothing was tried. No body or payment is lost. `known_b245` requires that, and expects the delay on one of up to 30 seeds.
