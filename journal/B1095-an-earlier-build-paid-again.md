# B1095. An earlier build paid ids again that this one had paid

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** This build paid `Заказ-1`. bf61214a then ran the same file with the same journal, as after a rollback, and paid it again.

**Cause.** Since [B700](B700-ids-that-look-alike.md), an id is filed under its plain form. bf61214a looks for it as it is spelt. Only the changelog warned of that.

**Fix.** Before it pays an id that is filed in another spelling, a command puts the file `open/needs-a-newer-tessel` in the journal. Earlier builds cannot read that as a try, so they pay nothing, and their error names it. `--check` does not write it, nor does an id in plain ASCII.

bf61214a's `send --id` notes the id's terms, as it is spelt, before it fails. An independent test found that this build then took that for an unpaid id, and paid again. A spelling that has only its terms now gives way to the plain form.

**Test.** Two named `b1095_…` in the command line's `journals`, and the tester's script with bf61214a's program.
