# Moving a backlog

**Problem.** A parked event was tied to the menu of its slice, so a constant measured while it waited, or a mended stage-two algorithm, could not reach it.

**Choice.** The run's record maps menus to menus. A lease carries the map, and the task relabels only undecided verdicts. The record is mirrored like any other, so recovery needs nothing new, and the reply waits until it is on two racks. The move ends the run's leases, so each commit is wholly before or after it.

Weighed and not built:

- *Relabel whole sheets.* Blocks would keep one version, but stage one's rejections can already have been looked up, and a decision never changes. The price is two settings in a block, with interleaved IDs.
- *Rewrite the buffer's segments.* That copies the whole backlog to change a label.
- *Mark each segment.* Segments that turn up later would be missed, and a fill has millions.

Two cases were easy to miss: a suspect waits under the menu that it was last moved to, so a second move must carry that menu too; and a task that every node had refused under the old menu must be offered again.
