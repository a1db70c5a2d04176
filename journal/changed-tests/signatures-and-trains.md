# Tests that changed with entries 445 to 448

None is a fault test, and no second reader has checked them.

| Test | Change | Why |
|---|---|---|
| `every_length_and_count_hashes_as_the_library_has_it` | Two tests replace it, of messages of any length and of whole trees | The function that took three lengths is gone |
| Two tests of points in `ed25519` | They pass the same point for each lane | An addition now takes eight |
| `b763_no_train_goes_to_a_socket_that_would_not_cut_it` | It names an address | Trains are now allowed by address |
