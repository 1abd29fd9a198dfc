# The ledger in packages

## The problem

[The first split](splitting-the-ledger.md) stopped at 6,805 lines in one package, because packages would have exported nearly every field. The
package then grew to 23,000 lines, and had a quarter of all the bugs in this journal. Nothing held the order of its parts. A scan of the types
found 97 lines, in 31 files, that wrote or built a segment, its record or its copies. Nobody could say which states a segment can reach without reading them all.

## A segment's transitions

Those lines became about 35 named methods in two files, `tracker/transitions.go` and `tracker/copytransitions.go`. The model is a follower's `Progress` in etcd's raft.

| Way to keep other code from writing | Verdict |
|---|---|
| A convention, as in raft | Not enough. The order of the parts was a convention too, and it eroded |
| Private fields with getters | Not built. A getter of `IDs`, `Lost` or `Copies` returns a slice or map that the caller can still change, and several of the old writes were of that kind |
| **Exported fields, and a test that reads the types** | Built. `TestOnlyTheTrackerChangesASegment` takes a second. It sees assignments, addresses, literals and the methods of sets, but not a write through a slice that was first copied to a variable |

The transitions check no preconditions. A wrong panic would stop a sound site, and `CheckInvariants` already checks the states at each simulated commit.

## The packages

| Package | Lines | Names that the split has exported |
|---|---|---|
| `ledger` | 4,516 |  |
| `upkeep` | 1,911 | 41 |
| `steering` | 2,044 | 17 |
| `filer` | 1,179 | 17 |
| `custody` | 4,061 | 106 |
| `catalog` | 2,145 | 147 |
| `gating` | 1,306 | 121 |
| `bulletin` | 1,664 | 114 |
| `roster` | 847 | 81 |
| `timeline` | 3,136 | 369 |
| `tracker` | 1,423 | 237 |
| `persist` | 405 | 59 |
| `queues` | 57 | 11 |

| Layout | Verdict |
|---|---|
| One package of all tables, below five of rules | Not built. It would have had 9,950 lines and about 930 exports, and would have owned everything |
| **The tables in layers too** | Built. It exports about a third more names, and each table has an owner |
| Also turning a method that one rule uses into a function of that rule's package | Counted, by a script. It would have saved only about 40 names, and made the calls harder to read. It is used for seven methods, three of which closed a cycle |

**The exports are not few.** The rules at the top have narrow fronts, but `tracker` and `timeline` export most of their fields, since the rules read them
by pointer. Only segments are guarded against writes. Fills, stores and tasks are still changed by several packages. The linter keeps all these names from the rest of Kestrel.

Three references pointed upwards: from an offer to its pages, from a task to its comparison, and from the history to the gates. They are now two small interfaces
and a function. `Ledger` used to embed its parts for their exported methods. It would now have gained hundreds more, so `api.go` forwards the ones that callers use.

A method must lie in its type's package, so a subject such as doubt is now spread over up to four. Its explanation stays with its rule. Only three tests could move with their code.
The others drive a whole ledger through one rig, and look inside it, so they stay in package `ledger`. About 35 names are exported only for them.

## How it was checked

A script moved and renamed the declarations, from their types and a table of owners. It was run afresh on each new state of the code, so other work went on meanwhile.
All the packages went in one commit, since each further step would have renamed the same lines again.

Before and after, 1,200 simulated schedules had the same digests and printed the same stories. The two million records that they stored had the same sum.
At first 239 stories differed, which looked like a wrong transition. An exported file names the program that wrote it, so its checksum, and the length of a
compressed manifest that quotes it, change with every build. The comparison now fixes that name.

The split adds 1,500 lines of imports, constructors and forwarding, and mends no bug by itself.
