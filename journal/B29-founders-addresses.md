# B29. Two founders could change the others' lines in `peers.txt`

**Seen.** One founder's address held a line break, and another's was `#`. All between them got a wrong line, under the same chain id.

**Cause.** The addresses were joined first, and parsed afterwards.

**Fix.** Each is parsed by itself, and a host is printable ASCII with no space and no `#`.

**Test.** `a_genesis_is_not_made_from_bad_entries_or_balances`, in `crates/cli/tests/user`. It cost nothing.

**Attacked.** An independent attack read the way from an entry to `peers.txt`, and found nothing: no name is written there, and each address is written as it was parsed.

**Found by** the audit of earlier suspicions, at 1f00fe2.
