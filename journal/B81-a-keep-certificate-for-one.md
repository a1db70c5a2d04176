# B81. A keep certificate that was shown to one validator stopped the chain

**How it showed.** With 13 colluders of 40 on `world`, 8 of 24 recoveries were late, and took up to 71 s. Only the first build of [the keep vote](84-the-keep-vote.md) had this.

**Cause.** The colluders complete a keep certificate as soon as half of the honest have voted, and show it to one who has not. That one then cast no vote, and nothing that it sent carried the certificate.
The rest were one short, so no block got a vote until that validator was drawn as a helper. The colluders can foresee the draws, and the wait grows with the number of validators.

**Fix.** It casts its vote all the same. After a skip it also shows the certificate to the coming leaders, and the leader shows it to everyone. None of 60 runs is late now, and the longest took 6.7 s, as without the attack.

**Test.** `a_keep_certificate_that_is_shown_to_one_validator_stops_nothing`, in `lab/tests/rounds.rs`. Each of its seeds was late before the fix.

**Found by** an independent attack on the keep vote.
