# A new dispatcher let a feed drop what its predecessor needed

A feed may drop a masked feeder's packets only past the events that may have been given out without the mask. The readout noted that point when it first saw a dispatcher with the mask: the dispatcher's clock, or the end of the block that it asked about, if that was sooner.

**Found by** seed 7126 of the simulation. A mask came late, together with a new dispatcher, at a readout that lagged by 0.8 s. A builder still had a slice of the old dispatcher, without the mask, and its event became incomplete.

**Cause.** A dispatcher that has just begun asks from block 0, which says nothing of how far its predecessors went. The fault is older than the commit that exposed it by shifting the schedule.

**Fix.** The point is the dispatcher's clock. If that is behind the readout's own marks, it is the end of the later of the two blocks. `TestANewDispatcherDoesNotHastenTheDrops` failed before.

**Cost.** A readout that lags keeps a masked feeder's packets until it has reached the time at which it heard of the mask.

## A restarted readout postponed a mask past the drops

**Found by** seed 12292. The buffer was full, so the dispatcher gave out nothing for some seconds, and fixed no mask. A readout with a failed disk then restarted with an old state file. It reported that it might have told of all its marks without the masks, and the dispatcher postponed them past packets that another feed had dropped.

**Fix** (`host/hadmask.go`). The dispatcher remembers by when each readout had each change of mask, and takes no report of that readout to go further. `TestAReadoutThatHasForgottenAMaskDoesNotPostponeIt` guards that. A dispatcher that began after the restart has no such record.
