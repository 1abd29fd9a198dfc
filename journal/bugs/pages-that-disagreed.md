# The manual's pages disagreed in twelve places

One page made a promise, and another gave an exception to it (U7).

**Found by** the reader who listed the manual's promises.

**Cause.** Each exception had been written only on the page of the part that it concerned.

**Fix.** Most were slips of wording, and `ae46d101` mended those. Where a promise is broken by a bug, as with clocks and with fetching last, the promise stands and the bug has its own row. In four places the weaker statement was kept. The first two stronger statements cannot hold, and the last two are choices, as [a review](../review-of-later-fixes.md) pointed out.

| The stronger statement | Why it was not kept |
|---|---|
| A complete block never changes. | If both racks with its events are destroyed, the block can either say so or be untrue. It turns `damaged`, and no decision in it turns into another. |
| Any result on two racks fills dead time at once. | A decision is final. If a verdict that lacks boards counted while lost stores may have the whole result, their return would either change a decision or leave a saved event rejected. Only a person knows that those disks will never return, and `block close` says so. |
| A menu is refused if any node cannot run it. | One farm node with a full or hung disk could then keep a whole site from starting a run, and a party that cannot act must hold nobody else back. What the refusal protects still holds: such a node gets none of that menu's events. |
| A stop waits for every absent feeder. | A run with no beam has no feeders, and its stop must end. A readout that no feeder has joined cannot tell that case from a feeder that is away. Control could, if other readouts have taken beam, but uses that only for a readout that has restarted or stood by. |

**Test.** No test compares prose. **Cost.** None.
