# A new leader continues the mirrors

## The problem

A new leader gives out no work and confirms no command until its first commit is mirrored on two racks. It began every mirror
with a snapshot of all records. With four hours of backlog that was about three quarters of a pause of 128 s.
[Pages](paging-the-backlog.md) shrink the snapshot, but it still grows with the site's history and with its number of stores.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Finish two snapshots before starting the other three | It would about halve the pause, which would still grow |
| Continue a mirror only if it has exactly the last commit | Under load the mirrors are always some commits behind, so this would hardly ever apply |
| Ask etcd for the changes since a revision | It ties the ledger to etcd's compaction, and the simulation's quorum would need a history too |
| Compare checksums of ranges of keys with each store | The store would have to understand the records, and hold them in memory |
| **Store with each commit the keys that it changed, until all mirrors have it** | Built. It costs one more record for each commit |

## What makes it sound

- A mirror is continued only if its position, era and number alike, is that of a listed commit, and the lists from there on are unbroken.
  So the mirror is a prefix of this leader's history.
- Commits that a leader makes before it knows that its ledger is current have no position, but are listed too. Otherwise a leader that
  died in its first moments would leave changes that no mirror ever gets.
- The lists are not mirrored. A recovered ledger, and one that an earlier version stored, therefore have none, and write snapshots.
- The catching up is one frame, which includes the new leader's first commit. The mirror is thus always exactly some commit, and the term
  is mirrored before it names a segment.
- The store reads its whole mirror back first, since frames behind a damaged one could never be read. Only a store that still has the
  file open continues it, so nothing is ever appended after a crash.

## What it gains

Less than we had guessed, because pages came with it. With three days of backlog in pages the ledger has only 8 MB. In three alternating
runs of `BenchmarkDeepBacklog` on three shared cores, the first command was confirmed 0.41, 0.26 and 0.25 s after the first status, and
with snapshots 0.88, 0.75 and 0.49 s after it. We did not measure it by itself without pages, or with years of history.

## Renewals

The leader had a second limit, in its calls. Each of 4,000 leases was renewed twice a second, which made 7,700 of the leader's 10,700
calls a second, and the stores' calls queued behind those for the ledger's lock. A node now renews all its leases in one call, once a
second on the largest sites. Renewals, requests for work and heartbeats also queue among themselves, so at most two of them wait for
the lock ahead of a store or a commit.

These are three alternating runs of `BenchmarkControl -speed 2 -measure 30s`, each on 32 cores of its own. The two changes were measured only together.

| | Before (`cc10e1e`) | After |
|---|---|---|
| Renewal calls a second | 14,600 to 15,600 | 4,000 |
| Leader's cores | 9.1, 8.4 and 8.0 | 7.9, 7.0 and 6.4 |
| Slowest 1% of the stores' calls | 352, 225 and 113 ms | 76, 50 and 50 ms |
| Slowest 1% of the commits of tasks | 770, 336 and 135 ms | 88, 56 and 60 ms |
| Slowest 1% of the renewals | 193, 88 and 40 ms | 836, 143 and 84 ms |
| Half the leases are held again after the leader's death | 4.8, 4.2 and 4.7 s | 5.3, 4.0 and 6.7 s |
| Blocks closed a second, of 2 | 1.35 to 1.38 | 1.41 to 1.42 |

Neither version closed two blocks a second in those first 30 s, although every lane held a lease. We guess that the lanes were busy
with hedges from the idle start. One run of 65 s did 228 tasks a second of the 240 needed, and the successive peaks of open blocks were
77, 82, 84 and 85. So the lag levels off, but that run was too short to show it flat. The model's lanes can do only 258 tasks a second.

## A change of leader

This detail comes from [the manual](../docs/architecture.md), which keeps what a user must know.

- A new leader continues the same mirrors. The records of closed blocks and of [a long backlog](../docs/backlog.md) are filed on the stores, so a change of leader takes seconds however much the site holds.
  - A control node checks its database against a checksum of the records before it uses the database, or lets another node copy it.
  - The leader hands its office to a follower if only that follower can be reached by an unmasked readout, by a store, or by half of the live farm.
