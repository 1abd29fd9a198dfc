# Showing a loss while it happens

## The problem

At `6fac9ee` the banner followed dead time alone, and stream rates came from the last five closed blocks. So the page stayed green
through 10,258 incomplete events, prescale drops read 0 Hz while stage two was behind (which is when they happen), and the count of
dead time read 0 under a new leader in any run but the first. Alarms had one fixed culprit each, usually the farm.

## Where the counts come from

[one-account-of-losses.md](one-account-of-losses.md) has since replaced these counters, and the scheduler's estimate the filters on blame.

| Source | For | Against |
|---|---|---|
| The ledger | Exact, and outlives a leader | Knows a loss only when its block closes, which may be hours later |
| The dispatcher | Sees each slice once | Its counts die with it, and two can run at once |
| Each node's own counters, by run | Prompt, and a new leader hears them again | A hedged slice counts twice, and a restart forgets |

The third stands in until the blocks of the last loss have closed, and then the first takes over. The logbook keeps the highest count,
so that it does not dip at an election. At first the nodes' count stood until the run had drained; on a loaded machine a board that
spoiled 6,000 events then showed as 6,443 for the rest of the run. So a run's totals are now counters of the dispatcher's node,
which takes the lost IDs from each result and counts those that are not yet released. Rates by board and line stay on the farm.

A counter for each of 4,096 lines would be about 120 kB in every heartbeat of 2,000 nodes. Lines go as sparse increments instead, and their
rates are shares of the events in the same reports, so a lost heartbeat biases nothing.

## Hot and dead lines

The first rules were "five sigma above three times the usual rate" and "no pass for 15 mean gaps". In a five-minute test with 4,096 steady
lines they marked four wrongly: a line's usual rate is itself poorly known at first, and rare lines take long to pass at all. Both now test the two
counts against each other, at a chance of e⁻¹⁵, and the same test marks none.

## Whom to blame

A fault's own alarm knows its party. A symptom, such as spill or dead time, takes the first fault along the data's path. The table of faults on
a running site found what reasoning had missed:

| Seen | Change |
|---|---|
| After a readout came back, its backlog was laid on the farm for 4 s | A fault keeps the blame for 30 s |
| Stores that were still starting kept that blame into the run | Nothing is remembered between runs |
| Slow stores read as a short farm, which was the dispatcher's default | It measures the share of time that attempts wait for stores. Counting attempts in that stage at one moment was tried first, and blamed the stores for a slow farm |
| A readout that ran 1 ms in 400 was named only if it happened to miss half a second. On a quicker machine it never did, and its spill was laid on nobody | The dispatcher adds up how long each readout keeps its calls waiting |
| With two readouts killed, the first spill was laid on the farm, in 1 of 7 runs | Before a run began the dispatcher's clock was negative, and so it took itself to be giving events up. It no longer does |
| That had hidden another fault. With every farm node limping, the blame went back and forth and mostly named nobody | A builder that stands still finds its stores and readouts slow. Time in which its note is overdue now counts against the farm, and a role keeps the blame through a moment's report of another |
| With three tables at once: one missed heartbeat laid a short farm on one node for 30 s, and `farm_slow` ended after 0.2 s | A farm that is still short outranks its nodes that are back. A slow node is cleared only after 1.5 s |
| That readout's small spill filled and emptied within 0.2 s, so `spill_full` was gone before a page showed it | The alarm follows the peak of the last 4 s |
| A farm node that had been slow to start was blamed for a spill 5 s later, in 1 of 6 runs on a busy machine | A fault that leaves no backlog is forgotten after 3 s |
| The dispatcher's verdict came 0.6 s after a fault, before any node could be missed | It counts only once it has held that long; until then the alarm names nobody |
| A line that was switched off read as a prescale | Early prescales have a counter of their own |

## The past

Trends in the leader's memory die with it, and alarms in the ledger's history would grow without bound when one flaps. The logbook is two rings of
pages in etcd, 275 keys in all. Each point keeps a figure's lowest and highest, since a mean over three minutes hides a loss of seconds.
A status of 2,545 nodes costs the leader about 60 ms of CPU (`BenchmarkLook`, on a loaded machine), so callers who wait share one.

## Operating from the page

On loopback there is no TLS, and so no certificate. Tickets signed by the leader would have been a second kind of credential to expire and revoke.
`kestrel room` instead serves the page from the user's own process, so every act goes through the API with the user's own certificate.
