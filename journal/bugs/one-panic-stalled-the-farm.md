# One panic of a Go algorithm stalled a small farm

The algorithm's `New` took 15 s, and it panicked on one event. On three farm nodes with no spill, over 4,500 events became dead time.

**Found by** the tester of the releases.

**Cause.** After a panic, a Go worker calls `New` again within the round, and so held its slice. The slice's hedges then took the same event to the other nodes.

**Fix.** A slice leaves behind a worker that has been in such a set-up for 100 ms, and goes on with the spare. It keeps the failure that the worker has already reported, so that the event does not cost the spare a set-up too. The worker returns to the pool when it is ready. All this is on Kestrel's side of the protocol, so it holds for releases that are already stored.

**Test.** `TestAWorkerHoldsNoEventsWhileItIsSetUpAfterAPanic`.

**Cost.** If the event needed further algorithms, it is parked as a suspect. Each panic still takes one worker away for a set-up, or two if the event is judged in part and then whole.
