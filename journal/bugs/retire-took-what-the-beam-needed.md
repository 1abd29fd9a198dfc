# `node retire` took what the beam needed

With one of three racks drained, `node retire` agreed to a second. The drained store was then rebooted, and every event was dead time. The command also took the last farm node that worked.

**Found by** the tester of the operator's tools.

**Cause.** The guard counted a drained store as working, and had no case for the farm.

**Fix.** A store is not retired if writes on two racks would then need a drained one. During a fill, the only farm node that runs and is not drained can be neither retired nor recorded as absent.

**What was rejected.** Making all the checks of `ok-to-stop` would refuse to retire a node that spoils events whenever the farm is busy.

**Tests.** `TestAStoreIsNotRetiredIfTheBeamWouldNeedADrainedRack` and `TestTheLastFarmNodeThatWorksIsNotRetired`. The tester's script passes in both forms.

**Cost.** To take a sick last farm node from the beam, the operator stops its process.

**A gap in that fix,** which its tester found: a rack that the farm cannot reach still counted. The command now makes the same check of reach as `ok-to-stop` (`TestAStoreIsNotRetiredIfTheFarmWouldReachOnlyOneRack`). A node that died in the last 5 s still counts. That costs no more than its death a moment after the command would, and `node present` undoes the retirement.
