# Faults of the machine under a node

A review against Linux, etcd and DNS found faults that no simulation draws. These are the choices that they forced.

## Names

Every dial looked up both hosts, within 1.5 or 3 s, and Go waits 5 s on the first name server. One silent server of two stopped all building.

| Option | Why not |
|---|---|
| Resolve once, at start | A machine replaced under its old name would need every node restarted |
| Longer dials | 5 s is more than a readout's memory lasts |
| **Keep the last address, refresh it in the background, and ask the next server after 200 ms** | Chosen. A dial waits only for a host's first address, and the first dial after a move goes to the old one |

## Moving control

etcd derives its IDs from the founding addresses and keeps the addresses in its database. Its own way to change one needs a quorum, so it cannot move a
lone member or all three. Each member now writes the site file's addresses into its own database before every start, and an empty member learns the IDs from the others.
Disks of earlier releases need no migration. A member that has moved works before the others restart, since etcd sends over whichever side's connection exists.

## Stale connections

etcd sets deadlines on its streams through a dialer that Go ignores once `DialContext` is set, and offers no hook. So a cut of 60 s cost 48 s more, in TCP's backoff.
Deadlines on the listening side would leave the dialling side stuck. A local relay would need the same URL on every machine, because snapshots carry the members' URLs.
Instead a member restarts its etcd server, on its own disk, when it has had no leader for 3 s although new connections reach a majority.
That rule alone passed its test and still cost 47 s after a real cut: one member heard the new leader, and was not heard. So after a cut a member must also prove that it is
in the quorum. Six cuts of 60 s between all three members then cost 1.8 to 4.5 s, on a busy machine.

## The quota

Past etcd's quota no put succeeds, so no leader could raise its fence and nothing could be read. The quota is now off, and an alarm comes at 4 GiB.

## Disks

- A list of the errors that mean damage had missed four. The list is now of those that do not: a missing file, and a process short of memory or descriptors.
- A bad sector reads as zeros, so it costs the records on it and two such copies mend each other. A read with no good block still fails: a disk that is briefly away must not look destroyed.
- On ext4 a name with a damaged inode can be neither removed nor renamed over, so its replacement takes a second name.
- The time until a disk is full comes from the growth of results and archives. Free space is no guide, since the buffer comes and goes in it.

## Event weights

Generators' weights can be negative, which a beam cannot show. Drawing by their size would change the events of existing scenarios. So they are reported and not applied.
