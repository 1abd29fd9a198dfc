# A backlog on a former holder

## The problem

A place could move while its holder had events that nobody else had, and nobody fetched them afterwards. [An earlier fix](bugs/a-place-left-its-backlog.md) made the place wait, for up to 10 s. That left two losses.

With the farm down for 8 s and the holder then rebooting for 14 s, 5,784 of 14,647 events were incomplete. Of those, 3,966 were the backlog, and 1,818 were beam that the feeder's ring dropped during the wait. A feeder that restarted and dialled a former holder cost 1,480 events.

## Options

| Option | Verdict |
|---|---|
| Never move a place from a silent holder with a backlog, unless a person says so | Rejected on paper. A dead machine would cost the beam until somebody acted, which is what a spare is there to prevent |
| Wait as long as the backlog is, with no limit | Rejected on paper. It loses either the backlog or as much beam |
| Leave a running holder only when its backlog is empty | Rejected on paper. It mends only the second loss, and holds up a feeder for as long as the farm is down |
| Let builders fetch one readout's events from two machines | Rejected on paper. Every grant and every builder would pay for a rare case |
| Copy the old spill to the new holder | Rejected on paper. It needs room there, and a way to put events behind a buffer's head that outlasts a restart |
| **Let the new holder pass grants on to the old one** | Built |

No rule about when to move can save both the backlog and the beam, since they are on different machines.

## The rule

A move that no person has asked for records the old holder in the place, if that may have the only copy of some events. The orders carry the record. The new holder passes on each grant for IDs that it has marked and never received, up to two blocks after the move. The old one answers from its buffer without waiting for marks, since a restart has moved its head back to before its spill.

While the old machine does not answer, the new holder names those IDs in its status, and the dispatcher withholds them and nothing else. So no builder waits in vain, which is how [an earlier fix stalled](bugs/a-place-waited-for-a-backlog-that-waited-for-it.md). If the feeder sends everything again, no ID is lacking, and nothing waits.

The new holder stores nothing of this. It finds the IDs from its own buffer, so its restart and a new leader of control change nothing.

## On real processes

Each case ran on three readouts. Unless it says otherwise, the feeders used TCP, at 500 events a second.

| Case | Not whole, before | After |
|---|---|---|
| The holder reboots for 14 s | 5,784 | 0 |
| The same, while control and the spare restart, and the old machine freezes and restarts again | not run | 0 with a feeder's ring of 10 s. With one of 3.6 s, 144 from the holder's memory, which that ring had dropped before the move |
| The same, with a spare that has no cables | not run | 0 |
| The same, with rings and a second cable, at 500 and at 5,000 events a second | not run | The 2.9 s of the holder's memory and of the takeover. All that was spilled was whole |
| The holder returns 30 s after a stop | not run | 0 |
| A feeder restarts and dials the former holder | 1,480 | 0 from before that restart |
| The holder never returns, and the next start, `node move` or `write_off_after` ends the wait | not run | The 2,900 or so that only it had. The start took 4 s |

**A wrong pass.** The first runs of the fix passed without using it. The move was now so early that the feeder's ring still had every event. The alarm's absence gave that away, and the script now has larger events.

## What the tester found

The table above is of `616b01b1`, which also moved the place at once. The tester of this change found two losses in that, both with rings and a cabled spare.

| Case | Not whole: before the change; with it | Cause | Fix |
|---|---|---|---|
| The holder's process restarts in 4 s | 0; 1,952 of 9,500 | Only the holder can read its ring, and a machine without the place takes no marks | The wait of up to 10 s is back, and the relay follows it |
| The spare's feeder guesses the boundaries that it missed, as the libraries do | 0; 4,372 | The new holder looked for lacking IDs only from its own first boundary on | It looks from ID 0 on |

Both cases then lost nothing, in one run each. With a guessing feeder, a reboot of 14 s lost 3,097 events where it had lost 3,877, and one in which a TCP feeder restarted too lost 1,748 where it had lost 5,438. Those numbers fit the wait and the holder's memory, but the IDs were not checked.

So a holder that reboots again costs the beam of that wait, unless the feeder can send it again, but no longer its backlog. If a fill's IDs begin above 0, `backlog_elsewhere` may stay raised for IDs that never were, for as long as the former holder is away in that fill. `TestAHolderWithABacklogKeepsItsPlaceThroughARestart` and `TestAHolderWhoseFeederGuessedTheFillsStartLacksWhatCameBefore` show the two bugs.

## What it costs

- If the holder is dead for good, the backlog's blocks stay open for up to `write_off_after`, where they closed as damaged at once. The backlog takes room in the other spills meanwhile. A stop returns only after 30 s.
- A new leader that has not heard the holder goes by the other readouts' backlogs. It may wait for a machine that had spilled nothing.
- A relayed grant holds up the same builder's later grants to that readout for one more round trip. If the old machine freezes, that is once a quarter of `readout_buffer`, or 2 s in the middle of a piece.
- The ledger, the orders and a readout's status each have a new field, from site version 4 on.

## What is left

The backlog of a fill that has ended [came later](bugs/a-spare-lost-an-ended-fills-backlog.md). A place remembers one former holder, so a second one with a backlog displaces the first. A holder that is only cut off [is now asked too](bugs/a-cut-off-holders-spill-was-not-fetched.md), and [for as long as it kept the feeder](bugs/a-cut-off-holder-that-kept-its-feeder-lost-its-spill.md).
