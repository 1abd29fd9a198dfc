# A packet that was half read cost other lanes their backlog

**Found by** the tester of the fixes to the feeders, in a random trial in one process: 2 of 1,200 backlogs on several lanes lost up to 4 events around a break. A trial whose connections stall in the middle of a packet before they break lost up to 452 events, in more than one of twenty tries at the least memory.

**Cause.** A packet is read straight into the readout's memory. Until it is whole it can be neither moved nor spilled, so it pins the tail. Another connection that came round to it saw no hope of room, and dropped its packets beside an empty spill.

**Fix.** A connection waits for room while any packet is still arriving. That takes at most half of `readout_buffer`, after which the slow connection is refused.

**Test.** `TestAPacketThatIsSlowToArriveCostsNoOtherLanesPackets`. The trial, with 2 to 4 lanes, random deals and marks, and 17 MiB of memory, now loses nothing in 300 tries.

**Cost.** None found.

**A wrong guess.** The first tester blamed a lane's own old packet. That trial was not kept, so its two cases were not run again.
