# 336. Which payment does a `send` with no id mean?

2027-01-09

**The problem.** B601, B860 and B865 each paid twice in the same way. A command looked for its payment's tries after some wait, and by then another command had settled them. B862 and B863 settled a try that nobody had seen.

**Two rules.** They are in `send/intent.rs` and `printout.rs`.

1. A command decides which payment it means when it starts, before it waits for anything. Those tries stay its own, whoever settles them, and so do the later tries of that payment.
2. A try that may be paid is settled only once its end has been written to somebody.

| At its start it finds | It means |
|---|---|
| An equal open try, and no equal command running | That payment |
| An equal open try with a lower fee than its `--fee` | That payment |
| An equal command running with a lower fee, and no such try | It refuses |
| With `--again`, an unfinished `--again` with a lower fee | It refuses |
| Anything else | A new payment |

A new payment that waits for its turn still takes over from an equal command that ends undecided meanwhile, unless a running command has done so. That keeps one exit 0 for each payment.

**Not taken.** Requiring an id would end all of this, and break every script that follows the manual. [B705](B705-an-end-that-was-learnt-elsewhere.md) is what no rule can mend.
