# Five refused files kept the hook from all later ones

A catalogue refused ten blocks for good, and the hook was never called for 31 of the run's 42 files.

**Found by** the tester of the movers.

**Cause.** Each round began at the lowest block, and ended after five failures.

**Fix.** Every file gets a first call, releases included. Those that have failed least come next, and a round ends only when five in a row have failed again.

**Test.** `TestRefusedFilesKeepTheHookFromNoOthers`.

**Cost.** A catalogue that is down is asked once about each file in each turn.
