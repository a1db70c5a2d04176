# B69. The API's description gave two parameters a lower limit than the node has

**How it showed.** Now and then the run under schemathesis failed: the node took `?from=3229582545`, which `/openapi.json` seemed to forbid.

**Cause.** `from` and `wait_ms` go up to 2³² − 1, and were described with the format `int32`, which ends at half of that. It failed only when a draw fell between the two.

**Fix.** Both have the format `int64`, with the same maximum. It costs nothing.

**Test.** `the_description_gives_no_parameter_a_format_that_is_too_small_for_its_maximum`, in the node's `api`. Nobody else has attacked this fix.

**Found by** the tests, of which one failed now and then.
