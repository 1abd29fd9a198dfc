# Swapping two columns' names changed a stored menu's meaning

A fingerprint hashed an algorithm's rows, and not what their columns are called, so every cut on them could change under one version.

**Found by** the tester of decisions, by reading.

**Fix.** The stored text lists each algorithm's columns beside its fingerprint, and a program with other ones refuses the menu. Menus that are already stored have no list, and are checked as before.

**Test.** `TestColumnsThatChangePlacesAreAChangeOfAlgorithm`.

**Cost.** To rename a column now takes a new version of the algorithm.
