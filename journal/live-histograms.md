# Live histograms

## The problem

In a trial, one board's gain was halved for 45 s. A protected line lost a tenth of its events, and nothing showed it. The only histogram was `Spec.Plot`: for Go only, of saved events only, with fixed bins, and in every heartbeat.
Rule 35 of the design bounds any cure: no histogram may change a decision or a menu's version, delay the beam, or send an event to `debug`.

## Declarations travel apart from the menu

Every cache of menus is keyed by version, and the ledger keeps the first text of each. So an edit that changes only histograms would have been "nothing to do". The options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Make histograms part of the version | Adding a plot would split a run's decisions, and need a move of the backlog |
| Replace the stored text | Every cache on the readouts, the farm and the destinations would need an edition. A version with a line off would keep the old text |
| One set for the whole site | A backlog under the last menu would lose its histograms at a switch |
| A record beside the ledger, for each menu with all its lines on | Chosen. If the record is lost with control's disks, the stored text counts again |

The record is the menu cut down to its releases, constants and `histograms`. That text parses to a menu with no lines, which is just what is needed to compute the tables.
A stored menu's histograms are never read when it is parsed for judging, so they cannot make it unrunnable. In a new menu they are read by a copy of the parser, and their errors count only after the release has been chosen. Otherwise a histogram's algorithm could have chosen the release, and so the version.

## Tables that no line computes

`muons` runs only in events with two stubs, so a histogram of whatever tables happen to exist is no sample "before any rejection". Computing the table in the beam's worker would let a hang there set an event aside.
So a histogram is filled in passing only if the menu proves that its table exists in every chosen event. Any other gets a copy of the event in a side worker, under an engine host of its own. With a shared host, the beam could have been given the side worker's engine, since that may have all the beam's algorithms and more.

Two biases needed rules. Under early prescales, a dropped line's table exists only if another line has passed the event. While events are built in two steps, the whole ones are the interesting ones.

## Counts

Heartbeats go up to four times a second, and carry the orders. Counts have their own call, every 1 to 10 s by the farm's size. A node keeps them by block, asks where the runs begin, and then sends one sum for each run.
Control answers a report only once its commit is stored, and the node repeats it until then. That needs no record for each node. Through a kill of the leader, a run of 33,000 events had 33,000 in its histograms. A report counts twice only if the leader dies between its commit and its reply.
The records ride on the ledger's commits. A goroutine with commits of its own was rejected, because any failed call ends the term, and a recovery cancels such calls just before it stores its ledger.

## Measurements

The machine's load was 35 to 200 on 32 cores throughout. The fills had 6,000 events/s for 30 s, and two farm nodes on four cores.

| Farm, with 200 histograms | In passing | Aside, in the node | Aside, in its workers | Of 18 s |
|---|---|---|---|---|
| First version, one event in 100 aside | 0.33 s | 0.26 s, and more garbage | 0.31 s | 5 to 6% |
| Reused copies, and a loop for each histogram in place of one for each row | 0.32 s | 0.23 s | as before | 4.6% |
| The scenario takes one event in 1,000 aside | 0.34 s | 0.01 s | 0.21 s | 3.1% |

About 0.19 s of the workers' time is their start, so the lasting cost is 3.7% in the second row and 2.1% in the third. The target was 3%. The second row misses it, and the third meets it only without the start, and only because the scenario was changed to take a tenth as many events aside. That is no gain in the code: an event aside costs 0.2 ms, which is twice what the farm spends on an ordinary one. That cost is capped at 1% of the workers' time, but these workers were four fifths idle.
I had guessed that the division in finding a bin was the cost in passing. The new loop gained little, and the totals of the profiles differ by less than their noise.
The fills' own totals agree, but say less: 18.8 to 19.5 s in five fills with histograms, and 18.3 to 19.2 s in three without. With only the reference menu's plot, the profile has 0.02 s in this code.

Control's leader took 0.59 cores for 2,000 nodes with all 34,626 cells full, when each count carried the gap before it. Marking only the empty stretches cut a report from 106 to 72 KB, and with a tighter decoder the cost is 0.40. Real reports are sparser.

The ROOT file was read with uproot, and the JSON with hist 2.9.1 and boost-histogram 1.6.1. A run's histogram of the J/ψ line equalled NumPy's of the exported events.
