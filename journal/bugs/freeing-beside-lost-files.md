# A mover went on freeing into a destination that had lost only copies

With `free: {after: 40s}`, a destination lost the files of a run's first freed blocks. The mover freed the other 48 blocks into it, with no alarm.

**Found by** the tester of the movers.

**Cause.** The only copies were looked for once for each run, and not for each batch. Only their sizes were compared, and of other runs only the first 64 blocks of the latest eight.

**Fix.** Each batch, of a mover or of the command, advances a patrol through the only copies of its run and another through those of all other runs. Each patrol looks for about 256 files and reads some back. A mover also looks for the run's other listed files at every destination, and reads the releases again. What it finds is a loss like any other.

**Test.** `TestEachBatchLooksForLossesAgain`.

**Cost.** Each batch makes up to about 1,000 more requests at each destination, and up to as many again at the first. Each patrol, and the releases, read on average up to 8 MiB and an eighth of the batch. A single lost file among millions is still found only when the patrol comes to it.
