# A driver's last events had no mark

**Found by** the tester of storage and feeders, for the C header. The test for that bug then showed it in the Go library too.

**How it showed.** A driver marked by its clock while its electronics stalled, then wrote 20 events whose times preceded that mark, and called `kestrel_finish`. The call returned true, the block was `complete`, and the run had 980 of 1,000 events.

**Cause.** Such events are covered by the next mark, and at a run's end there is no next mark but the library's own. The header's last mark was left out whenever the newest event preceded the newest mark. The Go library made its last mark through `Mark`, which holds back a mark that is ahead of the clock until something follows it. So it lost the same events if the driver's mark had been a boundary's, and still lay ahead.

**Fix.** In both libraries the last mark covers every ID that was written, lies after both the newest event and the newest mark, and is never held back.

**Test.** `TestBothLibrariesSendAndMarkADriversLastEvents` plays the same 100 drawn drivers in both. Without the change, 71 failed in C and 39 in Go.

**Cost.** None.
