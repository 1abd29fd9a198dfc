# One node's panics sent sound events to debug

A panic counted at once, so a machine on which an algorithm could not work kept every event of its stage-two tasks out of their streams.

**Found by** the tester of decisions, by reading, beside the sick node whose crashes [switched a line off](a-sound-line-switched-off.md).

**Fix.** If an algorithm has panicked in a task, and judged none of its events, the task is given back with the first such event, as for a crash. A sound node then simply decides it, and a second node that panics there too confirms. A node also reports the events that an earlier lease named, or a sound node and a sick one could pass a task back and forth for ever.

Weighed and not built:

- *A second node for every panic.* One bad event in a thousand would double all of stage two.
- *Taking the fingerprints again after a panic, and refusing the menu.* A fault that all nodes share would then stop the farm, where now it costs one line.

**Test.** `TestAnAlgorithmThatOnlyPanicsNeedsASecondNodesWord`.

**Cost.** While a protected line panics on every event, each segment is judged twice. A machine on which an algorithm fails only now and then is named, but those events still go to `debug`.
