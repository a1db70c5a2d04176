# Lanes among 1,200

2027-01-10.

## The question

Lanes pay 30,000 a second among 7 real processes, and work among 200 simulated ones. Neither shows whether groups form by region from noisy round trips,
whether relays on hosts that lose a third of their time hold batches up, or what a validator spends when it shares four cores with four others.
One machine cannot run 1,200 processes at that rate, so this takes the 240 hosts of [entry 400](400-where-the-time-goes.md), with the bare skeleton beside it.
