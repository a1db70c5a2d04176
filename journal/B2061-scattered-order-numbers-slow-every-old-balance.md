# B2061. Scattered order numbers slow every old balance

**Found by** an independent test of the limits and of disks, by a model.

**How it showed.** Millions of orders with scattered numbers make everyone's old balances take up to 6 s. An archive's files grow with the square of their count, and a start took 13 s. After 1.2 million such orders, each further 500,000 plain transfers added a file of 12.3 MB. With numbers that count up, it was under 0.05 MB.

**Cause.** By reading: statements save every record of a range whole, with all its pieces, and decode them all for any one of 65,536 accounts.

**Open.** Save and read only the hash of the used numbers.
