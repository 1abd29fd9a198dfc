# One node's panics sent sound events to debug

A panic counted at once, so a machine on which an algorithm could not work kept every event of its stage-two tasks out of their streams.

**Found by** the tester of decisions, by reading, beside the sick node whose crashes [switched a line off](a-sound-line-switched-off.md).

**Fix.** An event on which an algorithm panics is set aside in its result as a suspect, like one that kills its process, and goes to `debug` only once it has panicked on two nodes. Its verdict meanwhile names the failed lines, which tells the suspects' task that it needs no process of its own. Those further trials count in no alarm.

**Tests.** `TestAPanicAmongSoundEventsNeedsASecondNodesWord` and `TestASoundNodeDecidesAnEventOnWhichAnotherPanicked`. In `sick_node_panics_now_and_then.py`, 77 of 600 Z went to `debug`, and now none does.

**Cost.** Such an event is judged three times and written twice, and its block closes a second or two later. If the only other farm node has just died, that is up to 30 s.

**What did not work.** The first fix gave a whole task back if an algorithm had judged none of its events. That missed a machine that fails now and then. It also needed a note of which algorithms had returned, in which those of a wide menu [shared bits](a-panic-under-stage-twos-constants.md).

Weighed and not built:

- *Giving the whole task back for every panic.* One bad event in a thousand would double all of stage two.
- *Taking the fingerprints again after a panic, and refusing the menu.* A fault that all nodes share would then stop the farm, where now it costs one line.
