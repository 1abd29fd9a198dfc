# A fill without `--dir` sent its made-up run to the site's destinations

A fill from a site file, or from a copy of one, used that file's destinations and hook. Three related paths also mixed made-up runs with real ones:

- A later `up` with a policy copied the runs that fills had left on the site.
- A local `up` kept the policy of a past fill's scenario, and so would free real runs into its scratch folder.
- A `--dir` was marked as a rehearsal's only if the site file had a policy or outside disks at that time.

**Found by** the testers of the first fix for rehearsals. The first of the three paths was found in reading the code for this fix.

**Cause.** Nothing said whose a policy was, so each applied to every run.

**Fix.** A policy is a fill's or the site's, and the ledger applies it only to runs of the same kind. A fill drops the site file's policy, and refuses a local folder whose file states one. `up` drops a fill's policy. Every new `--dir` of a fill is marked.

**Tests.** `TestMadeUpRunsAndRealOnesShareNoPolicy`, `TestAFillFromACopyOfTheSiteFileKeepsAwayFromItsDestinations`, `TestUpKeepsItsOwnTransferPolicyAndNotThatOfAPastFill`, `TestARehearsalsFolderStaysApartFromAPolicyThatComesLater` and, on real processes, `TestAFillFromASiteFileLeavesItsDestinationAndItsRealRunsAlone`.

**Cost.** To rehearse transfers, the policy must be in the scenario that the fill is given.

**What was dropped.** A key in the nodes' site file would have kept the previous version from starting there, so the mark is a comment. A file beside it could not have been replaced in the same step.

**A bug of the fix.** With the policy gone, a machine that had only a mover had no node left, and waited for ever. The tester of the fix showed that twice. The first answer told such a machine to stay out, which broke scripts that run a fill on every machine. The real cause was that the lead counted the machines without the movers, took itself for alone, and announced nothing. It now counts those of the site's own file, and the machine exits with the fill's result again. `TestAMachineWithOnlyMoversEndsWithTheFillsResult` checks that.

## What earlier versions have left

A site file of an earlier version's fill has no mark. But a finished fill keeps its scenario beside that file, so `up` now drops a policy that a kept scenario has too, unless the site file has been written since. `TestUpDropsThePolicyThatAnEarlierVersionsFillHasLeft` failed before. A fill that was interrupted kept no scenario, and its folder is the same as one that `up` made from that scenario.

The runs cannot be told apart. An earlier fill started its run with the same call and the same kind of token as any operator, and its kept scenario is only on the machine that led it. Guessing from the run's settings would leave some real runs uncopied, which is worse. So the site asks. If the policy has no `from_run`, and covers an unmarked synthetic run from before the site reached version 2, then that run is not copied, the movers free nothing, and `transfer_failing` says what to set. That also stops the policy of an interrupted fill, whose folder has such a run. Other runs are still copied, since that destroys nothing. `TestASyntheticRunOfSiteVersionOneWaitsForTheOperatorsWord` checks it.

Asking about every unmarked synthetic run was dropped, because it would stop each new site that is tried out with `run start`. The history's entry for site version 2 says which runs are old.
