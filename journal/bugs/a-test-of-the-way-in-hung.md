# A test of the way in hung now and then

`TestABacklogWithOneMarkIsSpilledHoweverLarge` never ended in 2 of about 40 runs of its package on a busy machine. Real readouts were not affected.

**Found by** the fixer of the simulation, while testing another change.

**Cause.** A version 1 session holds its lock while it sleeps for room in the inbox. If a status fell due just then, its goroutine waited for that lock.
`synctest` moves time on only while no goroutine waits for a `sync.Mutex`, so the sleep never ended.

**Fix.** The session's lock is a channel. The test is as it was.

**Test.** With `statusPeriod` at 1 ms, the test hung at once before the change, and passed 10 of 10 after it.

**Cost.** Some tens of nanoseconds for each message, by estimate.
