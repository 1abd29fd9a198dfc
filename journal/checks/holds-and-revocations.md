# Holds, rolls and revocations

A second reader checked `a4bfed33` and `09fdbffd`, and ran eight sites of real processes for about ten minutes in all.

## The limits

| Claim | Verdict |
|---|---|
| [`--lose-data` gives up](../a-recovery-holds.md#what---lose-data-gives-up) a run's number | It stands. No event is lost or miscounted. |
| It also gives up a freed block | Refuted. There is no proof, and decided events count as dead time. It is a known issue again (L9). |
| [A backup can look current](../a-recovery-holds.md#a-backup-that-looks-current) | It stands. The promises said that nothing which runs can differ, but readouts sometimes have later orders. |
| [A segment without its roll](../bugs/a-spoiled-page-lost-intact-segments.md#a-roll-for-each-page) | It stands. The promises now say that rolls take time to write. |
| [Revocations on old disks](../bugs/revocations-lost-with-the-ledger.md#commands-wait-for-a-proved-list) | It stands. The promises now except a backup that looks current. |
| What is left of L14 | It loses nothing and makes no answer wrong, since a plain `recover` waits for the silent stores. It has moved to the longer list of known issues. |

## Finds

**Returned decisions were made again without `--decide-again`, on the path that the manual gives.** After a recovery on empty disks, the real disks return, and the operator gives `recover --lose-data`. That goes on from the first recovery's commits, so every returned mirror looked like the ledger's own past, and was passed over. Such a mirror is now judged by the results that it has. `TestDecisionsThatReturnInPlaceOfEmptyDisksNeedConsentToo` failed before the fix. On real processes the command is now refused, whether the disks return before or after the hold ends. With the flag, all 88 saved events came back, and the audit passed.

**A new leader read every roll at once**, to check the database's sum. This was measured on one control node, with 3,795 records of a roll's size, which is three days of backlog:

| | Before | Now |
|---|---|---|
| The database | 335 MB | 325 MB |
| Heap that the load takes | 330 MB | 50 MB |
| Time of the load, in three tries | 0.33 to 0.58 s | 0.36 to 0.41 s |

etcd's quota is off. The leader also maps those 330 MB. Added to [the measured figures](../../docs/backlog.md#measured-figures), a takeover needs about 3.6 s and 1.1 GB. With all nodes and a beam it needs 4.9 s, which leaves little of the 5 s. Those sums are arithmetic, since `BenchmarkDeepBacklog` was not run.

**Stores of `e605018` cannot vouch for the list.** If the leader dies together with two racks during an upgrade, `run stop` is refused where `e605018` obeyed it. `--as-node` needs the new program, and the changelog now says so.

**One wiped rack and new stores in another, in the same restart of control, cause a hold.** A backup from before those stores joined would look the same, so this was left. New stores in two racks alone hold nothing.

**`TestDisksOfAnEarlierFoundingCanBePutBackOneAtATime` failed once in 14 runs**, on a crowded machine. A member found the test's copy of its folder damaged as it started, before any load. The test [has since been corrected](../bugs/a-tests-copy-of-a-running-member.md).

## What held

- Commands worked, and nothing was held, on a fresh site, after an election with one rack down or wiped, and after a power cut with one rack left off.
- The same was true through a rolling upgrade from `e605018`, with control going back and forth.
- `run stop` ended the fill after an election with two racks down, and did so at the same block as under `e605018`. After a restart of the last rack too, it was refused with the reason, and `--as-node` worked.
- A leader from a backup that found empty disks in two racks held the open blocks.
- A revoked operator of an old backup could read `status`, but no event. That user's `run stop` and `stage2 hold` did not succeed, `recover --lose-data` was refused, and a plain `recover` waited.
- Seven of the checker's drills passed before these fixes: `ledger` in both forms, `majority`, `power-cut`, `recovery`, `stale-all-clear` and `wipe`. `TestARunningSiteIsUpgraded` passed after them, and the three planted bugs of holds were caught.

Fetching a roll was not tried on real processes. Only the ledger's rig covers it.

## The changed tests

| Change | Verdict |
|---|---|
| The check for needless holds excuses a store that was written off unheard | Accepted. That store may have had later commits. The planted bug that holds after every recovery is still caught. |
| `keeps-uncommitted` | Accepted. It covers one script, and only the check for garbage. |
| `TestTheRecordKeepsTheMasksOfDestroyedVerdicts` ends a hold | Accepted. It wipes two racks, and asserts what it did. |
| Two old-format fixtures give their disks the ledger's ID | Accepted. They stand for disks that have data. |
| Five expected failures were removed | Three are accepted. Those of the freed block and of a revoked user's `status` are back. |
| The rig passes rolls to the ledger | Accepted. It does what the leader does, though without the delay of up to a second. |
