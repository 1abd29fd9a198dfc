# Live histograms

## The problem

In a trial, one board's gain was halved for 45 s. A protected line lost a tenth of its events, and nothing showed it. The only histogram was `Spec.Plot`: for Go only, of saved events only, with fixed bins, and in every heartbeat.
Rule 35 of the design bounds any cure: no histogram may change a decision or a menu's version, delay the beam, or send an event to `debug`.

## Declarations travel apart from the menu

Every cache of menus is keyed by version, and the ledger keeps the first text of each. So an edit that changes only histograms would have been "nothing to do". The options were weighed by reading, and only the third and the last were built.

| Option | Why not |
|---|---|
| Make histograms part of the version | Adding a plot would split a run's decisions, and need a move of the backlog |
| Replace the stored text | Every cache on the readouts, the farm and the destinations would need an edition. A version with a line off would keep the old text |
| One set for the whole site | A backlog under the last menu would lose its histograms at a switch |
| A record beside the ledger, written when a file is stored | Built first. A command stores its file before it can be refused, so a refused switch changed the histograms. And `recover` reverted every edit |
| The same, with the file stored once more after the command | The two steps can be parted by a fault, and a run's first events would miss its histograms |
| A record in the ledger, for each menu with all its lines on | Chosen. Storing a file returns its histograms. The start, switch or move brings them back, and writes the record in its own commit |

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

## Edits, plots and tables aside

This detail comes from [the manual](../docs/histograms.md), which keeps what a user must know.

A Go algorithm's `Spec.Plot` declares one more, in each menu that uses the algorithm. It takes the saved events in which a line ran the algorithm. Its bins are 1 wide below 32, and up to 6% wide above. The reference menu's `dimuon_mass_mev` is one.

A version has the histograms of the file that was last stored under it, by `menu switch`, `run start --menu` or `stage2 move`. The farm follows within 2 s, or 15 s on the largest sites. They also apply to that menu's backlog, and while lines of it are switched off. `kestrel menu show` prints the present ones, and `kestrel history` says who edited them.

Any other table is computed *aside*: from a copy of the event, in another process, at idle priority. That takes at most 1% of the workers' time, or up to 50 events a second for each, and skips the events that it has no time for. It may skip most of them, above all while a backlog drains. It also skips incomplete events, and takes no sample while [events are built in two steps](../docs/overload.md). It gets the [payloads](../docs/calibrating.md) that the event has at that moment, and the default for any other condition.

An algorithm that crashes or hangs aside affects no decision, and no histogram of another table. Its own histograms lack that event, and skip the next ones for a while. A farm node's log names it, with the words "on the side".

A menu without histograms adds nothing to an event's time. Each farm node only asks control whether there are any, once a second, or every 10 s on the largest sites.
