# B161. A validator that was moved back by the guide lost the record that it had imported

**How it showed.** It was moved to a machine where it never signed, and then back. The import said that it had worked, the node started with no record, and a chain that needed it stood. 3 runs of 3.

**Cause.** The guide ran `init` and `import` as root, which does not see the mirror of the node's user. That still said that these very marks had been exported.

**Fix.** The guide runs both as the node's user, as it does every other command. The mirror's rule stays: it is what keeps an earlier home with those marks from signing after a move.

**Test.** `the_guides_touch_the_nodes_home_only_as_the_nodes_user`, in the CLI's `founding`, reads the guides. It failed before. Real users need root, so CI does not follow the steps.

**Cost.** None.

**Attacked.** An independent tester's five sequences of moves, moves back and moves called off all went on.

**Found by** an independent tester of the operator's tools.
