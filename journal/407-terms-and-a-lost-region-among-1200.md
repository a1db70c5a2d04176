# 407. Terms, and a region that is lost at the peak, among 1,200

2027-01-10.

## The question

[406](406-slow-leaders-decline.md) left three faults: a lost round at the peak was never made up, clients on starved hosts set the p99, and a lying third brought the chain down to a third of its load.
Do the mends hold when a region dies at 30,000 a second? And do [terms](565-terms-as-built.md) beat a leader in each round on hosts where every honest vote includes the slowest machine's? Both depend on 240 real hosts.
