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

## What each batch checks, and how lifecycle rules are judged

This detail comes from [the manual](../docs/transfer.md), which keeps what a user must know.

Leave the files where the mover has put them. The mover looks at a run's files while it copies the run, and [at more of them](../docs/transfer.md) each time that it frees blocks. It does not look while it has nothing to do. If it finds that a verified file has gone or changed, the site raises `destination_lost_files` and stops freeing. Once control has recorded the loss, the mover copies the file again if the stores still have it. Once you have made sure that the storage is sound, give `kestrel transfer trust`, and freeing goes on. That command does not excuse the loss of a block that was already freed: `transfer_failing` names it, and freeing stays refused until you have put its file back and the mover has read it, or until you raise `from_run` past its run. If you mean to move old runs away, first raise `from_run` past them.

A mover leaves a *mark* in each new destination. That is a small file with a random name in the folder `.kestrel`, and control records the name. The mover looks for the mark before it begins on a run, before it frees each batch of blocks, and every 10 s. `kestrel transfer --free` looks for it too, if you give it one of the policy's URLs.

| If | Then |
|---|---|
| The mark is missing, because the folder is not mounted | The site raises `destination_lost_files`, begins no copy there and frees nothing. It goes on by itself once the mount is back, or a mover that has the mount gets the turn |
| The mark is missing, because you have replaced or emptied the storage | The same happens. Give `kestrel transfer trust URL`, and the new storage gets a mark and every run |
| Two URLs of the policy lead to one folder | The site raises `transfer_failing`, and frees nothing until you take one of them out |

If you copy a destination to a new disk at the same path, copy `.kestrel` too. A bucket that is [set to delete the mark](../docs/transfer.md) is known by its URL alone.

Before the command mends a loss, it leaves a *note* of it, which is a file whose name begins with `lost-` in the destination's folder `.kestrel`. At one of the policy's destinations, a mover passes the note on to control within 10 s. The site then raises `destination_lost_files`, and nobody can free blocks into that destination until you give `kestrel transfer trust`. At any other destination, one command with `--free` fails and names the loss, and you repeat it once the storage is sound. The note of a lost only copy stops all freeing there until the file is back.

A bucket may have rules that delete files, and you may add one at any time. Never let a rule cover a run that has been freed into that bucket, since Kestrel notices only once the files have gone. Kestrel judges each file by its name and size, whether it is a block's file, a release, a manifest or the mark.

| The file | If it has gone | As an only copy |
|---|---|---|
| No rule deletes it, or the server has no lifecycle | It is lost | It is accepted |
| A rule deletes it | It has expired, which raises no alarm and holds up no freeing. It is still lost if it was an only copy, or if its run is being freed and is too young for the rule | It is refused |
| The keys may not read the rules | It counts as lost, so let the keys read them (`s3:GetLifecycleConfiguration`) | It is accepted unless the server gives it an expiry date |
| The server's answer about its rules makes no sense | It counts as lost | It is refused |

Copying goes on in each case, as long as the mark is there or is known to have expired. A bucket that is set to delete all the files of the blocks that are being freed is not checked for its other runs, so it can lose them early with no alarm. Kestrel goes by the rules of the moment. If you remove a rule, the files that it has deleted count as lost, so first raise `from_run` past their runs.

Before the first blocks of a run are freed, Kestrel looks for all the run's only copies, and for the first 64 of other runs. The command does that for all other runs, and a mover for the latest eight. Each batch of blocks then looks for about 256 more only copies of this run and 256 of other runs, and reads up to 16 of each back.

At the policy's destinations, each batch also lists the runs' folders, and compares them with their manifests. It finds at once that a file of this run, or the whole folder of another run, has gone. It goes round the other runs' files at up to 64 folders or about 64,000 files a batch, so in a larger destination it may find a single missing file some batches later. A changed file is found when its turn comes to be read back, and each further destination has up to 16 such reads a batch. `kestrel transfer status` says how long ago the last full round of the folders began.

A batch is refused if one of those reads fails, unless the file is on tape or your keys may not read it. A file counts as lost if three reads of it fail at the same byte while its manifest can be read. While control has a loss on record, it refuses `transfer --free` for that URL too.

If a release cannot be copied, the blocks are still copied, but none is freed and the transfer ends with an error. If a release's file has been lost or changed at the destination, it is written again. Nothing is then freed until you repeat the command, or give `kestrel transfer trust` for a mover. Freeing never removes a release from the site.
