# A fill on one machine of a live site stopped its run

It also lifted the hold on stage two, switched the menu and printed `PASSED`.

**Found by** the third tester of the operator's tools: `fill_stops_live_run.py`.

**Cause.** A fill took any open run and any hold for what an earlier fill had left.

**Fix.** A fill's run has the synthetic detector and a beam of fixed length. If the last run is of any other kind, and is open or has a held backlog, the fill refuses.
The fill's bulletin could not be the sign, since it does not outlive control's leader. Nor could a port in use, since the machine's own nodes may be down.

**Test.** `TestAFillLeavesAloneARunThatNoFillBegan`.

**Cost.** A synthetic run of fixed length that was started by hand is still taken for a fill's.
