# A backlog's usual counts were not handed on

**Found by** the tester of the clients. Stage two judged fill 1 after its stop, and a gain halved before fill 2. No `histogram_changed` came, and the fault was learnt as usual.

**Cause.** The run that is taking beam and the backlogs each have their own usual counts. A backlog took over the beam's, but nothing went the other way.

**Fix.** Before its first window of a run or menu, the beam's watcher takes a backlog's usual counts of the same menu if those are more recent. Later it takes none, since the two may be at different luminosities. A new leader also keeps the backlogs' counts if the beam's watcher has stored nothing yet.

**Test.** `TestWhatABacklogHasShownToBeUsualCountsInTheNextFill`. The tester's script now has its alarm after 13 s, as its control does.

**Cost.** One copy of a histogram's usual counts at the start of a run.
