# One account of losses

## The problem

At `6bf5b62` the banner, the alarms and the history each had their own idea of a loss. Working the page as a shift crew would gave these:

| What happened | What was shown |
|---|---|
| A readout was dead for 30 s, and 23,552 events lost their fragments | "Live time 100%" throughout, and the loss dated at its return |
| 9,511 events were dead | 18,366, which the history kept |
| The buffer stayed full | 3.3 times the true dead time |
| A frozen readout overflowed after its run's stop | "Lost 20,185 events", for a run that lost none |
| 17 s in which every event was incomplete | "1.61%", the alarm's last message |
| Prescales dropped events while stage two was held | "Dropped 0" |

There were three roots. The total took the highest of several counters and never fell. One of them was each readout's count of what it had *given up*,
which is not what is lost: a builder that already has the events still wins. And a total was only text in a message, so nothing could correct it.

## Who may say that an event is dead

These were weighed on paper, and only the last was built.

| Source | Why not, or why |
|---|---|
| Readouts' give-ups | The overcount above |
| Dead-time records that builders write | With the farm down there are none, and that is when the crew needs the number |
| Give-ups less the ledger's claims | A claim waits for a seal, and with a full buffer for much longer, so it would overcount for just as long |
| Give-ups, once they are some seconds old | No delay is safe while the stores refuse writes |
| The dispatcher: given up, and held by no attempt | It alone knows both. An attempt that vanishes after fetching may have written, so its events are left for the ledger to count |

Dead time travels as ID ranges, since a dispatcher that takes over names its predecessor's again. Incomplete events travel as counts, since strays at 30 MHz would be thousands
of ranges a second. Everything is labelled with its fill and block. That puts a loss in the right run, tells when the ledger's count may replace the nodes', and dates a loss that comes to light late.
Reports are sent once, so an outage of control makes the count lag until the blocks close, and never doubles it.

Prescales' drops still come from the builders, and a slice that is built twice counts twice until its block closes. To be exact, each result would have to carry its drops by stream to the dispatcher.

## Measured

All on one shared and heavily loaded 32-core machine.

| Fault | Shown while it happened | The ledger's final count |
|---|---|---|
| A full buffer for 55 s on two cores, three runs: the highest dead time in any status | 84,078; 47,308; 49,172 | 84,078; 47,308; 49,172 |
| The whole farm killed for 50 s | 7,301 dead | 7,301 |
| Stage two held for 57 s | 1,897 drops with the ledger still at none, and 2,043 in the end | 2,043 |
| A readout killed for 30 s | About 21,537, from 9.2 s on | 21,085, dated from the second in which the estimate began |

## A loss that nobody can report

A dead readout's boards go on writing until the ring is full. Control estimates that moment from the ring's size, the readout's last bytes for each event and the other readouts' rate.
It cannot tell a dead readout from one that is cut off and spilling, so the estimate says so, stays out of the account, and needs the dispatcher to be waiting for that readout too.
Counting stops at a stop order. The estimate was 2% high in the run above, which includes the time that the restart took.

## The history

An alarm's message now describes one moment, and its total is a number beside it. The record keeps the message of the worst moment, and takes the ledger's corrections even after the alarm has ended.
A correction goes to the last record of its kind, so if two episodes close together their sum is exact and their split may not be.

One incomplete event in 10,000 used to raise and end an alarm four times a minute. Strays now only add to the run's one standing notice: five of them in 50 s made one entry.

Each look stores its time, so a leader knows how long nobody watched. Pausing three control nodes for 16 s, pausing a lone one, and killing it each made one entry and no other alarm; before, a pause made five
critical alarms about healthy nodes.

## Off the ledger's lock

The rules used to run under the ledger's lock. The monitor now gets a snapshot, and a heartbeat is only appended to a list that the next look reads. So neither claims nor heartbeats wait for a look.

## Worked again in a browser

Each fault above, and the crew's other trials, were repeated in Chromium against sites of real processes. Every total on the page ended equal to the ledger's. A dead readout's estimate was 13,462 just before its return, for a true 13,608.
Tests with a stand-in for control had missed these:

| What was done | What was wrong |
|---|---|
| A readout was frozen, the run stopped, and the readout thawed after 25 s | The page was right, and the stop was not: a run of 3,000 events grew to 16,000, and lost 13,000 |
| A run was started on a short farm | "Headroom 100%" for two seconds, since the dispatcher reports loads of 0 until it has measured them |
| A readout was frozen at 500 events a second | "2070 events a second are waiting" |
| The page was opened | "No control leader answers", before the first answer had come |
| The default menu in force was switched to | It was said to take over. It only comes to count as chosen |
