# Masking sick boards by a policy

## The problem

One silent board of 480 made every event incomplete until a person masked it. In a trial, a dead readout cost 26,549 events in the 33 s before its mask. At 30 MHz, each minute of such a wait costs 180,000 saved events. The aim was a mask within 2 s of the fault, the board back within 10 s of its recovery, and no mask for any fault of the farm.

## Where the evidence comes from

| Option | Verdict |
|---|---|
| Control acts on its own alarms, which come from counters in the farm's heartbeats | Not built. On a site of production's size a farm node beats every 2 s, and a rate needs two beats. A new leader would also start with no evidence |
| Each readout checks its own fragments | Not built. Every event waits for the slowest readout, and a readout with one board cannot tell that the board is out of step |
| Builders add the sick boards to each slice's result, and the dispatcher times the streaks | Chosen. A healthy slice costs a few more bytes. The evidence reaches control within 50 ms, and outlives control's leader |

Control still decides, so the policy's bounds and memory are in the ledger, and its masks take the operator's path.

## How a masked board's recovery is seen

Builders do not ask a wholly masked readout for anything. In production each board has its own readout, so that is the usual case.

| Option | Verdict |
|---|---|
| Unmask on a timer, and see what happens | Not built. Each try on a dead board would make about a second of events incomplete |
| Let some slices include the masked readout | Not built. A readout that hangs, or that sends oversized noise, could then delay or kill real events |
| Probe beside a slice, through the builder's fetcher | Dropped after reading the fetcher. It serves jobs in order within one window, so a probe of a hung readout could hold up the slices behind it |
| Probe beside a slice, on a connection of its own | Chosen |

## When to mask a dead readout

The dispatcher gives a silent readout up after 70% of `readout_buffer` if there is no spill, and the waiting events then become incomplete. A mask that arrives first saves them. A mask that is asked for too early costs at least 6 s of masked events for a restart that would have cost nothing.

These runs had three readouts at 1,000 events/s with no spill. One readout was killed for 0.9 s, which must not be masked. Then one was killed, one paused and one cut off, for 5 to 6 s each. Each of the first two rows is one run.

| Rule | Mask after a kill, a pause, a cut | Incomplete events |
|---|---|---|
| No builder has a connection to the readout | 1.3 s, 3.4 s, 3.2 s | 8,295 |
| Also if builders wait for it in vain, and no slice is built with it | 1.3 s, 1.2 s, 1.3 s | 1,479 |
| The same, and the dispatcher waits up to 0.28 s longer for control's answer | 1.3 s, 1.2 s, 1.3 s | 0 in three runs, of which one had 480 boards and events of 120 KB |

I had wrongly taken an open connection for reach. A connection to a frozen machine stays open for 3 s, and for ever if it is idle. I had also guessed that a commit takes 20 ms, but a mask must reach the stores' mirrors first, and stores call every 200 ms. In the second run, one mask lost that race by about 50 ms.

## Smaller choices

- **Half of a slice's events.** Masking a board that spoils a tenth of the events would trade that tenth, which quarantine keeps, for all the physics that needs the board. That is for a person to decide.
- **A start masks a dead readout first.** My first version only stopped waiting for the readout, and left the mask to the beam. On real processes the start was still refused, because a builder is not ready while it lacks an unmasked readout.
- **All or nothing at the limit.** Masking 8 of 60 dead boards makes no event whole.
- **The wait before an unmask backs off, and the wait before a mask does not.** A flapping board would otherwise cost more incomplete events each time.

## What later trials found

- When all feeders were paused together, the policy masked 8 of 12 sound boards. Feeders stop at slightly different marks, and my test had stopped them at exactly the same one. A readout now counts as unfed only for the beam that the others have marked since.
- When a mask came just after its readout had been given up, the run did not record that it had been built without that readout, and `audit` failed.
- I had assumed that a mask can only make lines select less. Two of three seeds saved more than the scenario's share allows, so a fill now bounds that share only for unmasked events.
- One start in seven with a dead readout never drained. The likely cause, which I could not reproduce, was that I took a ready builder for one that reaches the readout. Heartbeats now list the readouts that a builder lacks.

## Measured

All runs were on two cores, with no spill and the default times. None had dead time. The third row is one run, and each other row is three runs on different seeds.

| Scenario | Masked, after the fault | Put back, after the recovery |
|---|---|---|
| `examples/scenarios/auto-mask.yaml`: a silent, a garbled and a slipped board | 1.1 s each | 5.1 to 5.2 s |
| Control's leader killed 0.5 s after the fault, and again 1 s before the unmask was due | 1.8 to 2.0 s | 5.4 to 5.5 s |
| One board in each of 8 readouts, at 20 events/s | 1.1 s | 5.3 s, and 10.3 s after a relapse |
| Sound boards, while farm nodes and the dispatcher were killed, paused, cut off and slowed | No mask | |

No run was made at production's size. There, control places a mask about a second further ahead of the beam. That delays the unmask and the mask of a board that is out of step, but not the relief from a dead board.

## The conditions in full

This detail comes from [the manual](../docs/automatic-masks.md), which keeps what a user must know.

- **One builder cannot cause a mask.** At least two farm nodes must have found the board sick, and a single slice in which any builder finds it sound starts the time again. Only a site with one farm node takes that node's word.
- **A gap in the beam cannot cause a mask.** Only time in which events are built counts. Each slice counts for 150 ms at most, so below about seven events a second all the policy's times stretch.
- **A backlog cannot cause a mask.** The sick slices must be the newest, and at most half of `readout_buffer` behind the beam. A farm that is short never gets that close, so unless it is catching up, the distance is measured from the oldest event in the readouts' memory.

- The readout has been silent for the time `after`.
- Waiting longer would lose events. That is so when the memory or the spill of another readout is about 70% full, and never before about 63% of `readout_buffer` has passed, unless the memory runs out sooner. With no spill, a memory must be half full, which takes 1.3 s at the full rate with the default buffer, and longer at a lower rate. With a large spill it can take minutes.
- No builder gets anything from the readout. A readout that only control or the dispatcher cannot reach is not masked.
- None of its boards is listed under `never`, and `at_most` has room for all of them.

A readout that answers, but whose feeder has stopped sending marks, is masked once the site has given up waiting for it. The events that were waiting are then incomplete. A readout whose feeder has sent `end` while the others go on is masked after the time `after`, unless a new feeder has [gone on from there](../docs/formats/board-protocol.md). If all feeders stop together, nothing is masked.

A fill can start while a readout is dead, if the readout has been silent for 20 s and the policy may mask it. If no builder is connected to the readout, `run start` has the policy mask it first, once nothing else stands in the way of the start. Otherwise the mask follows under beam, by the rules above.

| Fault | Effect on the policy |
|---|---|
| Control's leader changes | The new leader knows the policy's masks and waits, and the evidence is kept. A mask that is due during the election comes a few seconds late |
| The dispatcher changes | The times `after` and `unmask_after` start again |
| Control is down, or only one rack has stores | No mask changes. Events that lack a board are incomplete, and quarantine keeps those that the menu selects |
