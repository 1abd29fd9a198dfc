# How fragments reach a readout

## The problem

The generator ran inside the readout, so every rate had been measured on a path that no real board could take, and a killed readout
lost all that it held. The path for real boards, one TCP message for each event, reached 7 million fragments a second of the 30 million needed.

## Whose memory

The memory has to outlive the readout's process, and nothing else. One GiB, on a kernel whose `shmem_enabled` is `never`, one run each:

| Memory | Mapped again and read, s | Unmapped, s | When every process is killed |
|---|---|---|---|
| A file in `/dev/shm` | 0.134 | 0.128 | Stays until someone deletes it |
| The same, after `MADV_COLLAPSE` | 0.006 | 0.0003 | Likewise |
| A memfd | 0.142 | 0.136 | Goes |
| **A memfd, after `MADV_COLLAPSE`** | 0.005 | 0.0002 | Goes |

I expected that shared memory would get no huge pages here, and that the two kinds would differ. Neither was so. `MADV_HUGEPAGE` does nothing under that setting, but a
collapse works, given one page in each range and a mapping aligned by hand. With small pages, the death and return of a readout with 7.5 GB would take two seconds, all of its buffer.

So speed did not decide. A memfd cannot leak, cannot outlive a reboot, and is not bound by a container's 64 MB of `/dev/shm`. The price: a driver must pass a descriptor, and if
it dies together with its readout, the ring is gone. Each packet has its run's start time, so a ring that outlives a wipe is still of use, and one from another site is passed over.

## Marks on a socket, not in the ring

The first plan had marks in the ring. A full ring then could not say that the beam goes on, and a wiped readout could not learn of boundaries that the ring no longer held. Both needed
a second channel. With marks on a Unix socket, the ring and TCP are one protocol with one implementation, and a mark is also the wake-up, so nobody polls. None of the alternatives was built.

## Joining before the buffer

Several rings or lanes are joined into one record for each event before the buffer sees them. The buffer's index, the spill's format and the grants stayed as they were. Keeping each
feeder's data apart would let a waiting feeder's data spill, but [the wait ends](late-lanes-and-overflow.md) at half of its ring, before any spill must start.

Two mistakes were found by reading, not by a run. Lateness was counted by the clock, so after a pause of the readout every lane but the first looked overdue; it is now counted in the readout's own ticks.
And after a restart one ring may have freed an event that another still has. Such an event reads as lost, since half of it would be judged `incomplete`.

## Sending again

A restarted readout could have kept its head, with a list of holes that feeders may fill. Instead the head goes back to the boundary before the first event that it lacks, be that a hole in its spill. Grants beyond the head
are answered "not yet" anyway, and feeders of version 1 that go on from `taken_id` send the right events without knowing why.

## When the synthetic boards end

At first they ended 11 s after their readout. A fill that killed a readout for 12 s then lost every event of the outage, though the ring had room for all. They now wait for a minute while any control node answers.

## What it costs

`building.yaml` at 96,000 events/s, three runs each in turn, while bare sockets gave 128,000 to 161,000:

| | CPU-s/GB | Generator and readouts, CPU-s |
|---|---|---|
| `6fac9ee` | 1.45, 1.33, 1.32 | 152, 139, 139 |
| `eae9b0f`, with rings and that day's other changes | 1.57, 1.57, 1.56 | 173, 173, 172 |

One profile of each, on a loaded machine, shows the same time in writing and sending bytes, and more in switching threads. Each mark now wakes two more.

One board reached only 24 to 27 MHz while one goroutine sized all packets before the others filled them. With that shared out too (`b1d383e`) it reaches 30. A whole fill of
one board at 30 MHz lost half of its events either way, because the farm spends 1 µs on each; so `BenchmarkOneBoard` has builders that only fetch.

## What TCP costs

On 8-core virtual machines the whole job's top rate through TCP feeders was 76% to 81% of that through rings, each taken as a share of its machine's bare sockets
([the fills](fills-and-runs.md#what-it-gains); the lower figure uses the first probes, and the higher the mean of both). The feeders ran on the same cores.

A profile puts the difference in the kernel. `sendfile` and the loopback delivery under it are 52% of the synthetic detector's time. Reading the connections is 31% of the readout's, and half of that is the one copy into the inbox.
Kestrel's own code on that path is a few percent. Five changes were tried, each in four fills of 24 GB with no menu, in turn on one machine. The farm does the same work in all, so its time shows the noise.

| Mean CPU-s | Feeders | Readouts | Farm |
|---|---|---|---|
| Rings | 2.3 | 6.6 | 8.8 |
| Two lanes and `sendfile`, as built | 6.6 | 10.8 | 8.4 |
| One lane | 6.2 | 9.9 | 8.0 |
| `vmsplice` of all of a mark's packets | 5.8 | 10.9 | 8.1 |
| `TCP_CORK` around each mark's packets | 6.6 | 10.4 | 8.3 |
| `SO_RCVLOWAT`, to wake the readout once for a packet | 6.9 | 11.3 | 8.9 |
| A plain `write` | 10.2 | 10.6 | 8.5 |

None gains more than the farm's time varies, so none was kept. The hop costs 0.36 CPU-s/GB, where bare sockets on such machines cost 0.54 to 0.94. What is left is a second pass through the kernel's TCP, with its one copy.
Half of that is the sender's, which a real feeder pays on its own machine.
