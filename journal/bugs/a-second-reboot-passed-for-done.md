# A second reboot passed for done

The manual's loop of reboots was interrupted, and run again. The first machine was still drained, so `resume --restarted` returned before it had gone down. Two racks were then down together.

**Found by** the tester of the operator's tools.

**Cause.** A drain of nodes that were drained already kept the first drain's note of their processes, so the earlier restart counted.

**Fix.** A drain renews that note if all its nodes have restarted since. While some have not, it still only gives them more time.

**Test.** `TestADrainOfNodesThatHaveAllRestartedAwaitsAnotherRestart`.

**Cost.** An operator who prolongs a drain after every node is back must leave out `--restarted`.
