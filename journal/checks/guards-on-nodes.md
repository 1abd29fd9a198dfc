# A check of the guards on nodes

Someone who had not written [the view of nodes](../one-view-of-the-nodes.md) used it from the manual, for about 23 minutes on real processes. The known faults' scripts ran for another 28.

## What held

- `node retire`, `node absent` and `node drain` refused the last farm node or the last two racks just after a kill, 7 s after a cut, and while the farm was cut off from control. No event was lost. With the same steps, `e605018` lost 4,961.
- Retiring and draining worked straight after a menu switch and after the leader's death. A dead farm was drained without `--force` after 6 s.
- Fills started within a second of a restart of one, two or all stores.
- Spares with the site's file took their places under beam and between fills, with no loss. Those with other boards did not.
- A `dir` that a user without root had copied to a disk was refused, and both of the manual's remedies worked.
- A site that `e605018` had made worked with old and new nodes mixed, and after going back.

## Finds

| Find | State |
|---|---|
| One rack was cut off from the farm. While a readout restarted, `ok-to-stop` and `node retire` gave up a second rack, because they heeded only farm nodes that were ready | Fixed; a case of `TestTheLastNodesThatWorkAreNotRetired` |
| On a sound site, `node resume farm-1` followed at once by `node absent farm-0` was refused, which `e605018` accepts | Fixed; `TestARetirementWaitsForANodeThatHasJustBeenPutBack`. A refusal with no known cause now takes 15 s |
| `node move` gave a place to a spare with other boards | Fixed; `TestASpareWithOtherCablingGetsNoPlaceBetweenFills` |
| With 36 stores, a fill started 10 s after the farm had been cut off from all of them. Under beam the guards held | [Fixed since](../bugs/a-cut-went-unseen-on-a-large-site.md) |
| No farm node is ready while a readout is down or the buffer is full. So none can be retired then, and drained ones are recalled in vain | A node now says if it waits only for those, and another may then be retired. Drains are as before |

Spares and `checkWriteOff` still use only part of the view, and there are still three tables of heartbeats. No fault was traced to either.

## The tests that the change had altered

| Test | Verdict |
|---|---|
| `TestASpareWithNoCablesGivesThePlaceBackUnderBeam` | As strict. Its assertions are the same, and its spare still takes the place and gives it back. The old file really gave the spare other boards. The manual asks for the same file, and such a spare is not refused |
| `lastnodes_test.go` | Stricter. Each old case is still there, with both the refusal and the node that may go |
| Control's tests of a start | As strict. More nodes send heartbeats, and the assertions are the same |
| The expected failure of L4 | Only its message has changed |
| The expected failure of H9 | It has become a test of both outcomes |

## Scripts

All 41 cases of G4, J2, L4, L7, T4, T6, H5, S8, A1, N12, N23, N25, N27, N53 and N56 passed, and those of G4 and J2 three times of three. L4 and H5 ran only before the fixes above. H9 has no script.
