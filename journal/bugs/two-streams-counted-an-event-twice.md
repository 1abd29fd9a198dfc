# Two streams in one folder counted an event twice

**Found by** the tester of the clients.

**How it showed.** Two streams were exported as raw files into one folder. `menu try` on that folder gave a line 66.7% where 50% was right, and wrote 750 rows for 500 events.

**Cause.** An event is in the file of every stream that saved it, and the sample took each file's events.

**Fix.** A sample of files takes each ID of a fill once. `replay` still checks, and counts, every copy.

**Test.** The last check of the test of a raw sample in `trial_test.go` gives the same file twice. It was the tester's script that showed the failure on the old code.

**Cost.** A set of the sample's IDs, which the sample's limit bounds.
