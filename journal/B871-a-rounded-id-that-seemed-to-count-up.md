# B871. A rounded id was paid again if the id before it was known

**How it showed.** The SDK's queue paid `1234567890123419`, and then its rounded form `1234567890123420`. It also paid `2027.20` again as `2027.2`, if it knew `2027.1`.

**Cause.** To let ids count up ([B718](B718-a-month-rewritten.md)), it compared an id with no other of equal value once it knew the one before.

**Fix.** As in the command line, such an id is excused only from its own shortened forms. It is still refused if it may itself be the shortened form of an order with the same payee, amount and tag.

**Cost.** An exact id that has only zeros after its 15th digit is refused if an equal order's id would round to it, even the one just before. A word before each id avoids that.

**Left.** If the rounded `…420` was paid first, the original `…423` is paid too when `…422` is known. The command line has the same rule. Ids that count up from `…420` look the same, but for a gap at `…421`, and nothing looks for that gap yet.

**Test.** B871 and `known_b871`, in `sdk/test/orders.test.ts`.

**Found by** a reading of the fix of B718, by a model.
