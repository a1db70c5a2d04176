# B925. A migration did not look at the room on the disk of eras

**Fixed.** Found by a model's reading of the store.

**Seen.** By reading: with eras on a small disk, it would fail half-way with a plain error of a full disk.

**Cause.** It asked only the store's own disk.

**Fix.** It asks both.

**Test.** `b925_a_migration_asks_the_disk_of_eras_for_its_room`.
