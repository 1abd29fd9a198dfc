# A repeated `release put` took a name back

**Found by** the tester of the clients.

**How it showed.** One operator's `release put` acted, but its answer was lost. A colleague then put a mended release under the same name. The first command repeated its call, and the name went back to the faulty release. Both commands exited with 0, and the next run saved none of its 150 events.

**Cause.** The ledger remembers each command that it has obeyed, so that a repeat only gets the first reply. This call was left out, since it is made several times while the release's segments are being written.

**Fix.** It is remembered once its reply says that the release is stored, by the function that does the same for freeing. The other calls that are not remembered store only by hash, or change nothing.

**Test.** `TestARepeatedPutTakesNoNameBackFromALaterRelease`.

**Cost.** None.
