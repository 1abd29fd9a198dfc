# Ranking incomplete verdicts, and keeping a better loser

## The problem

All verdicts that lacked boards had one grade, so the order of offers decided among them. With a dead board and five power cuts, a tester found 23 to 41 events a run that ended with more boards missing than when they were freed.
Two or three of those had been selected by a protected line, and were not in quarantine.

A whole result that [old disks had hidden](bugs/old-disks-in-two-racks.md) was kept, but only as a file in the buffer. No command could read it, repair did not know of it, and its block did not mention it.

## Ranks

A verdict's rank is now its grade, and then the number of boards that it did without. Masked boards count too. Otherwise an attempt that lacked one dead board would tie with one that lacked the same board and a whole readout under a mask that reached back.

## Finding a better loser

A decision that has been shown cannot change, so a better result can still come too late. The ledger has to tell it from the many losers that are plain repeats.

| Option | Outcome |
|---|---|
| Record the IDs and ranks of all lesser winners | Not built. A board that garbles 1% of its fragments at 30 MHz makes 300,000 ranges a second |
| Remember them in the leader's memory | Not built. After a change of leader, every loser in such a block would have to be kept, and its block flagged for nothing |
| Record only the blocks, and have a farm node compare the loser with the block's archive | Built first. It deadlocks |
| The same, but compare with the winners' results as soon as they are judged | Chosen |

I had thought of the deadlock, and guessed that it needed an absurdly small buffer. The simulation found it once in its first 600 schedules.
Losers that waited for an archive filled the buffer, and their block could not close until its other events found room there. `TestALoserLeavesTheBufferBeforeItsBlockCloses` guards the fix.

A comparison reads only verdicts. It has no record in the ledger, because a loser with one copy would then raise alarms and be repaired, and a rack's return brings thousands of stale ones.
What the comparison finds goes through stage two as usual. The kept result is therefore small, lies outside the buffer, and has the outcome that the menu would have given.

## What it costs, and what is left

- In a block with any incomplete event, each loser costs one comparison, and stays in the buffer until its winners are judged. I did not measure this at production's size.
- A loser is not kept against a whole winner, even if it selects the event, since it did so only for lack of boards. Nor is it kept against a winner with the same boards, from which it can differ only by its prescales or menu.
- If one segment has two attempts at an event, only the better one is compared.
- Segments that an earlier version kept stay on the stores as they are.

In five runs with old disks in two racks, 705 events ended as `incomplete`. All 705 had kept results, and `events --kept` listed all 61 of them that the protected line selects.
