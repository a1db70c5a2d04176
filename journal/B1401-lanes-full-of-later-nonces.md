# B1401: under overload, lanes filled with nonces that could not run

2027-01-10. Partly fixed.

## How it showed

Seven simulated validators with 2 MB in a slot, which is about 6,600 transfers a second, were offered 12,000. Blocks were full for nine seconds, and then held 50 to 500 transfers of 1,330 for as long as the run lasted.
Of 360,000 transfers 147,100 were paid, and `NotLost` broke. Version 7 of the rules paid them all.

## The cause

While the lanes are crowded, a node has only half a second's worth on its way. When the crowding lapsed for one block, each node let 16,384 go at once. Those waited at the packers for over three seconds, were dropped, and went to other lanes.
So wallets' nonces were packed out of order. The later ones could not run, filled every window, and kept the earlier ones out until they expired.

| Height | On their way from one node | Unpaid in the lanes | Of which could run |
|---|---|---|---|
| 48 | 541 | 5,261 | 4,657 |
| 52 | 6,390 | 6,419 | 4,379 |
| 64 | 4,658 | 5,456 | 782 |
| 92 | 8,944 | 6,310 | 155 |

## The fix

It took four changes. The first was measured at the load above, for 16 s and 6 s more, and the others with 500 kB in a slot and 3,000 a second, for 24 s and 24 s more.

| Change | Paid before | After |
|---|---|---|
| For four seconds after the lanes were crowded, a node's pace may only double | 81,735 | 143,486, with blocks full |
| A node never has more on its way than the chain pays in half a second | | 59,069 of 72,000. Others' longest wait beside a payroll fell from 4.7 s to 2.1 s |
| Doubtful transfers wait as long, and one that finds no room comes back to the pool | 59,069 | 60,896 |
| Meanwhile a transfer goes only once the nonce before it is paid or on its way | 60,896 | 66,998, and every promise held |

The first three each removed one way for nonces to get out of order, and refusals then found another: a wallet's later nonce is taken while its earlier one is refused, and comes first.
Only the last says what is wanted. Version 7 of the rules paid 70,971 there. `blocks_stay_full_when_more_is_offered_than_they_hold` guards it.

## What is left

Lanes run at different paces, so a payroll that takes several leaves some blocks short: 6 of 24 in the run above. Others then wait up to 2.1 s, where version 7 keeps them under 2 s.
A lying node can fill a window with such nonces on purpose. A packer sees every lane, so it could hold back a transfer whose predecessor is in none.
