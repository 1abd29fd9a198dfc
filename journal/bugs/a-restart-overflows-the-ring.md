# A readout's restart while the farm was away overflowed its ring

**Found by** the tester of the feeders. A restart of 1.85 s cost 60 to 338 events of a ring that lasts 4 s (`restart_overflows_the_ring.py`).

**Cause.** Events were spilled at 55% of the buffer's time, which leaves under half of such a ring. A restarted readout also waited half of the buffer's time for a dead feeder that was masked.

**Fix.** While nothing is released, a board's ring is spilled once it has less than 58% of the buffer's time left, but not before events are 42% old. A masked feeder is waited for only until another's ring is half full.

**Tests.** `TestWhileNothingIsReleasedARingKeepsRoomForARestart` and `TestAMaskedFeederIsNotWaitedForWhenThatLosesEvents`.

**Cost.** With a tight ring, a standstill of the farm is spilled after 0.84 s, where it was 1.1 s.

**What that left.** While a slow site goes on releasing, events are spilled at 55%, so a ring that lasts just `readout_buffer` then has room for a restart of about 42%.

**What did not work.** Spilling at 43% always. The dispatcher plans by that age, and it then delivered less of what a short readout could give, and failed its own rules. Spilling early without telling it would write every event to disk just before it is fetched.
Making the default ring 15% longer was rejected at first, since `up` would then refuse some sites that had fitted their machines.

No rule of spilling can mend a ring of that length. A healthy run may keep events for half of the buffer's time with nothing spilled, a restart takes the other half, and the first write after it needs room too. Only a longer ring has all three.

**Second fix.** The default ring now lasts 1.15 times `readout_buffer`: 55% until the spill, 50% for the restart and 10% for the write. A refusal at start-up is better than a promise that fails under beam. `TestWhileASiteIsSlowARingKeepsRoomForARestart` fails with the old length.
