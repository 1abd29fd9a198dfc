# `ok-to-stop` took an unheard node for dead

A store was cut off from control alone, and the beam depended on it. `ok-to-stop` agreed at once, and every event was then dead time. The only working farm node was treated alike.

**Found by** the tester of the operator's tools.

**Cause.** A node that did not answer counted as down, and so as always free to stop.

**Fix.** If the other nodes could not take the beam at all, control refuses an unheard store that the farm writes to. It also refuses an unheard farm node, unless the dispatcher says that it does without that node.

**Test.** `TestANodeThatOnlyControlMissesMayNotStopIfTheBeamNeedsIt`.

**Cost.** A last store that has just died is refused for some seconds. The tester of this fix found that a wholly dead farm is refused for as long as events wait and no dispatcher reports. Control cannot tell it from a farm that is cut off, so the operator needs `drain --force`.

**Since then,** [one view of the nodes](../one-view-of-the-nodes.md) has closed that gap.
