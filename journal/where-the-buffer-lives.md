# Where the buffer lives

## The problem

One event in 30 waits for stage two, perhaps for hours, and readout memory is freed as soon as it is parked. From then on
the buffer has the only copy, and it must outlive any number of farm nodes and any one rack of stores. Parking also has
to fit, with a failure or two, inside the readout's two seconds.

## What real experiments do

| System | Buffer | When a machine dies |
|---|---|---|
| LHCb Run 2 | The farm nodes' own disks: 1,750 nodes, up to 4 TB each | Its parked events are out of reach (inferred) |
| LHCb Run 3 | A separate store of 40 PB | Its redundancy could not be established |
| CMS | A RAM disk on each builder, with no deferred stage | Its events are lost (inferred) |
| ATLAS | Output only, on RAID | Readout is cleared after the decision, so the event is judged again |

## Options

These were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| The builder's own disk, as in LHCb Run 2 | Needs no network, but a dead node takes released events with it, and a backlog can only be judged where it lies |
| Its own disk and a neighbour's | Half the traffic, but losing the wrong two farm nodes loses data |
| Replicated groups of stores, each with a leader | An election of a second or more would stand inside the readout buffer |
| A chain: builder to store to store | Halves what a builder sends, which is small beside the 30 times more that it receives, and adds a hop and a way to stall |
| **The builder writes to any two stores in different racks, and moves on any trouble** | No agreement on the hot path. The price is a few lone segments after each fault, which the ledger copies or collects |

## When to move

A timeout alone cannot tell a stopped store from a busy disk, and writing everything again makes a busy disk busier. So a
builder moves only to a pair that has just created and synced the new file. It starts looking after 75 ms of silence and
moves at 150 ms, or later if recent syncs were slow. If every store is slow or paused there is nowhere to go, and it stays.
Planned moves work the same way, so they never land on a dead store, and a suspect can be asked again after a second at no cost.

Each copy has a connection of its own. Closing it seals the segment, and a connection that a cut has killed is never reused.

Measured with six store processes and 16 writers of 300 parcels a second, 1 GB/s to one disk in all, on a 32-core machine
that other jobs were using too:

| Fault | Worst wait for confirmation, ms: buffered, as built | With `O_DIRECT`, three runs | Written twice, MB, as built |
|---|---|---|---|
| None | 598, and 34 in a quieter minute | 32, 35, 86 | 21, and 0 |
| One store stopped | 223 | 170, 233, 373 | 17 |
| One rack stopped | 294 | 222, 184, 317 | 59 |
| One store killed | 118 | 448, 133, 132 | 4 |
| One store's writes failing | 105 | 96, 165 (two runs) | 1 |

The buffered figures are one run, at a load average of 72. The aim was about 200 ms for a stopped store. The simulation
meets it and the best real runs do; the figures need taking again on an idle machine.

With all six stores stopped for 4 s, at a tenth of that rate, the oldest parcel was confirmed 40 to 76 ms after they woke.
Of the 192 MB then waiting, 77 MB were written twice. The guess was a race between the new pair's first reply and the old
pair's acknowledgements, and the simulation does show that race. Giving the old pair a head start of 100 ms removed it there,
but on real sockets only brought the figure to 55 MB. The rest is unexplained.

## Room

Stores tell writers their room in every acknowledgement, and refuse outright only 2% later. Reserving room for each writer
was rejected: one parcel parked unjudged can be tens of megabytes, and hundreds of such reservations exceed a small buffer.
A parcel with no events passes those that wait for room, since ALICE froze when later data held back the messages that would
have finished earlier data.
