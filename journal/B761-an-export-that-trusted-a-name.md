# B761. An export counted a file that was cut short as saved

**Fixed.** Found by an independent test of the operator's tools, by a model.

It exited 0 with a file of 100 bytes, and `forget` comes next.

**Cause.** It went by the name alone.

**Fix.** It checks such a file against the headers, and writes it anew unless it has a block that the store lacks. So a second export reads all of the first. `import --check` checks files whose eras have been given up.

**Test.** `b761_an_exported_file_that_was_cut_short_is_found_and_written_anew`.
