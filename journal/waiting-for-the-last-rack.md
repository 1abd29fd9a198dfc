# Waiting for the last rack

## The problem

A restarted readout reports events as lost that it may have released. The weak verdict on them waited for every store's offers, but
gave up on the last rack after 10 s, since that rack might be gone for good. If another rack had lost its disks, the silent one had the only
copy of the released result, and a pause of 11 s turned saved events into dead time. The simulation's checker excused that.

The excuse hid little, because the simulation's faults last 8 s at most. A new fault loses rack 0, silences another rack for up to 24 s
and restarts readouts, all at once. With it, and the timer put back as a planted bug, seed 972 ends a released event as dead time.

## No timer can be right

Take two histories after a power cut. In one, rack 2 is destroyed and the rest is sound. In the other, rack 2 is slow to start, and rack 0
has come back with a disk from 20 s earlier. Control may have heard nothing in those 20 s, so every message that it gets is the same in
both. The first needs the weak verdict to win some day, and the second forbids it. Only someone who can look at rack 2 can tell.

## Options

| Option | Verdict |
|---|---|
| A longer timer | Moves the window and keeps it |
| Always wait for all stores, or an operator | Sound. But one dead store and one readout's restart would keep blocks open until someone acts |
| Wait only if a store is seen to be empty | Misses a rollback, which cannot be seen |
| Readouts sync each release before they free memory | Puts an fsync on the hot path, and a wiped readout still forgets |
| Let a late result replace the weak verdict | A decision would change |
| **Do without one rack only if every other store has run on, unbroken, since before the run** | Built. A wipe or a rollback needs a restart, and the ledger sees each store's boot number |

The ledger stores the boot number, and the run in which it last changed, so a new leader knows as much as the old. With a rack down and the
others unbroken, weak verdicts now win after one round of offers, in under a second of the ledger's test, where they took 10 s.

The unit is the run. A block would be finer, but the ledger cannot tell which block the beam was in when a store restarted without trusting
clocks, and boards set their own beam time. The price is that one restart of a store makes the rest of that run wait for the last rack.

## What else turned up

- A retired store counted as gone once it was silent and the ledger knew of nothing on it. It can hold parcels that it has not offered, so it
  now counts in the runs that knew it. That needed the dispatcher to ignore lists of stores from orders older than its run.
- A store that is written off has lost its copies just as a wiped one has, so it too makes the ledger wait for the last rack.
- A store whose disk is full for good answers, but cannot seal its open segment and so never ends its round. The timer had covered that too.
  After 30 s it is named as awaited, and may be written off though it is alive. Those 30 s raise an alarm and decide nothing.

Of 10,000 schedules with the new fault in the mix, 931 awaited a store, and in 742 the operator had to write a destroyed one off.
