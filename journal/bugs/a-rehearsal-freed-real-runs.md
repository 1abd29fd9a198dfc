# A rehearsal freed the site's real runs into its scratch folder

A scenario with `transfer: {free: true}` was played on a site that had a real run. The movers freed that run into the scenario's folder, and none of its 103 saved events was left once the folder was removed.

**Found by** the tester of the movers.

**Cause.** A fill refused a site only while a real run was under beam or held. But a scenario's policies and steps act on the whole site: `wipe`, `corrupt_disk` and the write-off of halted stores would have hit the real run too.

**Fix.** A fill is refused on any site that has a run which no fill began, local or not. A fill's run is known by the start of its token, which the ledger already stored. The movers start only once the fill has its run, and a refused fill puts back the site file that it had replaced.

**Tests.** `TestAFillIsRefusedOnASiteWithARealRun` and `TestAFillLeavesAloneARunThatNoFillBegan`. The first replaces `TestAFillGivesNoCommandToASiteThatIsTakingBeam`, and the second now demands a refusal in three more cases.

**Cost.** A harmless scenario is refused on such a site too, and needs `--dir`. Runs in the API have the field `rehearsal`. The other nodes still run under the scenario's settings until control answers, which takes about a second.

**What was dropped.** Setting the policy's `from_run` would have left the steps free to destroy disks. A mark in the folder could not tell an `up` that only reads from one that takes a run.
