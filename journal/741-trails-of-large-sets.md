# 741. Old balances know large sets of orders by their hashes

**The problem** is [B2061](B2061-statements-repeated-every-order.md). To prove any old balance, a node hashes its range of 65,536 leaves, and each leaf covers the numbers that its account had used by then.

| Option | Disk | An old balance | Why not |
|---|---|---|---|
| Every number in every saved file, as in 0.4.0 | Numbers times spans | Reads them all | |
| Save less often, as the numbers grow | Linear | Takes back up to as many numbers as there are | No quicker |
| Save only the settings, and take numbers out of the present set | Linear | Takes back every later order | Slower with each year |
| Save the part of each tree that a span touches | 500,000 random numbers among two million touch nearly all of it | | No smaller |
| A trail for every account | 49 bytes for each order of a small wallet, which is half its size in a body | Quick | Most orders are such |
| **A trail for large sets** | 49 bytes for each block and large payer | Quick | |

These were weighed by counting. Only the last was built.

A set can be large, small and large again, as its gaps fill. So a trail's entry holds the pieces themselves if the set was small before that block. The earliest entry after a height is applied first, and then all numbers are taken back as before, which changes nothing in a set that is known only by its hash.

Nothing records which blocks have a trail. Every answer is checked against its header anyway. If it fails, the node goes the long way, from a state that has all the numbers, before it blames a file.
