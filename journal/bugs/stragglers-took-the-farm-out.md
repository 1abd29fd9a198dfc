# Stragglers took the farm out if the release was slow to set up

A release had a thread, so it could not be forked, and it took 20 s to set up. One event in 2,000 took 150 ms. On a site with no spill, 45 such events made 45% of the beam dead time.

**Found by** the tester of the releases.

**Cause.** A worker was killed after 100 ms on one event, however long its replacement took. Reading the code showed two more of the kind. A cancelled slice's memory was reused after 100 ms, which cost its worker a set-up too. And stage two set up a new worker for every suspect.

**Fix.** Each worker knows how long it took to start, and is never ended to save less than that.

- After 100 ms the event is set aside as before, but the slice merely leaves the worker behind. The builder lends it the slice's memory until it has finished, and uses a reserve meanwhile. A cancelled slice does the same.
- Stage two keeps a costly worker from one suspect to the next. Only a fresh worker's failure counts.

Simply raising the limit was not enough: the slice would then wait for up to `limits.event`, which can be longer than the readouts' buffers last.

**Test.** `internal/selection/judge/stragglers_test.go` and `TestALentSlotStaysAsItIsAndCostsNoSliceItsPlace`.

**Cost.** A hang now keeps a costly worker until its release's limit, and not for 100 ms. A builder can touch memory for four more slices. No format changes.
