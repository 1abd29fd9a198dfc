# A test copied the folder of a member that was still running

**Found by** the tester of holds and revocations. `TestDisksOfAnEarlierFoundingCanBePutBackOneAtATime` failed once in 14 runs on a crowded machine, because a member found the test's copy of its folder damaged.

**Cause.** The test was wrong in two ways, and either gives that message.

- It sent `SIGSTOP` and began to copy at once. A process stops only when one of its threads gets a processor and takes the signal. On crowded cores the member was still running as `cp` began in 444 copies of 2,494. No power cut leaves a database and a log of different moments.
- Even a true power cut can leave a follower's database ahead of its log. The member then counts as damaged and takes the others' state, [which is safe](control-seemed-damaged-after-a-power-cut.md). But these tests need a disk that is old and sound.

Which of them it was is not known. None of 4,922 further copies was damaged, of young and old clusters, taken with and without the wait.

**Fix.** Every test that backs a member up now waits until the kernel reports it stopped. If the copy's database is ahead of its log, it takes the copy at a later moment. Any other damage still fails the test, and no assertion has changed. The product is unchanged.
