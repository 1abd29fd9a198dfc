# Late lanes, and events that find no room

[The checker](checking-from-outside.md) found events `incomplete` whose fragments had all been sent. Each cause was confirmed by repeating its seed, four checks at a time on six cores, with a trace.

## How long to wait for a lane

A readout went on without a lane after half of its buffer's time. In the two failed runs of eight that were traced, it did so three times, with the waiting packets in 1.7% of its memory.

| Option | Verdict |
|---|---|
| Wait until the other lanes have filled half of their ring | Needed, but not enough. Below the peak rate the other readouts run short first, and the dispatcher then skips all of this one's boards for the sake of one |
| Wait while a dispatcher says that there is room | A readout that is cut off would give up on its lanes just when that gains nothing |
| **Half of the ring, or the dispatcher's word to hurry** | Built. The word comes at four fifths of the fills at which a readout is skipped |
| No other limit, as for a whole readout | The merger knows no masks, so at a trickle a dead driver would keep blocks open for ever. The limit is 30 s, as for a silent feeder at a stop |

The wait is never shorter than before. The price: a dead lane holds up a slow beam for up to 30 s in each run, under the alarm `feeder_stalled`, and the other readouts spill meanwhile.

## Overflow

We first guessed that the dispatcher's word had come too late. It never came. All 2,779 packets that found no room, in two failed runs of four, did so with two runs open.
The dispatcher was draining the run that had ended, in which it names no dead time, while the next one filled the same memory.

| Option | Verdict |
|---|---|
| Name dead time in the run that has ended | Not enough: memory may hold only the next run, or there may be no dispatcher |
| Builders take any overflow for dead time | A ring also overflows while its readout is away, and a driver can skip IDs. One readout would then cost all boards |
| Never drop what comes over TCP | The feeder would be refused for the farm's trouble |
| **The readout gives up what the site made it drop** | Built. The first grant of those events is refused, and the dispatcher names them to all |

Over TCP that is every packet that found no room. For a ring it is the IDs in no packet, if the ring was three quarters full and the site could have taken its events for half of the buffer's time.
At first any break restarted that time. But each change of dispatcher makes a break of 50 to 100 ms, and a paused farm that returns makes one just when the rings are fullest.
Overflow was then filed as `incomplete` in 1 run of 24, and in 4 of 18 on a busy machine. A break of up to a quarter of the buffer's time no longer counts, and 50 runs of 50 passed.
A readout that is outvoted gives up nothing, since its IDs are of other collisions.

Readouts that overflow at different IDs lose their union, which can exceed the shortfall. The rule has since been applied to [each ring by itself](bad-input-from-boards.md).

## What the fixes uncovered

**The inbox frees only its oldest packet.** After a wipe one lane skipped to the present, and the other sent the whole run again. The first lane's packets waited at the tail, and the second's overflowed with the spill empty.
That had passed as `incomplete`, which the skip excused; as dead time it broke a promise, for 666 and 879 events in two runs of 12. A longer wait would also have made it common.
An inbox for each lane would multiply the memory, and holding back a lane that is far ahead cannot tell a skip from a gap in the beam. So a waiting packet is moved from the tail to the head, which needs no spare room.

**A restarted readout took nothing below its spill's newest event.** The simulation met that once the calls' timing had changed. A damaged record stayed lost though the feeder had it. Holes are now filled.

## A readout's own pauses

Four limits on feeders ran by the wall clock: for a hello, a packet, the mark after a doubtful one, and a farewell. After a pause the third would have accepted a wrong mark. All now count the server's ticks.
The synthetic boards likewise count their attempts to connect. The link's handshake keeps its 10 s by the wall clock, since the caller has given up by then too, and dials again.

## A readout that is fed past the stop

`run next` while a readout restarted made 130 to 201 events `incomplete` in four changes of five, all past the stop. Its driver had had no second welcome, and fed the old run on.
The readout took that backlog and its `end`, and the run was extended to every event that any readout had. A fed run could do the same after `run stop`.

| Option | Verdict |
|---|---|
| The readout cuts an `end` to the stop | It may not know the stop yet. The dispatcher's may also be later than control's, at which the other drivers have ended |
| A fed run goes back to its stop, as a synthetic one does | Too late once the `end` has been taken |
| **Once a readout has ended at either stop, the vote ends there** | Built. Nothing past it could be whole. It gives way to a release or a block in the ledger, and control still extends a run to any result |

The same five changes then lost nothing. But 9 of the checker's 110 drills now failed: real boards' fragments had entered a readout, and got no decision.
We could have taught the checker the new rule. The first promise is the older one, and a selected event among those fragments belongs in quarantine, so **the rule now holds for generated runs only**.
A fed run ends where its furthest readout does, as in the last release. Nothing before the stop is lost either way.

## Results

Five or six checks at a time on six cores, through all four ways: 116 of 116 passed on new seeds, and 19 of 20 on the seeds that had failed. In the other, stage two was still at work after 90 s,
beside four more `short-farm` checks that took the cores. It also showed that a closed buffer left its last fill in the gauges, and so `spill_full` on; that is fixed.

`BenchmarkOneBoard` on six cores, before and after in turn. Through the ring the readout took 1.12 to 1.16 cores before and 1.14 to 1.19 after, and missed nothing in three runs each.
Six cores are too few for TCP: it took 2.30 to 2.46 before and 2.34 to 2.46 after, and missed up to 6% either way.
