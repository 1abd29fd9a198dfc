# A store's old machine ousted it

After stores were moved by copying their folders, the old machines took their numbers back at a change of leader.

**Found by** the second tester of the operator's tools. With one such store in each rack, 0 of 74 saved events could be read, and a backlog of 1,500 was closed as dead time.

**Cause.** A store was safe from another address only once it had called this leader, so the first caller won. Nothing compared the two disks.

**Fix.** The ledger keeps the address at which each store last ran, and its own last commit before the store moved there. A disk elsewhere that knows of no later commit is a copy that was left behind.
It is refused and named, unless control's site file lists its address and the store is silent, or the store is written off. No disk moves to an unlisted address until the old one has been silent under this leader.

**Test.** `TestAStoresOldMachineNeverOustsIt`.

**Cost.** A store that moves to an address which control's file lacks waits up to 5 s after an election.
