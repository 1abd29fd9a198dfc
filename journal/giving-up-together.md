# Giving up together

This design is in commit `711c96d2`. It was never released, and [one rule](one-rule-for-a-fills-end.md) has replaced it.

## The problem

Five known losses were left around feeders that return after a power cut, and each earlier fix had made a new one. The fifth race had been seen once in 504 seeds, and its cause was a guess.

To find it, we wrote two plays that slow the readouts' disks and restart the readouts at random (`harness/sim/refedrestarts_test.go`). The first does so after the fill's end in the ledger, and failed on 9 of 600 seeds. The second does so between the readouts' giving up and that end, while the feeders return. It failed on 47 of 96. That window had never been played. It lasts a second on a sound site, and as long as control is down on one that has just lost power.

Most failures had one cause. Each readout gave up by its own timer, and its last events were at once built without it and released. They are asked for again only if *all* readouts have given up, and only after the ledger's end. A feeder that got in anywhere before then brought events that were already released, and was told to drop them.

## The rule

A readout's giving up is a promise that it takes no feeder until it has opened the fill again. The readouts make that promise together, and keep it across restarts (`givingup.go`).

| Option | Outcome |
|---|---|
| Bar the feeders after a restart, and leave the timers | Rejected on paper. A readout that restarted 15 s later than the rest still has 15 s in which its feeder makes their events incomplete |
| Have the dispatcher hold slices back meanwhile | Rejected on paper. The grants have been waiting at the readouts for 30 s, and are answered the moment one ends |
| End when the dispatcher says that all are overdue | Rejected on paper. It shrinks the window to one call, and a restart widens it again |
| **Overdue, then resolved and saved, then ended, each once all have taken the step before** | Built. It needs two flags in a call and two in a status, which older programs ignore |

That took the second play from 47 failures in 96 seeds to 10 in 600. The rest had two further causes.

**A buffer that had yet to be opened again spoke for the fill.** A restarted or paused readout told the dispatcher, or a builder, of the end and the releases that the site had taken back. Such a buffer now answers no grant and tells of neither. The dispatcher gives out nothing until every readout has heard of the end. With the first half alone, 4 of 600 seeds still failed. With both, none did.

**A backlog passed for a full memory.** Returning feeders fill a readout's memory at once, and the dispatcher shed events or gave up on the other readouts. A readout now reports no pressure if no event is coming that cannot wait.

**Wrong guess.** We had thought that the fifth race was a feeder that is welcomed too early. That can happen too, but in the seeds that we traced no feeder was involved. The new process opened the fill again before its feed's first tick. The feed still had the ended head, and ended the fill a second time. A feed with no feeder now always goes on from the buffer's head.

## Waits that only an operator ends

| Case | Before | Now |
|---|---|---|
| With no spill, one feeder has reached the stop | The others had 30 s | They have until a mask or a forced stop, as with a spill. The limit stays for a readout that does not answer |
| An absent readout brings events back to an ended fill | The feeders had 30 s | Likewise, or until the next fill starts |
| With no spill, the next fill starts while events wait | They became dead time | The readout is not ready, and says what to do |
| A readout that was fed again restarts while it waits for the others | Its feeder had 5 s, and what was not spilled became incomplete | It waits like the others |
| A feeder returns, leaves again, and the stop is forced | With a spill, the tail waited for ever | It is built without that feeder |

We also thought of letting `run start` itself force the old fill. A start that is then refused for another reason would have made events incomplete for nothing, so it waits instead.

**Cost.** An unattended site whose boards stay off can now wait for a person where it used to go on after 30 s, under the critical alarm `readout_awaited`. The simulated operator had to learn to answer that alarm. A stop without feeders takes two more calls and one write of the state, and ends 30 s after the last readout's restart.

## Dead time that was freed too early

Control lets dead time count while some readout says that it is fed. It believed that for ever, even of a readout that it had not heard since, and which might have restarted and given up. Such news now lasts 15 s, which is half of what giving up takes. And a readout that has given up can no longer be fed before the fill's end.

So any dead time in a block that has closed by then is from while a feeder was there, and has another cause. That block does not begin to await feeders. If it has not been freed, what they send again still fills it.

## On real processes

Three readouts were restarted with unbuilt events while their TCP feeders were paused, and the run was stopped. Each case ran once with each program, and had 3,000 events.

| What followed | Before | After |
|---|---|---|
| One readout restarts again 15 s after the stop, and the feeders return 22 s later | 354 incomplete | All whole |
| Control is down as the readouts give up. They restart, and the feeders return | 352 dead, and 1,402 in no run | All whole |
| With no spill, the feeders return 47 s apart | 1,754 incomplete | All whole |
| With no spill, one feeder returns, and the next fill is started | 1,754 dead | The start waits. After a forced stop, 1,754 are incomplete |

A fifth case restarted the readout that had been fed again, and brought all feeders back 40 s later. It lost 500 events in one run of three before its fix, and in one of nine after it. Builders probably hide the loss in the other runs, since they keep that readout's fragments while they wait. The second failure led us to another race, which a test of the feed then showed: the 30 s had long run out when the feeder joined, so a tick before its first mark ended the fill. They now count from the welcome.

## Other dead time in the plays

The older plays were run on 548 new seeds before the change. Six failed, on three seeds, and none because of a feeder. In seed 6011 the simulation slowed the only builder, and the overload ladder shed 19 events before the readouts restarted. In 6448 and 6462 the stop reached one readout a block later than the others, and that block is incomplete, as the promises say. After the change, 340 further seeds had four such: 20150, 30093 and 30108 with shedding before the restart, and 20080 with a late stop.
