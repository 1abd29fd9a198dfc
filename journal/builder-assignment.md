# Who builds which events

## The problem

Every event has to meet in one farm node, and that node may die or hang with the event in hand. The readout has 2 s of
memory and may not be stopped. So whoever assigns work must notice a loss and repair it within a fraction of a second,
with control down too.

## What real experiments do

| System | Assignment | When a builder dies |
|---|---|---|
| LHCb Run 1/2 | A supervisor, against credits | Its events are lost |
| CMS | An event manager, on request | Lost, and the run cannot drain |
| ATLAS | One supervisor; readout keeps data until told | Reassigned and force-accepted; nothing stops the old owner from writing too |
| ALICE, CBM | A central scheduler; sources free data on sending | Dropped and counted |
| EJFAT | A calendar that all sources know | Lost until the calendar is reweighted |

ATLAS's keep-and-reassign is the only one that loses nothing. We took it, with LHCb's batches and credits, and made the
retry safe by letting the ledger choose among attempts (`one-decision-wins.md`), so that no event is force-accepted.

## Options

**A calendar.** No message for each slice, but a slow or dead builder gets its share until all sources agree otherwise.
It was built and measured against credits in `traffic-shaping.md`.

**Dispatch sharded by ID over the readouts**, as first designed. Not built. Shards need the builders' credit split among
them, and each needs its own view of who is silent. Worse, all must give a block the same menu. The first design had every
readout stamp each block and the oldest stamp count, but the oldest stamp changes when its holder is recorded absent halfway
through the block.

**One dispatcher, in a readout.** Chosen, on condition that it was fast enough. It adds no way to fail, since no event can
be built without that readout anyway. At twice production it is asked for 62,500 slices a second. The state machine does
over 600,000 on one core, and it keeps up over 2,000 real sockets (`production-scale.md`).

## One setting for each block

The dispatcher puts changes of menu and level into a plan that all present readouts sync before the changed block is given
out. A successor asks all present readouts, who are a majority, under a new term. That is Paxos with a large quorum, and
costs no availability, because all of them are needed for each event.

**What we got wrong.** A change was made for a block 300 ms ahead, and took effect in the dispatcher once it was synced.
Then the disk stalled for seconds under a random fault schedule, and the old menu went on into the new block. Two of five
fills had a block with two menus, which could never close. The 300 ms had been meant for speed and had become a condition of
safety. Now the edit raises a barrier in the same critical section that reads the beam's head, before any I/O. The simulation
later found more faults of this kind around a run's end (`simulation.md`).

## Telling a slow builder from a slow source

A timeout alone starts a storm when one readout is late, since then all builders are. The signs that we use:

- Silence is the builder's fault. A builder with work speaks every 0.4 of the patience.
- A builder that talks is blamed only if a slice given out later has finished first. If the source or the stores are
  slow, none has.
- Twins are paid for by successes, a tenth each.

With 8 readouts a stopped builder costs about 160 ms of residence. With 480 the usual slice takes 180 to 250 ms, so a twin
at three times the usual left too little of the second; it now starts at twice.

**What we got wrong.** A builder dropped its link to a readout that owed an answer for 1 s. On 500 machines three readouts
ran out of processor, owed that long to everyone, and had all their work thrown away again and again. The limit is now 3 s.
A slice could also be larger than a store's whole buffer, and was then retried for ever; the outside checker found that.

## From seven responses to two

By `6fac9ee` a late slice had seven responses, and a hole between two of them. The dispatcher left a slice in stage one alone because the builder would park it,
and past half a buffer the builder parked nothing. Builders now report counters, and the dispatcher sets the time for stage one, so one party knows both.
A silent builder's slices are given out again, and a late slice gets a hedge. What [the-tail.md](the-tail.md) learned stays: turns among builders of about one pace,
retries in halves to the quickest, half the time for a retry, and a rest after a drop.

**What we got wrong.** We first kept only the budget, and dropped the test of being overtaken. On the test bench a slow readout then drew a needless hedge at once,
so the test came back. We also expected hedges to cure `straggler-in-a-full-buffer`. By arithmetic they cannot: its trains are 3.2 s of work for four cores, and a hedge adds to that.
What passes it is letting stragglers be parked up to 85% of the buffer. Four runs had a worst residence of 551 to 633 ms, and no retry at all.

A new or returning builder first gets copies of other builders' slices, paid from the same budget. That is meant for the return of a rack, and has been tried only on the test bench.

## Releases

Telling 480 readouts of each slice would double the packets. The dispatcher puts the cumulative released set on each
assignment, and the builder passes it on with the grants that it sends anyway. A timer covers the end of the beam. The set
was 3.4 KB at production size, so grants now carry only its longest ranges.
