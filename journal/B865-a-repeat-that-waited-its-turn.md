# B865. A repeated `send` that waited its turn paid anew once it was hurried

**How it showed.** A `send` with no id timed out, and its repeat waited behind another payment. A third run hurried it with a higher fee. All exited 0, and the payee had 5,000 for 2,500.

**Cause.** The repeat looked for its tries only once it had its turn, and the hurrier had settled them by then.

**Fix.** [A command decides which payment it means when it starts.](336-which-payment-a-send-means.md) It is seen to run until its try is settled. The first fix ended that before the receipt was printed, and an equal order then shared the receipt.

**Test.** `b865_…`, in the command line's `journals`.

**Found by** an independent test of the clients, by a model.
