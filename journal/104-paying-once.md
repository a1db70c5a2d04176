# 104. How does `tessel send` pay once?

2027-01-08

**The problem.** A user paused half of a chain, let `send` time out, and ran it again once the chain was back. The payee got the money twice. `send` had noted the first
transfer in three folders, but each note was an empty file, good only for never signing the same transfer again. Nothing removed them either.

**What must hold.** Each exit 0 stands for exactly one payment. Paying twice breaks that, and so does printing an old receipt for a new order. The second is the easier one to build by accident.

**Where the journal lives.** We hoped for one place.

| Option | Pays an id twice when |
|---|---|
| The home alone | The key is on a volume and the home is not, as in most containers |
| Beside the key alone | The key is fetched into a new file for each run, or has copies |
| The id in the transfer | Never. But it is a change of the signed format, and the tag is the payee's |
| **Both places, read as one** | Commands share neither |

Both of the first two cases are ordinary, so it is one journal, written twice. `--journal` makes it one place for those who can name one. The empty file in `/tmp` stays too:
without it, two commands with nothing else in common can sign the same transfer and both print its receipt (B159). It is now removed with its note.

**Its form.** The first design was one file of open orders, rewritten under a lock. Two copies of that cannot be merged: an order that was deleted from one comes back from the other, and is
then reported as paid a second time. So each fact is a file that is made whole and never changed, and "settled" in either place wins. Commands with `--nonce` need no lock to add to it, and still run in parallel.

**The rules.**

- A try is synced before it is sent, and settled only after its receipt has been printed. Settling first would let a kill in between lead to a second payment.
- While any try of a payment is not proved dead, a new one takes the same nonce. So a refusal, which is only a node's word, never leads to two payments.
- If an equal transfer that this journal does not know as another payment has taken the nonce, it may have been a try by hand. The command stops, and asks for `--again`.

**The exit status of a repeat.** With 1, `until tessel send; do :; done` either pays twice or never ends. With 0, next month's rent is "paid" by last month's receipt, if its user had looked that one up in a browser.
So it is 0 within an hour of the last try, and 1 after that. `tessel receipt` settles a try as well, since the old advice told scripts to use it and then go on to the next order.

**Left out.** A new `--id` does not adopt an equal try that had none. That needs two facts to change at once, and a kill between them gives either two payments or one receipt for two ids. It stops instead.

**What is left.** Without an id, a script that learns a payment's end by HTTP, and makes an equal one within the hour, gets the first one's receipt, marked `"earlier": true`. And a kill in the moment between settling and exiting looks like a failure, though the receipt was printed.

**Cost.** More syncs. On a chain of one validator with a block every 50 ms, a `send` took 74 ms in each of three runs of twenty, where bc055182 took 50, 58 and 64 ms. They were run alternately, as development builds, on a busy shared machine.
An id keeps 1.8 kB in each place.
