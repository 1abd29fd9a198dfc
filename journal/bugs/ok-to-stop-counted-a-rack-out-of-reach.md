# `ok-to-stop` counted a rack that the farm could not reach

With one of three racks cut off from the farm but not from control, `ok-to-stop` and `drain` agreed to a second rack. Every event was then dead time.

**Found by** the tester of the record, in 3 runs of 3.

**Cause.** A store counted if control heard it and it was ready. Nothing asked the builders.

**Fix.** A builder already asks the stores for their room. It now tells control which of them do not answer, and asks those again with each heartbeat. A stop is refused if it would leave some farm node with stores in only one rack.

**Test.** `TestStoresMayNotStopIfAFarmNodeCouldThenReachOnlyOneRack` failed without the fix, and the tester's script passed 3 times of 3.

**Cost.** Each farm node keeps one request open to each store that does not answer it. A cut is known only once a builder has asked that store, which it does under beam.

## Control nodes that cannot meet

The same tester cut the link between control's two followers. `ok-to-stop` agreed to the leader, and no other was elected. Each member now calls the others once a second, and a stop needs a member that is left and reaches a majority. `TestAControlNodeMayNotStopIfTheOthersCannotMeet` failed without that, and the script passed 3 times of 3.
