# The small switches

2027-01-09

## The problem

Each switch that is off by default should have a comment that says what it gains, why it is off and when to turn it on, and that names its entry here.
We read the node's config, both programs' options, the cargo features, the environment variables and the SDK's options. Six comments said that they had no entry, two did not say when to turn the switch on, and fifteen switches had no comment.
This is the entry for those that no other decision explains. Values with a default, files to write, the options of `cargo xtask`, and a scenario's faults and tactics were not counted as switches.

## The log

One idle validator ran for 20 s with each setting, once, in a development build.

| Setting | Lines | Bytes |
|---|---|---|
| The default | 24 | 1,988 |
| `log = "json"` | 23, each of which parsed | 2,931 |
| `RUST_LOG=tessel=debug` | 403 | 106,404 |

Text stays the default, since a new operator's first reader is `journalctl`. The processor time was not measured.

## The others

These are choices of who bears a risk, and have no figure.

| Switch | If it were on by default |
|---|---|
| `--json`, in `tessel` and `tessel-lab load` | People would have to read JSON, where a script needs the option only once |
| `tessel node --supervised` | A service would stop at once, since its standard input is closed |
| `keep_bodies` | A busy chain would keep its bodies for a fifth as long as an idle one, where `keep_hours` gives a least time |
| `TESSEL_MIRROR_DIR`, `TESSEL_SEAL_DIR` | Two runs of one key could use different folders, and miss each other's marks ([B1](B01-a-third-of-old-disks.md)) |
| `--deposit` | Any fixed amount would be too cheap on some chain, whose seats anyone could then buy |
| `--not-before` | A fixed delay would hold up an urgent change |
| `--deadline` | Two thirds could bring in rules that leave no quorum able to run them, if some of them lie |
| `tessel-lab drill --real-network` | Hosts in one place would run with no delays, and report waits that are too good |
| `tessel-lab recovery --scenarios` | Each of thousands of runs would leave a file |
| `TESSEL_WRITE_VECTORS` | An accidental change of format would rewrite the vectors that should catch it |
