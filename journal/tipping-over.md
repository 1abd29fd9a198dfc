# Why a site of 480 readouts tipped over

## The problem

At 60,000 events/s, `bench/rate/fan-in.yaml` needed about 22 of a machine's 32 cores. Yet some fills gave out an eighth of their events again, shed, and had dead time.

## The cause

A readout whose events were late did more work than one whose events were on time. Once the oldest event was 0.4 s old, each readout read the processors' load twice a second, with a library that parses `/proc/stat` by `Sscanf`. From 0.8 s on, each also measured its disk 20 times a second, even if it had no spill. In a profile of 480 late readouts on eight cores, those two took 13% and 6% of the readouts' time. So a short stall made the machine shorter still.
