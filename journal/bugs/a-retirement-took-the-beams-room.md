# A retirement took the room that the beam needed

**Found by** the tester of the operator's tools.

**How it showed.** Stage two was held, and two stores had been added to make room. `ok-to-stop` refused one of them, but `node retire` took it. Parking stopped within 25 s, and about 2,000 low-priority events were dropped.

**Cause.** A retirement asked only whether any farm node, and stores in two racks, would be left. `ok-to-stop` also asks about the buffer's fill and the load.

**Fix.** Both ask the same two functions, for stores and for farm nodes. The estimate of a load jumps at times, so the command repeats a call that was refused for it.

**Test.** `TestANodeWhoseRoomOrPowerTheBeamNeedsIsNotRetired`. It cannot be built against the old code, so it was the tester's script that showed the failure.

**Cost.** During a fill, a store that works cannot be retired while the others' buffer is past the prescales' mark.

**Still open.** The fix's tester retired two of four farm nodes in a row at a load of 61%. `checkLoad` divided the load of four nodes by the share 2/3, since an estimate does not say how many nodes it was measured with.
