# A readout's hung disk cost beam in two ways

**Found by** the tester of the clients' record, on a disk whose reads hang too.

| How it showed | Cause | Fix |
|---|---|---|
| The disk hung between fills. The next fill started, and all its events were `incomplete` | Opening a fill's buffer read the journal, even for a fill that could have none | A readout lists its fills' folders as it starts, and reads the disk only for those |
| The disk hung with events in the spill. About half of the live beam was dead time | A builder's grants are answered in order, and a read of the spill had no time limit | After an eighth of `readout_buffer` the grant is answered with "not yet". So are all grants for spilled events, until that read returns |

**Tests.** `TestANewFillIsTakenWithoutReadingTheDisk` and `TestAReadOfTheSpillIsPutOffIfTheDiskHangsAndNotIfItIsSlow`.

**Cost.** Each read of a spilled batch has a goroutine. A read that comes too late is made again. A fixed limit would never let a slow disk's spill drain, so a read always gets twice as long as the last one took.

## A spill with a slow spot was then never read

**Found by** that fix's tester, by reading. A quick read reset the patience, so the slow one after it timed out at every try, and its result was thrown away. On a disk whose reads were all slow, the patience grew without a bound, and live events waited again.

**Fix.** The result of a read that returns late is kept for the next try, and the patience at most doubles.

**Test.** `TestASpillWithSlowSpotsIsReadAndHoldsUpNoGrant`, which failed before.

**Cost.** Each such batch stays in memory for a minute after it was last asked for.
