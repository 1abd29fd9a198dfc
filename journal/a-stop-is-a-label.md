# A stop is a label

## The problem

`run stop` was an agreement. The dispatcher waited until every readout would hear it, had each one hold at a boundary, and then chose the
latest hold. To know whom to wait for, it kept an idle connection to each readout, which told a firewall from a dead process. Three faults were left, each with a test or script that showed it:

| Fault | Cost |
|---|---|
| A readout is behind a firewall that rejects, and the dispatcher changes | About 5,000 events of the run were `incomplete` |
| A feeder is away for 5 s after the stop | All that the feeder held was in no run |
| The clocks are stepped, and every readout reboots | The stop was late by the step, or early by the feeders' lag |

In each case the code guessed: that the readout was dead, that the feeder had finished, or that the wall clock was right.

## The rule

Control commits the block at which the run ends (`ledger/steering/stop.go`). The orders carry that block to the readouts as a request. A readout that hears of it late ends
at its next boundary, and control puts the extra blocks in the fill's *tail*, a late run. Every readout reaches the run's boundary, so the run is whole whoever hears what.

This deleted the holds, the idle connections, the poll of all readouts, and the test for feeders that crawl.

A stop now goes out before it is mirrored. The boundary is only 0.4 s ahead, and a wait for the mirrors could use that up and give sound fills a tail.
An unmirrored mask or menu still holds the orders back until the mirrors have stalled.

## What it costs

- The old stop kept all readouts going until a cut-off one was back, so those extra events were whole. They are now `incomplete`, in the tail. In the firewall's case
  the tail had 4,921 such events, and the run none. All of them came after the command.
- A tail uses a run number.
- Feeders that have quit without `end`, or that replay a file slowly, hold up a stop until an operator gives `run stop --force`.

## A feeder that is away

A feeder that has quit and one that will be back in a minute look the same until the second returns. A finished run may not grow, so the readout has to choose before it knows. It now waits.

One guess is kept. After a power cut the boards often stay off, and a plain `run stop` has always ended such a run. So a restarted readout that no feeder has joined gives up 30 s after the stop, where it used to give up after 5 s.
That loses events only if a readout restarts, and its feeder on another machine is also away for all that time.

## The clock

The boundary must follow the clock, since feeders that lag hold events from before the command. Control's leader has the right time if it ran when the fill began, or if any
dispatcher or readout has handed that time on. So a reboot of all readouts no longer matters by itself.

If the leader has restarted too, the stop waits at a barrier (`ledger/timeline/beampace.go`). Once the marks have kept pace with the monotonic clock for 2 s, they say where the beam is.

| Option | Outcome |
|---|---|
| Ask the feeders with a new message | Not built. Released feeders would not answer, and a feeder library knows no more than its driver's last mark |
| Take the later of the clock and the marks | Late by a step forward. It is the planted bug "a stop trusts a clock that was set forward" |
| Take the marks at once | Early by any backlog. See "a stop trusts a clock that was set back" |
| Take marks that have kept pace | Chosen |

No rule can tell a step forward of 10 s from feeders that have come back with a constant lag of 10 s, because every node sees the same things. The label makes that harmless.
The *run* ends by the marks, but the *boards* are stopped by the clock, at most 30 s later. If it was a lag, the tail has those events, whole.
Events are lost only if a constant lag exceeds 30 s or comes together with a step back.

## What was tried and dropped

- **The notice of a mask, 0.8 s, for the stop too.** Half of all stops came a block later than before, for no gain once the stop did not wait for the mirrors.
- **Two readings as proof of pace.** Marks that stand still and then jump can land on the same lag by chance. It now takes three advances.

`follower/away.go`, which makes a paused readout listen before it takes marks, stays. Without it every pause during a stop would leave a tail, and it also keeps feeders from being welcomed to an old fill.

The simulation found one bug in the new code. A move of the stopped run's backlog also reached the tail, if stage two ran before the tail was opened.
