# With no beam, a spilled backlog filled the buffer

`run stop` said that a backlog would wait for stage two. Ten seconds later it was pushed into the buffer, and 33 to 39 of 52 blocks were decided with the default payload. With stage two held, the buffer filled to 94%, the next fill could not start, and a stop did not return.

**Found by** the tester of the operator's tools, with `stopped_backlog_forces_a_fallback.py`.

**Cause.** The wait ended once the buffer had not fallen for 10 s. That suits a fill under beam, whose live events fill the buffer anyway. The stop heard of the wait only while a free builder asked for a slice.

**Fix.** Once the beam has stopped and the readouts' memories are empty, no clock ends the wait. A spill that is over a third full raises the mark from 50% to 70%, which is short of fallbacks. A buffer over the mark lets the stop return even if no builder is free.

The alarm `block_stalled` no longer counts a backlog that waits for a later fill to end. A run lost `awaits_room` at an election because the wait had ended by then, which it no longer does.

**What was weighed.** Ending the clock as soon as the fill has ended is simpler. But events that no spill has taken hold up the stop and the next start, so on a site without spills those would have waited for stage two.

**What was wrong at first.** Three schedules of the simulation never ended. Its idle builders do not tell of the buffer, so the dispatcher waited for ever on an old figure, which the clock had hidden. A real builder does tell, but only of a change. So after 10 s with no news, one event is built, and its result brings the fill.

**Tests.** `TestAfterTheStopNoClockEndsTheWaitForRoom`, `TestALeftBacklogWaitsForRoomAfterTheNextFill` and `TestAStopReturnsWhileAFullBufferBlocksEveryBuilder`. `TestEventsInMemoryDoNotWaitForABufferThatIsNotEmptying` guards the limit.

**Cost.** The backlog has only the spills' copy for longer. A calibration job that waits for the whole run to be built would wait until `fallback_after`.
