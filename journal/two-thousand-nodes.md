# Production's nodes, as real processes

480 readouts, 2,000 farm nodes, 200 stores and three control nodes ran as processes on 27 to 37 virtual machines with 204 cores, with `bench/size/nodes.yaml`.
The machines' traffic goes through tunnels that use their cores, and their hosts took up to 60% of a machine's time. Each figure is one run.

## The site never started

After a minute control's leader answered nobody. It had 12,467 open files, its listen queue was full, and 42% of its time went on TLS handshakes.
A farm node made five connections, one for each call that it had open. Thousands of handshakes delayed the answers past the callers' 2 s, a call that timed out closed its connection, and its next try was one more handshake.
A model of 2,680 callers had passed ([capacity-runs.md](capacity-runs.md)), but its callers began over several seconds, and its leader had eight threads and no tunnel.
With 600 farm nodes the site did start, and a change of leader left 3,900 to 5,400 files open on each of the other two members.

| Option | Verdict |
|---|---|
| Let only a few handshakes compute at once | Not built. Open connections would be served, but by arithmetic 13,000 handshakes take 20 s after each change of leader, and most callers leave after 10 |
| One request for leases from each node, in place of three | Not built. It changes the ledger's protocol, and a late answer would still cost a handshake |
| **HTTP/2, with one connection from a node to a member** | Built. A call that times out ends only its stream |

The leader then held 2,750 files and answered from the start, on 1.5 to 1.9 cores. A connection that outlives its calls must be found dead in another way, so a node pings after 3 s of silence.
A small site with its leader paused and cut, and its stores cut for 4 and 12 s, ran with the old and the new program side by side. Both passed, and completed their blocks at the same pace.
Users' commands keep HTTP/1.1.

An idle farm asked for leases 3,000 times a second. The wait now grows with the site. It first grew to 11 s, and after a change of leader every idle node then reported that no leader answers,
because the new leader began the wait afresh within the same call. It is now at most 5 s. What the longer wait gains by itself was not measured.

## One slow readout machine held the start up

A builder has each new link carry some padding before it is used. One readout machine answered later than 3 s, so the builders hung up, called again and asked for their padding again.
That machine accepted 190,000 connections for the 60,000 that it needed, and after 90 s 1,459 nodes were still not ready. The padding is now asked for once.
On the same machines the site was then ready in 58 s, and that one accepted at most 84,000.

## The fill

The beam had 500 events/s for 80 s. The dispatcher was killed, then control's leader, and then a whole rack of farm, stores and control for 10 s.

| Readouts, farm nodes, stores | Dead time | Spilled, partly built | Worst residence | Drain | CPU seconds under beam: readout, farm, store, control | Leader's files, MB |
|---|---|---|---|---|---|---|
| 48, 200, 20 | 0 | 0, 0 | 357 ms | 1.9 s | 108, 472, 92, 89 | 318, 102 |
| 144, 600, 60 | 0 | 0, 0 | 856 ms | 5.4 s | 280, 1,011, 200, 144 | 861, 243 |
| 480, 2,000, 200 | 0 | 13,261, 1,779 | **6,473 ms** | 17 s | 932, 2,421, 381, 175 | 2,762, 618 |

No cost grew faster than the nodes. The drain is the time for which a segment stays open, which grows with the farm by design.
The largest fill kept every promise and passed its audit, but missed its expectations. Its worst residence was 960 ms through the changes of dispatcher and leader, 4.7 s after the rack's loss and 6.5 s after its return.
The report named one readout machine, whose host took 24 to 60% of its time then, while 320,000 links were closed and opened again. We think that this was the cause, and did not repeat the run to prove it.
At 2,000 events/s on only two readout machines, the middle size also spilled and shed, with no dead time.

A farm node that waits for a run takes 0.012 cores at this size, against 0.027 in the start that failed, when it was still opening links and calling control in vain. It still has 12 threads, and its judging processes five each.
It no longer rewrites metrics that have not changed; that was not measured by itself. The leader's processor time was not cut severalfold.

## The second attempt

These questions were written before the runs. One machine has neither the memory nor the cores for 2,683 nodes and a million links.

1. Does residence stay under 1 s with no spill, through a change of dispatcher, a change of leader, and a rack's loss and return?
2. Does a release of 500 MB reach 300 busy farm nodes without holding up the beam?
3. On a network of tunnels, whose cost falls on the processors, does packing help or hurt? A quarter of the site of [twice the rate](twice-the-rate.md) fits on the same machines.

The site had 65 machines of four cores, and no spill. Each row is one fill of `bench/size/nodes.yaml`, and none had dead time.

| Fill | Worst residence in all, ms | Partly built | Verdict |
|---|---|---|---|
| With changes 1 to 3 below. The dispatchers shared control's machines | 8,760. The change of dispatcher alone reached 1,863 | 4,055 | Failed |
| With 4 to 7 too, and machines of their own for the dispatchers | 1,672. The change of dispatcher reached 477, and the rack's loss 1,086 | 4,359 | Failed |
| With 8 and 9 too, and the readouts on the machines that a probe found fastest | **948** | 0 | Passed |
| The same with `nodes-hung.yaml`, in which the nodes hang | **737** | 0 | Passed |
| `nodes.yaml` again, with a later build on other machines | **570** | 0 | Passed |
| `nodes-hung.yaml` again | | | Stopped before its beam, to free the machines |

We had expected the links to the readouts to be the whole trouble, and mended those first. The first fill was then worse than before. Its trace showed that the dispatcher's duty changed hands dozens of times. Nearly every cause had one shape: thousands of nodes did the same thing at the same moment, and the beam waited behind them.

| | What happened | Change |
|---|---|---|
| 1 | A returning rack had 21,000 handshakes under way, and asked for 20 GB of padding | The whole farm opens about one link at a time for each readout. Padding is no larger than a slice at the site's rate |
| 2 | The dispatcher ignored the silence of idle builders. In a model, a hung rack still got 169 slices after it had been silent for a second | On a large farm, builders that have stopped pinging rank last. The model's rack then gets none |
| 3 | A million idle links were probed every 15 s, and each took up to four packets to close | Probes are rarer on a large farm, and a builder ends a link with one packet |
| 4 | Idle builders sent 7,400 pings a second, which with their tunnel kept the dispatcher's machine half busy | Pings are rarer on a large farm |
| 5 | A new dispatcher met thousands of handshakes at once, seemed slow, and was replaced. Its own starved builder held the oldest slices for 1.1 s | It summons 16 builders at a time, idle builders wait before they ask, and its own builder comes last |
| 6 | A host that had just restarted counted as reaching control, and took the duty while control was down for all | Only an answer from control counts |
| 7 | Every node tried every member of control ten times a second, and elections took 7 and 13 s | Nodes of a large site pause for up to 2 s. Elections then took 1 to 4 s |
| 8 | Each returning builder sent its list of unreached readouts 26 times a second, and the dispatcher searched each list 480 times | The list is sent once a second, and read once |
| 9 | After a rack's loss a write took 959 ms, while every idle builder looked for a new pair of stores | Idle writers of a large farm wait for a random time |

The changes were measured only in these three groups, and the layout changed with each group. The price is that a large farm is slower to come back: on these machines a rack's links took about half a minute to open, most of it while its processes were starting.
