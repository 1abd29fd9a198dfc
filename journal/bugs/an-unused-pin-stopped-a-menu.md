# An unused pin stopped a stored menu

**Symptom.** A menu that was copied from `menu show` still pinned an algorithm that none of its lines used. When a later program dropped that algorithm, the farm refused the menu, and 1,000 parked events stayed undecided. Adding a constant to an algorithm did the same to every stored menu that used it.

**Cause.** A stored text was checked like a new one, and the ledger keeps the first text of each version for good.

**Fix.** A stored menu's unused pins and unknown constants are passed over, since the version's hash shows whether they mattered. If the hash matches only without the constants that the text does not list, the algorithms have gained those since, and they get their defaults. The fingerprint checks that the rows are unchanged, as for any other change of code.

Dropping unused constants when a menu is stored was considered and not done. A user who put the line back in a copy would silently get the defaults.

**Tests.** `internal/selection/menu/stored_test.go`.
