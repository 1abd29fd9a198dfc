# A third copy of saved events

## The problem

Any two stores in different racks shared some archives. In a trial on six stores, wiping two of them 3 s apart destroyed 34 of 502 saved events. Saved events are what the experiment is for, and they are small: 15 TB for a fill, beside petabytes of buffer.

## The options

| Option | Judgement |
|---|---|
| Three copies of everything | It would take half as much again of the disks' writing and room. The ledger's rules on dead time all assume that one rack is lost, and would have to change |
| Stage two writes each archive to three stores | A block could not complete while one of three racks is down, or it would need a second path for that case |
| Repair makes the third copy | Chosen. The same rule also gives old blocks their third copy, replaces a lost one, and catches up when a rack returns |

So "saved" is still told at two copies, and no rule that deletes a buffer segment or decides an event has changed.

## What else had to have three

A third copy of an archive is of no use if nothing says where it is. Manifests were already copied to many stores. The ledger, with the menus, was already mirrored in every rack up to five, but nothing waited for the third mirror. `scrub` now does.

Results hold saved events too, until their block completes. Most live for a moment, and to copy them all would be waste. So a result gets its third copy only if it exists when a scrub is asked for.

A scrub cannot wait until no archive lacks its third copy, since under production's beam one always does. It waits for the files that existed when it was asked for, and for the archives of blocks that then had results.

## Racks that are away

With three racks and one of them silent, no third copy can be made. If every archive then counted as short, none could be filed, and the leader's memory would grow for as long as the rack was away. So the rule has two numbers. Repair makes as many copies as there are racks that can take one. A file may keep as many as there are racks at all, so the silent copy stays on record.

Once a third rack is back, the ledger finds the filed archives that lack a copy from the counts in their volumes' records, and reads no other manifest.

## What the simulation found

Half of the simulation's schedules now run with three copies, and demand three racks at their end. The others keep two, since a third copy hides some mistakes that cost the second. The simulation found two mistakes of mine.

- A copy on a destroyed store stayed on record, and was shown to readers as a place to read from. Readers are now told of a silent copy only if fewer than two racks answer.
- A copy on a faulty disk kept its place, although repair had replaced it in the same rack. The archive was filed with three copies in two racks, and so passed for complete. A copy now keeps its place only if it is alone in its rack.

## What is left

When a block completes after a scrub, its results are deleted as soon as its archive is on two racks. Events that had three copies then have two again, until repair's next copy. The same happens when a block is freed. Keeping the old files longer would not be enough, since the ledger cannot go back from an archive to its results.
