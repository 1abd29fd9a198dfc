# One rule for a fill's end

## The problem

A stop gave up on absent feeders after 30 s, built and released their events, and then tried to undo that if they came back. The undoing had been patched six times, [last of all](giving-up-together.md) with a handshake of three steps. Two testers then found seven more losses in under an hour, of up to 18,000 events. The last patch cured four of their scripts, and [one of the rest](bugs/a-ring-could-not-send-its-events-again.md) cannot be cured that way at all.

The timer had a purpose. Boards often stay off after a power cut, and the example run control waits for `ended` before it starts the next fill. It never forces a stop.

## The rule

No clock ends a fill. The readouts wait for their feeders until the ledger orders otherwise, and that end is final. The ledger has one state, with [a table of transitions](../internal/control/ledger/timeline/phase.go). A standstill of 30 s only lets `run stop` return, and the next start then forces the old fill.

| Option | Outcome |
|---|---|
| Wait, and let only a person end the wait | Rejected on paper. An unattended site would miss its next fill |
| End the run at its last known block, and put the rest in a tail | Rejected on paper. It keeps `ended` exact, but a tail has no good blocks, and events that stage two has judged would change their run |
| Let each readout give up by itself once a start is asked for | Rejected on paper. It needs a new order, and one readout would end while another's feeder is still sending |
| Let the stop return only if a readout has restarted | Rejected on paper. A readout's second feeder and a dead readout on a site with no spill had timers too, and would each have needed an exception |
| **Keep the fill open, list the run as `ended`, and let the start force it** | Built |

Only the list of runs that users' programs read says `ended` early. The Go client takes that back, so exports, audits and movers still see an open run. The dispatcher times the standstill, since it alone sees every readout, and it tells readouts of the previous release that they are awaited, which stops their timers.

A start waits 2 s, for a feeder that is just connecting, and up to a minute for feeders that are sending. The example repeats its call for two minutes.

## What was wrong at first

**A mask did not end the wait for one of a readout's two feeders.** Our test in Go masked the board from ID 0. On real processes the mask began at an ID that the clock predicted, far past the stop, so the readout never reached it. The timer had hidden that. After a stop, the newest mask now counts at once.

**We blamed the rule for 22,000 dead events** on a site with no spill. The test's driver had a ring of 64 MiB, and had dropped them itself. With a larger ring, all 15,500 events of a shorter outage were whole, though the feeders returned 10 s apart and no readout could hold its backlog.

**A new check of the simulation was too strict.** It failed any readout that ended a fill with no feeder and no order. In one of 6,000 new schedules, an earlier process had been fed past the stop, which is the feeders' own word.

## Scripts that the rule outdates

`ledger/cases.py power-then-stop` and `outage-wiped-then-stop` give `run stop --drain` with the boards off, which now waits. Both pass with `--force` added to that command. `histograms_count_a_tail_in_the_stopped_run.py` cannot make its case, since returning feeders no longer make a tail.

## What it costs

- The last blocks stay open until the feeders return or the next fill starts, where they closed after 30 s. `run stop --drain` waits for as long.
- The next start took 5 s where it takes 2 s, in one run of the unchanged example after a power cut of the whole site.
- `ended` no longer means that a run's blocks are final, if `awaits_feeders` is set too.
- A stop whose feeder has only stalled used to block for ever. It now returns too, and an unattended start then gives up that feeder's events.
- A feeder that returns after the next start is asked for nothing, as before.

The code that opens an ended fill again stays, in `follower/inherited.go` and `custody/unfed.go`, since an upgrade can find a fill in that state. A site of `52283076` with 1,940 held verdicts was upgraded node by node, and all 4,750 events were whole once its feeders had returned.
