# 260. A payment company's tasks, timed on new inputs

Do payrolls, statements and the SDK meet their targets on inputs that they were not tuned to? Four validators and the clients shared three cores, on a machine whose load was 40 to 170.
[The manual's figures](../docs/performance.md#clients) had eight cores. Each payroll had random ids, skewed amounts, a tag in 30% of its rows, and 60% new payees, some of them paid twice.

| Task | Target | Measured | Met |
|---|---|---|---|
| 1,000 entries in as many blocks, by `tessel history` or the Rust client | 1 s | 0.5 to 0.9 s, after [B512](B512-a-thread-for-each-read.md) | Yes |
| The same in the SDK | 1 s | 1.3 to 1.7 s | No |
| `tessel pay`, 50,000 rows | 15 s | 3.0, 3.7 and 4.0 s | Yes |
| The SDK's queue, 50,000 orders | 20 s | 23 to 26 s in four runs | No |
| Its longest hold of the event loop meanwhile | 100 ms | 116 to 184 ms | No |
| The SDK's feed among 1,200, from a stand-in, once | 50 blocks, and 10,000 transfers, a second | 280, and 75,000 | Yes |
| Its check of a receipt among 1,200 | 10 ms | 2.7 ms | Yes |
| Its first check of that genesis | 3 s | 8.0 and 8.1 s | No |

The SDK's misses are all processor time. A statement spends 0.65 s on 1,000 certificates. The genesis takes 24 s of it, and so needs eight cores.
The queue's profile is flat: signing and collecting garbage take a tenth each.

The chain had only 2,100 blocks, so this says nothing of a long one. It had about 350,000 accounts, and a past balance cost the node 0.17 s. The SDK asks for one after each 500 entries or more.

## Tried, and dropped

- Remembering the last parent at each level of a receipt's path should have saved 7% of the queue's time. Three runs took 27, 31 and 36 s, alternating with three of 26 s without it.
- Checking 64 certificates together, in place of 16, made no difference that we could see through the noise.

## Files as people save them

We saved a payroll with and without a header, a key, a receipt, a genesis and a config in 221 ways. None was misread, and none crashed the program. Two ordinary forms are refused, and we left both:
an amount with an exponent, which may hide rounding, and a fifth, empty cell with no header, which a comma in an amount also makes.

Two earlier reports were no faults. The payroll that "has no id" in [235](235-the-guides-tried-from-outside.md) had its column of ids emptied, and none added.
And the story `payrolls` wrote rows like `101,ADDRESS,55,101` with no header, which [B331](B331-a-stray-comma-in-a-payroll.md) refuses on purpose: a wrong guess would use up the id on a wrong amount.

With a header that story held, across two rises of the fee. After one, `tessel pay` waited 51 s for its earlier transfers to expire. Meanwhile it passed on the node's advice to sign again, though it does that itself.
