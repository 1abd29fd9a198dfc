# Boards know fills, and control knows runs

## The problem

A run's end was an agreement among five parties: control, the dispatcher, each readout, the feeders and the stores. They reached it without consensus, and
five of the ten commits before the third release patched one stop. `run next` was such an end with a start attached, in the middle of the beam. Directed faults at `6bf5b62` showed what that cost:

| Fault | Cost |
|---|---|
| `run next` while a readout is cut off for 16 s, or two racks of stores stand still for 8 s | About 5,000 events, where the same fault alone costs none. In the second case the command also reported failure, and then acted |
| A readout is cut off across `run next` for longer than the others' spill lasts | Thousands of IDs that it took past the stop got no decision |
| The only readout returns with a disk from the middle of a finished run | That run grew by about 10,000 IDs |

## The options

1. **Patch the agreement once more.** Each earlier patch had moved the loss elsewhere, and one had been reverted. This was not tried again.
2. **One ID space for the site's life.** Run, ID and beam time are inside each fragment's checksum, and prescales hash the run and the ID. Every feeder and every stored event would have changed. This was not built.
3. **Take the run field of fragments for the fill, and let a run be a label over the fill's blocks.** Nothing changes on the wire or on the stores, and each stored run is a fill of its own. This was chosen.

`run next` is now one ledger record: the fill, and the block at which the run begins. It changes no order, so no node can be early or late for it. The block is the
first after the beam's present, and after every block that the ledger has. No block therefore changes its run, and the label needs no notice:
it is right even if it becomes safe on the stores long after its boundary has passed. Until it is safe, users are shown neither the new run nor the end of the old one.

Totals are kept for each run. Filed volumes end at the boundaries of runs, so a run's totals and first ID follow from its volumes without reading a manifest.

## IDs that turn up late

A finished run must not grow, and a released event must get a decision. So IDs past a finished fill's end go into a *late run*, which the ledger opens when the first of them is claimed.

The hard case is a fill that ended inside a block. The late IDs are then marked as part of a block that is closed, and perhaps transferred and freed. Two designs were weighed, and the second was built:

- **A ledger table for each late run**, as if it were a fill. The claimed set, the losers of each segment and the moves of backlog are all keyed by the number in the sheets, and each would have needed a translation.
- **Further blocks of the same fill.** Only the block number is translated, in one function (`locate`), for offers, results and leftover segments. IDs alone choose the run, so the translation never changes once an ID is claimed.
  Stage two's archiving already chose verdicts by ID, and needed one line.

A late run has to end, and no readout need report its blocks. It ends after 5 s in which no ID was claimed for it and no dispatcher said that it had more, and after the stores have then offered all that they hold.
That time was not tuned, and no promise rests on it: what comes later opens another run.

An offer can wait on a silent store while its fill finishes. Its blocks were worked out when it arrived, so waiting offers are placed afresh when a fill finishes.

## Two loose ends

**`--partial` took a used site for new.** If control, the readouts and two racks return empty and the third rack is silent, nothing that answers differs from a new site. Asking the readouts only narrowed that case,
so no check can close it. Starting an empty ledger without every store now takes the operator's word, `--new-site`. The readouts can still veto it.

**A late attempt could replace dead time that had been told.** Such dead time yields only to what a written-off store brings back, but an attempt that reached the store as it returned passed for that.
A test that offers the attempt at each 100 ms of the return showed told dead time changing. The store now takes no writes until it has offered all that it holds. An earlier note had rejected this,
since a site of two racks would stand still. But such a site stands still anyway while a whole rack is written off, and this adds only one inventory and one round.
Waiting until those offers are also decided would have been simpler, but they can wait on another silent rack without end. So the undecided ones are recorded, and a new leader knows them by name.

## What it gains

None of the faults above costs an event or changes a finished run now, in six tries of six. In the last, the further IDs (9,760 in one try) are decided in a late run.

`run next` was also given every 2 s through the 40 s of `reference.yaml`, in which farm nodes and control's leader are killed. Each row is an 8-core virtual machine, at `4a62ce6`.
Its top rate was bisected to 6% with one fill a step, and three fills then ran at 80% of that. Bare sockets were measured before and after.

| Boards | Bare sockets, events/s | Top rate | Runs begun in each fill | Dead, incomplete, undecided, prescaled or spilled | Worst residence, ms |
|---|---|---|---|---|---|
| Rings | 80,000, 105,000 | 47,400 | 19, 18, 18 | 0 | 235, 193, 205 |
| Rings | 80,000 | 42,300 | 18, 18, 17 | 0 | 756, 778, 736 |
| Rings, with up to 23% of the time stolen | 51,000, 74,000 | 30,600 | 18, 18, 19 | 0 | 307, 905, 873 |
| TCP | 76,000, 91,000 | 36,200 | 18, 18, 18 | 0 | 338, 235, 313 |
| TCP | 88,000, 85,000 | 35,200 | 18, 17, 18 | 0 | 512, 702, 705 |
| TCP | 95,000, 109,000 | 40,200 | 19, 19, 18 | 0 | 249, 439, 429 |

At `7ca02f0` three more fills each ran at 31,700 events/s through rings and 31,000 through TCP, with bare sockets at 69,000 and 90,000. Those rates are 80% of a top rate estimated from the shares above.
None lost or shed an event. One through rings failed its limit on residence, with 1,196 ms.

## What went wrong on the way

- The alarm on clocks advised `run next` to take up corrected clocks. That no longer does anything on the readouts, so it now advises a new fill.
- At first `run next` repeated its request for 30 s. It now waits as long as other commands do, and then says that its outcome is not known.
- `recover --lose-data` makes up an ended run for each number that it passes over. If that number had been a label, the made-up run hid the fill that was still being taken, and `run stop` found nothing to do. Such runs are no longer defaults.
- Blocks that no readout reported take their ranges from the claims, so unclaimed IDs between two claims fall to the later block. A simulated schedule then brought a result for such IDs, whose sheet named the earlier block.
  That block was empty and complete, so the result was deleted. The ledger now records those gaps, and places such results by their IDs. Placing every result by its IDs would need the manifests of filed blocks.
- A run's masks are cut from its fill's list. Twice that was wrong: a finished run's list changed when a late run came after it, and a mask that another replaced at a run's first ID was in no list.
- The outside checker fed each run with a beam of its own. It now feeds a fill, and reads it through its runs.
- `kestrel fill` followed only its first run, and `run next` had been refused for a run of set length. Reporting on the whole fill made it possible to measure the command under a scenario's load.
