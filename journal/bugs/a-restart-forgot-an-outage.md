# A readout that was killed just after an outage forgot it

The only driver died while its counter stood still. The readout was killed within milliseconds of its successor's joining. Blocks that lacked up to 79% of their beam were good, after 6 of 24 such kills.

**Found by** the tester of the clients, with `outage_fuzz.py`.

**Cause.** There were two. The note of the outage was written in the background, while the journal and the releases went past it. And a restarted readout noted nothing in a step that had released events, which the last half second before an outage often has.

**Fix.** The note is written before the buffer takes a mark, unless that ends an empty block. A step after the journal's last mark is judged even if it has released events, since the feeder says that it joined later.

**What was weighed.** The dispatcher could keep the notes that it has heard, but it can die too, or not have heard. Waiting for the disk in every block would make an hour's outage cost thousands of writes. Empty blocks are not good anyway, so they do not wait.

**What was wrong at first.** A block that was still empty did not wait either. The journal then reached the moment of joining, and the block got its events after the restart. The script showed that in 2 of 14 kills.

**Tests.** `TestAnOutageIsSavedBeforeItsBlockCanBeGood`, `TestAnOutageJustAfterTheJournalsLastMarkIsNoted` and `TestMarksWaitUntilAnOutageIsOnDiskButOnlyOnceForAHungDisk`.

**Cost.** After an outage, marks wait for two writes of the state file, or for one in each block if the feeder marks the gap in short steps. Any other mark costs one test of a flag. If a driver and then the readout restart within half a second, a block can get the flaw for a gap of under 50 ms.

## A disk that was too slow

The beam comes first, so marks wait for at most a quarter of `readout_buffer`, and not for a disk that fails. The fix's author listed a kill in that state as a known issue.

**Cause.** The journal could then reach the disk before the note, and a restarted readout looks for outages only after the journal's last mark. The dispatcher had heard of the outage, but took each answer in place of the last.

**Fix.** The journal is not written while such a note is unsaved, so a restarted readout finds the outage again. The dispatcher also keeps every note that it has heard, which serves a readout that comes back with no journal at all, and a spare.

**What was wrong at first.** On real processes, with the farm killed too, the block was still good. Nobody told the new process which events had results, so their IDs seemed lost, and lost IDs account for an outage. They no longer do where an earlier process may have released them: in the first step after its journal's last mark, and from there on if it had the same feeder.

**Tests.** `TestIDsThatAnEarlierProcessMayHaveReleasedDoNotAccountForAnOutage`, `TestTheJournalDoesNotPassAnOutageWhoseNoteIsNotOnDisk` and `TestTheDispatcherRemembersAnOutageThatARestartedReadoutHasForgotten`.

**Cost.** Marks wait no longer than before. If only the state file cannot be written, the journal stands still from an outage on, under the alarm for that file. A restart then finds what it would on an old disk. If a readout and its driver restart together, a block that has really lost events can have the flaw `outage` as well.

On real processes, with a state file that could not be replaced, a block with 6,456 of its 7,500 events was good before the fix. It had the flaw after it, whether or not the farm was killed too.
