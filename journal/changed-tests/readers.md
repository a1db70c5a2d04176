# Tests that changed with the API's readers

Both are in `crates/node/src/api/readers.rs`, which [entry 436](../436-receipts-from-a-guide.md) rewrote. Neither has had a second reader yet.

| Test | Change | Why |
|---|---|---|
| `one_read_goes_ahead_of_the_backlog_of_eight_clients` | The threads are held until all the reads are queued. The bound is the same | A thread now begins as soon as a read is queued, and would race the test |
| `b155_a_read_whose_turn_comes_as_the_node_stops_is_no_failure` | Accepts any `busy`, where it wanted the words "it is stopping". It also requires that the read's work is dropped | A read that never gets a thread now ends as any other that was not served |
