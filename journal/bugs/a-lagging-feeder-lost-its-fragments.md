# A feeder that lagged behind its readout's others lost its fragments

A pause of 10 s in one of two feeders made all events of that time incomplete, although the feeder sent them afterwards.

**Found by** a review of the limits, which had listed it as one.

**Cause.** Only merged events could leave the memory, so the readout stopped waiting once the prompt feeder had half of it.

**Fix.** The waiting packets are [set aside on the spill's disk](../setting-packets-aside.md), which also has the cost.

**Tests.** `laglimit_test.go` in `internal/readout/feed`. `TestALaggingFeederIsWaitedForUntilAnUnmaskBegins` required the readout to go on without the lagging feeder after the unmask. Unless the readout is hurried, it now requires those events to have that feeder's board too.

**Open again.** That fix [was undone](../setting-packets-aside.md#why-it-was-undone). Its tests went with it, and `TestALaggingFeederIsWaitedForWhileTheSpillHasRoom` is an expected failure once more.
