# A menu of 1 KB never finished parsing

**Found by** the second tester of decisions, with `nested_windows_never_parse.py`: 26 windows inside one another took 4 s, and 40 had no end.

**Cause.** This round's check of chains walked the tree before any limit applied. A chain's middle term is in the tree twice, so each level doubled the time.

**Fix.** The walk gives up at 16,384 nodes, and refuses the formula. Remembering visited nodes would have left error messages, which print the tree, just as slow.

**Test.** `TestWindowsInsideOneAnotherAreRefusedAtOnce`.
