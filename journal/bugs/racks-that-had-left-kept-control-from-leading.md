# Racks that had left the site could keep control from electing a leader

**Found by** reading, in the search for copies of row Z2's mistake.

**Cause.** A majority that restarts without one member goes on only if stores in all racks but one vouch for its log. It counted the site file's racks, so two racks that had been retired or written off were silent for ever.

**Fix.** From site version 4 on, the record of each commit says how many racks are in use, and the member counts those. That record is the only one that a member reads before it leads. The new leader's own check is unchanged, and is the one that guards the data.

**Tests.** `TestRacksThatHaveLeftNeedNotVouch` replaces the expected failure, and `TestTheLastCommitSaysHowManyRacksAreInUse` holds the record. Nobody has played it on real processes.

**Cost.** Ten bytes and one pass over the stores in each commit.
