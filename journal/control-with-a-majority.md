# Control goes on with a majority

## The problem

A member that starts [does not trust its own disk](control-rejoin.md). With no live quorum, it waited for every member. So one dead member and one restart left the site without a leader until a person came, and so did a power cut that killed one machine. The idea was to let the stores' mirrors prove that a restarted member is current, and then let it vote.

## The mirrors cannot prove that to raft

Take three members, with C leading in term 5.

1. B lags at entry 100. C and A commit entry 101, and C applies it. No store has mirrored it yet, which is true of every commit for some tens of milliseconds.
2. C is cut off. A restarts on a disk from before entry 101.
3. A and B both have all that the mirrors have, so the proof passes. They elect B in term 6, and commit another entry 101.
4. C returns. It has applied a different entry 101, and raft never takes back an applied entry.

Nothing that A, B and the stores can see tells this from the harmless case in which C never made entry 101. The mirrors know nothing of votes either, so an old disk can vote twice in a term. This counter-example was worked out on paper.

## They can prove it to the ledger

The ledger needs less than raft does. It tells no user and deletes nothing before a commit is mirrored, and each new leader checks itself against the stores. That is how it survives a restore of all control's disks from a backup. So losing entry 101 is harmless. The harm is only that C later mixes two histories.

| Option | Verdict |
|---|---|
| Let the member vote once the stores vouch for it | Unsafe, as above |
| Keep each member's last index and vote in shared memory too | It covers a restart of the process, but not a reboot or a power cut |
| Mirror each entry before raft counts it | Stalled stores would then stop all commits, and so `run stop` too |
| Keep the cluster, skip many terms, and refuse C's messages | C takes up the new term from the first message that it hears. A fence that holds is what etcd's cluster ID already is |
| **The majority founds a new raft cluster, from its newest log** | Built |

Only the last was built. The member with the newest log is the founder. After 10 s, and once the stores vouch for that log, it draws a new cluster ID and offers its database and log. A member takes the offer by raft's own rule for a vote, with its server stopped. So with sound disks no committed entry is lost, and with an old disk only unmirrored ones can be. An old disk never votes, because it has been replaced first. C is refused by its cluster ID, and rejoins as a member of another founding always has.

The stores are asked twice. The ledger's own check after the election is the proof. The founder's simpler check before it serves another end: a ledger that is found stale needs `kestrel recover`, whereas waiting for C would have needed nobody.

## What was nearly wrong

- **Two members of the earlier founding outvoted the newer one.** The rule for foundings went by count. After a refounding, the absent member and one rolled-back disk are two logs of the old founding, so a single disk fault would have lost every commit since. Foundings that are linked now keep their members' IDs, the new one skips 65,536 terms, and the newest log decides.
- **A member that fetched the founder's state twice** could have voted in between. Each gets it once.
- **Two damaged disks beside a sound one waited for ever.** The test that tries all 3,375 mixes of three reports found this. It was so before, too. Such a site now refounds, if the stores vouch.

## What was run

| Test | Result |
|---|---|
| Real members that commit a counter: 20 random rounds each on three and five members, with kills during refoundings, and a wiped or old disk in each round | 30 refoundings, and none of 3,069 commits was lost or made twice |
| The checker's drill `majority`, with cuts and power losses, on eight seeds | Six held every promise. One found [a late stop](bugs/a-stop-was-placed-long-after-its-record.md), and held after the fix. In one, the machine ran out of process IDs, and that seed held when it was repeated |
| Two scripts of the simulation, with 40 seeds each. The majority lacks unmirrored commits in one and mirrored ones in the other, and the old leader wakes up afterwards | Every promise held, and each script catches its planted bug |

The simulation has no raft, so it shows only that the ledger bears what a refounding can lose. The rule itself is tested on real etcd.

From the restart to the next leader took 13 s beside a killed member, and 21 to 28 s beside a paused one. Each survey of the members waits 3 s for one that hangs. Both waits [are now shorter](bugs/a-majority-waited-for-a-dead-member.md) for a member that was already down.

## What still needs a person

If the stores know of commits that no running member has, control waits. That takes a missing member and an old or empty disk together. [The manual](../docs/control-quorum.md) has the steps.
