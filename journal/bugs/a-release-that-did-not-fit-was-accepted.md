# A release that did not fit in memory was accepted (Q26)

**Found by** [the reader of the limits](../checks/limits-and-excuses.md).

**How it showed.** A farm node holds releases in up to half of its memory, so that a faulty disk cannot change them unnoticed. It ran a larger one all the same, with a warning in its log. On real processes, `52283076` started a run with 802 MiB on a node that had room for 768.

**Cause.** Only the node knew its room, and it cannot refuse safely, since the release that finds no room may be the beam's. Also, a file that found no room was left out for good, even when the release before it had been put away.

**Fix.** A farm node's heartbeat gives its room. Control refuses a start, switch or move that brings a new release, unless enough working nodes could hold it beside the releases of the open and coming blocks and of their moves. A release that is too large by itself is refused before the farm fetches it. Three rules keep the beam going:

- A release that is in force or in a backlog is never refused.
- Between fills, a switch or start does not count the release that it replaces. The node now takes up the files that it had left out, and verifies them, once another release has been put away.
- If a node is overfull already, as after an upgrade, a new release need only fit alone.

**What failed.**

- At first one node without room was enough for a refusal. Its tester showed that one small node, even a drained one, then stopped a start, although the manual promises that a menu needs only enough nodes. The refusal now takes the same share as a menu's set-up (`TestASmallFarmNodeStopsNoReleaseThatEnoughOthersCanHold`).
- A forced move was at first excused from counting the others, as a way out for a backlog whose release is broken. But the command gives `force` after every trial of its own, so that excused all moves. A new key would be refused by a leader of the last release, so no move is excused.
- The node at first tried again when the missing bytes would fit. A second engine of the same release then counted the first one's mapping against itself, and never watched the files. It now tries again whenever any file has been unmapped.

**Tests.** `TestANewReleaseIsRefusedIfAFarmNodeCannotHoldIt` and `TestAReleaseIsHeldOnceTheOneBeforeItHasMadeRoom`.

On real processes, with that room of 768 MiB, the upgraded site started a fill with the 802 MiB in force, and then one with 402 MiB. The large release was refused from then on. A second of 402 MiB was refused under beam and beside a held backlog, and accepted after the drain. The menu in force started beside that backlog, and all five runs passed their audits. In another trial the second release was held whole about 40 s after its start, and its 12,751 decisions were right.

**Cost.** A heartbeat has one more number. Two releases that fit only alone can replace each other only between fills, and a backlog cannot move from one to the other without more memory. That refusal comes only once the farm has fetched the new one.

**What is left.** The node's expected failure stays. A node still runs a release that was in use before the upgrade, or that was accepted for the other nodes, or before this node joined or said its room. A replaced release keeps its room until 30 s after the next has judged, and two commands at the same moment do not count each other.
