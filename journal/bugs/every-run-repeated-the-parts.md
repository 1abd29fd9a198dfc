# Every run in the list repeated the detector's parts

**Found by** the tester of limits (row M7). With 2,500 named parts and 600 runs, the reply to `runs` had 43 MiB. Twelve readers at once took the leader to 1.9 GiB, where it died, and once its successor died too. With 1,100 runs, `blocks` and `run stop` timed out.

**Cause.** Each run's record has its fill's detector and scenario, and every command that reads a run asks for the whole list. Control encoded each reply whole in memory, and went on after its caller had given up.

**Fix.** There are two rules.

- A program that speaks site version 4 gets a list that leaves out a detector and scenario which equal those of the run before. Its client puts them back. Users' own programs and older releases get the full list, as the API promises.
- Every reply to a reader is encoded as it is sent, so control holds 32 KiB of its text, and stops when the caller hangs up.

The trends in `past` no longer have the parts or the scenario, which nothing read there.

We did not add a request for one run, since an older leader refuses an unknown field in the middle of an upgrade. A run now takes about 1 KB of the list.

**Tests.** `TestRepliesDoNotRepeatThePartsForEveryRun` replaces the expected failure, and `TestAReadersReplyIsEncodedOnlyAsFastAsItIsRead` holds the second rule. In the tester's scripts the twelve readers take 1.0 s and the leader 155 MiB, which includes one full list, and `blocks` takes 0.5 s after 1,100 runs.

**Cost.** One more key in a reply, `as_before`. Control now calls a JSON library that the program already had as an indirect dependency.
