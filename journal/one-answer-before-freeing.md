# One answer before freeing

## The problem

Testers of `e605018` found seven faults at destinations, and three of them were made by that version's own fixes.

| Fault | Cause |
|---|---|
| All 158 events that were freed into a deleted disk image were lost | The kernel's ` (deleted)` was taken for part of a name |
| A rule for files of under 8 bytes hid a purge | A file that had gone was taken to have one byte |
| An expired mark stopped all copying and freeing (found twice) | Expiry was asked about only when a mark was left |
| Copying an expired run again stopped all freeing | One of three places that note a loss asked about expiry |
| A lock on tape stopped a run for good | Only manifests were expected on tape |
| A server with no lifecycle call got no copy, and 11 marks in 30 s | An unreadable rule was an error, and not an answer |

Five have one cause. `CheckKeeps` answered "may this become an only copy?" with an error or nil, and its callers also used that for "was this meant to go?". The two questions need opposite defaults when nothing is known.

Reading the code showed that the three ways to free also differed:

| Check | Command | Mover | Control, for a script |
|---|---|---|---|
| The file is read back just before | No, only when it was copied or resumed | Yes | Yes |
| The place outlasts a restart | Once, at the start | Once for each run | Yes |
| The other runs' folders are whole | No | Yes | No |
| The manifest does not expire | Yes | No | No |
| No command has noted a loss | Yes | Only before the reads | Yes |

## What was chosen

**`Destination.Retention`** says of any file, there or gone, that it is kept, that it expires, or that this is unknown. Only "expires" excuses a file that has gone, and only "kept" admits an only copy. Copying never asks. A file of unknown size is given as a range, and a rule that covers part of the range gives "unknown".

**`freeing.Freer.Check`** makes every check of the second table for every batch, and all three callers use it. The one type with 108 methods became `transfer` (63 methods, which copy), `verify`, `freeing` and `manifest`. The code grew from 3,800 lines to 4,400, mostly for imports, comments on exported names and the cases of expiry.

**A lock on tape** is judged by its size and ETag. Restoring it as a manifest is restored would have stopped the copying for hours.

## What was dropped

- **Letting the command skip the second reading** of files that it had just verified. That would have kept a second path, and "just" can be hours when a long run resumes. The cost is that `transfer --free` reads each byte twice from the destination, as a mover always has. For 600 MB on three busy cores, that took the command from 2.3 s to 2.8 s into a folder, and from 7.5 s to 9.0 s into SeaweedFS.
- **Taking hidden rules for "unknown" for a file that is there.** S3 gives such a file's expiry date to any reader, so that would have refused sound sites whose keys have just the documented rights.
- **Judging a file that has gone by the expiry date of the lock beside it,** when the rules are hidden. A rule for small files would again hide a loss. So such a site gets an alarm, and the manual says to let the keys read the rules.
- **Comparing a rule's days with a file's age.** Control does not record when a file was copied. So a file that a bucket loses early passes for expired, if a rule would have deleted it anyway. For the run that is being freed, that proved to be a regression, and [its start is now compared with the rule](checks/freeing.md).

My first version of `Retention` took a release's file, whose size no manifest has, for "unknown" under the common rule for files of over 128 KB. That would have brought the fourth fault back. The site's own copy is now measured.

## Files that leave before their time

A second destination with a rule that deletes files can lose an earlier run before the rule is due, and Kestrel takes that for expiry. Comparing each run's start with the rule was designed and dropped, and this is a limit for three reasons.

1. No event is lost by it. `CheckKeeps` refuses every file that a rule covers as an only copy, so the events of those runs are also on the stores or at the first destination, where no rule excuses a loss. Freeing more blocks does not change that.
2. A bucket shows only its present rules. An operator who makes room by shortening a rule for a day leaves exactly the state that a loss leaves. Stopping the freeing for that would fill the stores of a sound site, which is the fault that this design removed.
3. The run that is being freed is different, and is checked by its start: there the site is about to give up its own copies on the strength of that file.

## Real movers in the simulation

The simulation needs code that takes its time and goroutines from `pace.Clock`. The movers and the transfer use `errgroup`, mutexes, channels and real files throughout, so porting them would have been a rewrite of the code that the simulation was to guard. They run unchanged in a bubble of `testing/synctest` instead, and take turns with the schedule every 4 ms. One mutex that is held during a sleep had to become a channel.

The cost is that such a schedule does not replay bit for bit. 1,000 schedules took 69 s on three cores and found no bug. Blocks were freed in 967 of them, a copy was harmed before it was due in 307, and control recovered in 136. Both planted bugs, which free a block unread or with one destination unchecked, were caught within the first 11 seeds.
