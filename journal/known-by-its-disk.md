# A store is known by its disk

## The problem

The site file numbered nodes by their places, and the number chose both the node's folder and its records in the ledger. The manual said to retire a store and then take it out.
With four stores on machines of their own, doing that to store-0 moved the other three up one place. Each started on a new, empty folder beside its old one, and 0 of 134 saved events could be read.
Nothing was deleted, but nothing said what had happened.

By reading, the same shift gave a retired farm node's standing to the node after it, and would strand a readout's spill or a control node's log.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Refuse a file that disagrees with the folders, and add an `index` key | The obvious edit still stops every store, and each later edit needs numbers kept by hand |
| Each machine remembers the last site table, and renumbers the new file from it | A new or emptied machine has no table, and would disagree with the rest |
| An empty store asks control for its number before it starts | A store that returns empty while control is down would take no writes |
| Control translates addresses to numbers, and stores never learn theirs | Two disks that change machines would be taken for each other, and logs would name the wrong store |
| **The disk has the number, and control corrects an empty one** | Chosen |

## The rules

1. Beside its nodes' folders, a machine records which node last ran at each address. The record is not inside the node's folder, so a folder that was carried here is seen to be a stranger, and a wiped one keeps its number.
2. The ledger matches its records to the file's entries by address. An entry with an unknown address takes the record of its place only if no other entry has it and it is not retired. That is a host edited in place.
3. A disk that belongs to the ledger keeps its number at any address. If the file has another store there, the two exchange addresses, so that a control node with an empty disk still waits for one store at each listed address.
4. An empty disk starts under a guess and takes writes at once. Control tells it the right number, and it renames its folder and starts again in the same process.

A farm node has no disk, so its number still follows its place, and only its standing follows its address.
A readout's place says which boards it serves, and a control node's is part of the quorum. For those the file is refused when it would strand a spill or a log.

## Result

`TestStoresKeepTheirNumbersWhenTheSiteFileChanges` takes out a retired store, then empties one machine and adds another, then exchanges two disks and empties control's. The run reads the same after each step.

Racks that the file leaves to take turns still shift with the entries. The ledger then copies what has come to lie in one rack.

## Entries that shift, and when a store can be retired

This detail comes from [the manual](../docs/deployment.md), which keeps what a user must know.

`kestrel ROLE --site site.yaml --index 7` runs a single node. Taking an entry out of the file shifts the numbers of the later ones. So if a farm node or store is given a number that belongs to another machine, or to a running neighbour, it runs as an unused entry of its own machine.

A store's retirement is refused unless other stores in two racks, not counting drained ones, can still take writes. It is also refused for a store that is written off, and during a fill for the last farm node or the last two racks that are known to work. A silent store can be retired only between fills, and only if it holds no segment and no data is destroyed.
