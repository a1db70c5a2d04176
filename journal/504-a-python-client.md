# A Python client

2027-01-10.

**The problem.** Python is the commonest back end, and it had only the HTTP API, whose answers a program must verify itself. Failover, the feed's search for forks and paying were already written twice, in Rust and TypeScript, and most bugs in them had been mended twice.

## Options

| Option | Verdict |
|---|---|
| Write it in Python | A third copy of some thousands of lines, and BLS needs a native library anyway |
| Run `tessel` for each call | A process and new connections for each payment. Not built |
| A C interface with cffi | Hand-written unsafe code, and no way to heed signals while waiting. Not built |
| PyO3, with the stable ABI | Chosen. One wheel of 4.3 MB serves Python 3.10 and later. Only 3.11 was tried |

Three things that the module needed were not in the client crate, and moved so that nothing is written again. Key files were in the node and the command, and are now the crate `files`. The check of development wallets is in `protocol`. Following deposits existed only in the SDK, and is now `Nodes::deposits`.

## Decisions

- **Calls block.** A call polls its future on the caller's thread, without the interpreter's lock, and looks for signals every 50 ms. Spawning the future was rejected: an interrupt could come just as the task had taken a block from the feed, and that block's deposits would be lost. Asyncio programs can use `asyncio.to_thread`, which cannot cancel a call.
- **Objects survive a fork.** gunicorn and Celery fork after they have made their clients. A child has no runtime threads, and closing an inherited socket would take it out of the parent's epoll set. So each process makes its own runtime and connections, and leaks what it inherited. Without that, the child's first call hung.
- **Values and exceptions are plain Python,** so they compare, print and pickle. A receipt stays native, since its JSON holds every handover, and would take a megabyte after a year.
- **`verify` demands the payee and the amount,** and no tag means no tag. Anyone can get a true receipt by paying themselves.
- **`cancel` raises if the order was paid,** so that nobody refunds on a `False` that was not looked at.
- **The crate is empty without its feature,** so the workspace's build has no PyO3 in it, and still shares the lock file.
- **The wheel has its own profile,** since a release aborts on a panic, which would end the user's program.

## Measured

`python/examples/speed.py` and `speed.rs` ran in turn, three times each, on one core of a shared machine. A devnet of one validator had another core. These are the three runs' times for each item.

| | Python | Rust |
|---|---|---|
| Sign a transfer, to JSON | 29, 28, 29 µs | 17, 28, 18 µs |
| Verify a receipt, from JSON | 1.14, 1.44, 1.66 ms | 1.14, 1.51, 1.27 ms |
| Pay one order, and wait | 192, 186, 184 ms | 188, 194, 190 ms |
| Pay 100,000 in a list | 46, 51, 59 µs | 45, 64, 46 µs |
| Read those as deposits | 5.6, 9.7, 6.8 µs | 4.5, 5.9, 5.1 µs |

So one core pays about 20,000 orders a second in either language, and is the limit. The machine's noise is larger than most differences. Python's signing also parses the payee and derives the wallet's address each time.

Ctrl-C ended a list of 100,000 after 25, 70 and 48 ms. The same list, given a fourth time, ended with 100,000 distinct receipts, in a process of 252 MB. While another list was paid, a second thread on that core waited for 169 ms at most.

Building the wheel from nothing takes seven minutes of processor time. In CI that runs beside the other steps, and takes no lock of theirs. The tests take 40 s, mostly waiting.

## What the tests found

- [B1470](B1470-the-first-cursor-of-another-chain.md), in the Rust feed.
- The Rust payer gave up on a transfer that needed both the opening fee and a record's.

Three faults were planted. With the interpreter's lock kept, and with state shared across a fork, a test hung. With the tag not compared, one failed.

## Not done

There is no asyncio interface, no statement and no change of settings but taking orders. The wheel is tagged for the Linux that built it, and not as manylinux. `Forked` with evidence is tested only in Rust.
