# How one decision wins

## The problem

A slice that shows no progress is given out again, and the first builder may wake and finish too. Readout memory is freed
as soon as either result is on two disks, with no word from control. So several durable verdicts on one ID are normal,
they may be cut into different ranges, and one may turn up hours later on a store that was switched off. Exactly one must count.

## What real experiments do

| System | When a builder dies | Two results for one event |
|---|---|---|
| CMS | Its events are lost, and the run cannot drain | Not retried. A section closes when processed plus error events equal the input total |
| ATLAS | The supervisor sends its events to another node | A late completion is logged and ignored, but nothing there stops the old owner from also writing |
| ALICE, CBM | The time frame is lost or discarded | Cannot happen, since sources let go on request or receipt |

Only ATLAS retries, and it settles ownership at the supervisor, on the path of every event. CMS's totals let a double cancel a loss.

## Options

These were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Fence each slice's attempt at control before it is written | 40,000 commits a second in production, and an election of a second or more would stand inside a readout buffer of two |
| Let builders report their parcels | A builder that dies between its write and its report leaves released events that nobody claims |
| Keep every attempt, and have readers remove doubles | Attempts differ (one parks an event that another rejects; one has `incomplete` after a readout restarts), so a decision could change |
| **Stores offer sealed segments; the first on two racks wins whichever of its IDs are free** | Off the hot path, one record for many slices, and it needs no builder to survive |

For a waiting segment the ledger keeps the IDs that it *lost*, which are nearly always none, and a 64-bit fingerprint of
those it won. Stage two's commit must match the fingerprint, and a block closes only when its results cover its range, so
both checks are on sets. The same commit is fenced by a lease whose number starts with the leader's term.

## First is not always right

After a power cut, a readout no longer has events that it had released, and a builder asked for them again writes "dead
time". If that were offered before the real result, the first claim would destroy a released event. Such sheets are *weak*.
A weak sheet waits until all stores, bar one rack's, have offered everything they held when it was first seen. A released
result is on two racks, so at least one copy has been offered by then; the weak sheet also waits while that lone copy is copied.
The [simulation](simulation.md) later found three holes in this rule: verdicts are now graded one by one, and the last rack gets 10 s.

Three traps showed while designing this, and the first two have tests of their own:

- Two segments can each hold a weak verdict that the other's real one contests. So all that are ready are settled together, real verdicts first.
- If each weak offer restarted the stores' round, an absent readout would keep any round from finishing. A store finishes one before it is given the next.
- A request delayed across a change of leader can offer a copy that has since been deleted. A leader believes a store only once it has answered that leader's inventory number.

## Cost

`go test -run - -bench . ./internal/control/ledger`, on a shared 32-core AMD EPYC. The load is 30 MHz as
1,000 segments a second of 40 interleaved slices each. It covers the ledger and the encoding of its records, not HTTP or etcd.

| | Backlog of 100,000 segments | 2,000,000 (`-backlog`) |
|---|---|---|
| Segments a second, from offer to archive, on one goroutine | 18,000 | not measured |
| Heap for each waiting segment | 445 B | 462 B |
| Stored for each, key included | 63 B | 64 B |
| A new leader's rebuild, after reading the records | 0.20 s | 6.2 s |

With segments stored as JSON these were 15,000 a second, 106 B and 108 B, and 0.57 s and 17.9 s.
[Production scale](production-scale.md) has that change, and the cost with etcd and HTTP.
