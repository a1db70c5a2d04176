# B30. The black box's verifier accepted spellings that the format forbids

**How it showed.** It accepted a receipt with an unknown field, a number for an amount, a leading zero, or hex in upper case. So the check would not have noticed a node that wrote them.

**Cause.** It went from JSON straight to bytes, by way of Python's `int` and `bytes.fromhex`, which take many spellings. Nodes' answers were also read by `json.loads`, which drops a repeated key.

**Fix.** [shapes.py](../blackbox/shapes.py) gives each type's one spelling, from docs/formats.md, and every proof and genesis must have it. The stories' clients keep a mark of a repeated key or a `-0` in the record.
The clients of `blackbox/stress` do not, and they check a receipt's spelling only in its `finality`.

**Test.** [misspellings.py](../blackbox/misspellings.py) respells each value of each valid vector, at the start of every run, `short` included. The old verifier accepted or broke on 4,007 of them.

**Cost.** Under a second at each start.

**Attacked.** An independent attack read the shapes and their respellings, and found nothing. It ran no new case.

**Found by** the audit of the clients, at 1f00fe2.
