# Releases, old copies of a folder, and five limits

This check had about 12 minutes on real sites, on three cores.

## The limits

| Claim | Verdict |
|---|---|
| Suspects share workers at a half-full buffer | Refuted in part, and fixed. The proof needs failures that outrun the set-ups, but the code shared after any eight. |
| Faulty memory | It stands. |
| Files beyond half of the memory | It stands. The same argument leaves a narrow gap for files that are not locked, which the promises now state. |
| Changed code in a backlog of `f2fe9f4` | It stands. |
| Files that leave a deleting bucket early | It stands, since no such file is an only copy. The scripts that imitate expiry by deleting early are no evidence for it. |

## Finds

- **A copy of a Go worker gave a wrong answer** for code that spins with a timeout for another goroutine: 4 of 4 sound events went to `debug`. Such programs now get fresh workers.
- **The wait for a copy's hello had no limit.** This was found by reading, and 12,000 trials did not show it. It now has one, whose test was not run without the fix.
- **Copies stay**, because `TestBrokenLineCostsOnlyItself` did not drain without them under the race detector. With the fixes it passed there in 80 s. A copy can still hang until its watchdog ends it, and its event then goes to a fresh worker.

## What held

- Copies that sleep or run the collector gave right answers in storms of 300 events.
- A release of 50,000 files decided 4,500 events rightly.
- A site of `e605018` was upgraded rolling, back and forward again, then stopped, and then with control's disks lost and `recover`. None had dead time or failed its audit.
- Folders that `e605018` had last served took no file while control was down. The site lost nothing once control returned. No disk was mounted over them in that trial.
- Ten fault scripts, on old copies, transfers and readers, passed once each.

## Not shown

- A release of 1 GiB that could not be locked did not finish its trial. On crowded cores it was not set up within 60 s, for which no cause was proved then ([the cause](../bugs/a-large-release-seemed-never-to-be-set-up.md)). On free cores it was in memory after about 32 s, and each farm node then took 11 to 20% of a core until the trial was cut off.
- Releases that call C from Go or have an old header were tried only as far as the package tests go. Leaked processes were not looked for, and the simulation did not finish in the time left.

## Changed tests

- Deleting the strain test removed a needed rule, so both are back. The test of shared workers now needs slow set-ups to show sharing, and has a third case that forbids it.
- The test of a storm of Go panics is stricter than the expected failure that it replaced. So is the test of a folder that an earlier program served.
- The timer's test passes, but its changes, and those of the locking, container and probe tests, were not reviewed.
- By reading, a failing `transfer` breaks no drill, since the drills destroy no results. One unlisted script, `destroyed_blocks_stop_a_transfer.py`, demands the old exit code.
