# Agreeing with systemd, Linux, etcd and OpenSSL

The nodes were read against the manuals and sources of what they run on. This entry has the faults that this found, and what was chosen. Figures are single runs on a shared 32-core virtual machine.

## systemd

The units were checked with `systemd-analyze verify`, and their kills imitated by a script. They have not run under a real systemd.

- `KillMode=mixed` ends a unit's whole control group, which `setsid` does not leave. A readout under a copy of the farm's unit took its ring with it: 1,073 of 7,000 events were lost, and none under `KillMode=process`.
  Readouts now have their own unit. It restarts after 100 ms, since the earlier 1 s was the whole allowance of a 2 s buffer. It has no `PrivateTmp`, which removes `/tmp` under a program that stays.
- `systemd-time-wait-sync` has no timeout, so with the time server down no node started. A bounded `ExecStartPre` would have delayed every restart of a readout. A separate unit waits 30 s, once for each boot.

## Pages

`MADV_POPULATE_WRITE` is from Linux 5.14. The choice was between falling back to touching each page and always touching them. With four threads, three times each:

| 1 GiB | `madvise` | Touching |
|---|---|---|
| Private | 23 to 44 ms | 25 and 30 ms, and 793 ms the first time |
| Shared | 79 to 184 ms | 165 to 302 ms |

That is paid once, at a start, so there is one path and no fallback. The touch adds zero atomically, since private memory may be in use.
A file on hugetlbfs is now mapped at the edge of its own page size, which `fstat` gives.

## Memory

The check counted 48 MiB for any node. Idle farm nodes took, as proportional set size in MiB:

| Readouts | Workers | The node | Its judging processes |
|---|---|---|---|
| 2 | 3 | 102 | 40 |
| 8 | 7 | 159 | 86 |
| 48 | 9 | 240 | 107 |
| 2 | 33 | 159 | 389 |

So no single figure would do. The check now adds up the slots, the chunks and 6 MiB for each judging process, and a test compares that with a real node.
A ring that has outlived its readout is already missing from `MemAvailable`. The lock that its board program holds on the readout's folder says that it exists. Reading the program's own size would need the right to inspect it.

## etcd

A compaction walks every key, and etcd's timer starts one every 30 s whether or not the last has ended. With 1.75 million keys, on two cores, and a small commit every 20 ms:

| Keys in a batch | A compaction takes | Slowest commit |
|---|---|---|
| 1,000, etcd's default | 25.4 s | 7 ms |
| 10,000 | 7.3 s | 105 ms |

A larger batch only moves the size at which they queue. So the leader also starts each compaction itself, after the last has ended.

Defragmenting blocked a member for 8.6 s at 512 MB, and a commit times out after 7 s. All members reach the threshold together. Now only a follower defragments, and only while all the others serve.
Handing over the leadership first was not built: it ends a term too, and the leader's file reuses its free pages. The alarm `ledger_large` therefore goes by the bytes in use.

## Smaller ones

- `TCP_RTO_MIN_US` set after the handshake left timeouts of 204, 204, 164, 136 and 116 ms for the first round trips, and each segment has a new connection. Set before it, they were 56 ms throughout.
- A file that could not be opened for its permissions counted as damaged. It now raises its own alarm until it can be opened.
- OpenSSL applies name constraints to a common name with a dot, unless the certificate has a DNS name. Users' certificates now have one, and still cannot serve.
- The alarm for damage lasts 15 s, and Prometheus's rule for warnings waits 2 minutes. A rule on the count of damaged files replaces that for disks.
- One flag said whether a builder was ready, and an old connection that ended late cleared it: 35 of 2,000 builders stayed "not ready". The flag now belongs to the connection.
