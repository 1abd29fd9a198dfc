# Timers that were already due crashed the race detector

**Found by** CI, which failed `TestMovers` under the race detector on a commit that had just passed. The log of that run kept only the test's name, so the cause below was not read from it. It was confirmed by repeats: on 32 cores the test crashed in 8 runs of 86.

**Cause.** When a goroutine waits on a timer that is already due, Go runs the timer on that goroutine's thread. In a `synctest` bubble it does so with the bubble's one race context, so two threads can use that context at once. Each mover's turn began with a wait of zero for each destination.

**Fix.** `pace.After` makes no timer for a wait that is over. To find the other places, all packages with bubbles were run on a runtime that was patched to print the caller of each such timer. It named three: `pace`'s clock, the log's writer, and a test of the quorum. All three now use `pace.After`, and so does `pace.Unhurried`.

**Test.** `TestWaitsThatAreOverAlreadyEndAtOnce` crashes the detector at once without the change.

## Three more hazards in `TestMovers`

None of these was seen to fail. They were found by reading.

| Hazard | Change |
|---|---|
| A mover that was crashed went on ending beside the schedule, and could remove a file that a fault had just listed | The schedule waits until the mover's goroutines have ended |
| The ledger shared the sets of a report with the mover | Requests are copied, as replies were |
| The checker judged requests to free that the ledger refused, such as a late one for a replaced archive. It also excused the loss of those blocks' events from the stores | It leaves out a refused block whose archive has been replaced, and excuses only the blocks that the ledger would free. A first form left out every refused block, which the tester of recovery found too weak |

A seed still does not fix the order of what a mover does within one instant, so each run of the test plays somewhat different schedules.

**Cost.** None.
