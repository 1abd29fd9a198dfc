# Two streams in one folder counted an event twice

**Found by** the tester of the clients.

**How it showed.** Two streams were exported as raw files into one folder. `menu try` on that folder gave a line 66.7% where 50% was right, and wrote 750 rows for 500 events.

**Cause.** An event is in the file of every stream that saved it, and the sample took each file's events.

**Fix.** A sample of files takes each ID of a fill once from each folder. `replay` still checks, and counts, every copy.

**What failed.** The first fix went by the fill's number alone. Its tester gave it the exports of two rehearsals, which were both fill 1, and it silently dropped half of the events. Nothing in a file names its site, so the folder now stands for that.

**Still open.** Streams of one site in two folders count twice. An event that is in two streams is also weighed by the first file that has it, which is wrong if only one of them keeps a share of its events whole.

**Test.** `TestFileOfBlindEventsIsUnbiased` gives the same file twice, and a copy in another folder. It was the tester's script that showed the failure on the old code.

**Cost.** A set of the sample's IDs, which the sample's limit bounds.
