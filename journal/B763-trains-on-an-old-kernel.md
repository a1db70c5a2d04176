# B763. A kernel before 4.18 lost every train

**Fixed.** Found by a model that read what the code assumes of Linux.

It passes over the length to cut at, and sends one long datagram, with no error.

**Cause.** The fallback waited for an error.

**Fix.** Each wire asks once whether its socket has the option.

**Left.** It was not run on such a kernel.

**Test.** `b763_no_train_goes_to_a_socket_that_would_not_cut_it`.
