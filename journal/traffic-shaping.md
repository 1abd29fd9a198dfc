# Receivers grant, and there is no timetable

## Problem

Bare sockets from 480 sources into a 1 Gbit/s port with a 128 KiB queue carry 102–115 MB/s with four sources sending at once,
and 14–22 MB/s with all. Something must give the sources turns. Experiments do it in two ways. ALICE's builders fetch in random
order against tokens, CMS's builders bound their requests, and Homa's receivers grant. EJFAT maps event numbers to builders through a
calendar and paces its senders, and CBM's data-flow scheduler gives each source an offset in a rotation.

## Options

All were built in one experiment, `bench/shaping`, which is in commit `a054467` and was then removed. It moves the generator's
real fragment sizes (hot boards, busy trains of 8) from 480 sources to four builders behind such ports, in slices of 232 events.

- **Grants.** A slice goes to the builder with most credit, which grants within a window of 93 KB.
- **Calendar.** Slices go round the builders. Each source has a slot on each port, as wide as its mean message and barrel-shifted
  between ports, and spreads its bytes over the slot. The slots fill 90% or 75% of the port's time.
- **Oracle.** The calendar with slots cut to each message's true size, which no real timetable knows.
- **Push.** The calendar with no slots, as the control.

The calendar had every advantage: one clock for all sources, kernel sleeps for precision, and a change of calendar that reached all
480 at once and for nothing. One run of 4 s each. Packets are those into the builders' ports, drops included, and those out of the builders.

| Half of the four ports' rate, one builder stopped | MB/s | Packets an event | Drops | Timeouts | Worst residence |
|---|---|---|---|---|---|
| Grants | 232 | 93 + 73 | 0 | 0 | 765 ms |
| Calendar, 90% | 231 | 88 + 77 | 2,081 | 32 | 803 ms |
| Calendar, 75% | 228 | 87 + 78 | 2,168 | 36 | 967 ms |
| Oracle, 90% | 230 | 88 + 77 | 553 | 9 | 800 ms |
| Push | 218 | 105 + 75 | 114,808 | 6,621 | 1,533 ms |

| The same, one builder killed | MB/s | Packets an event | Drops | Timeouts | Worst residence |
|---|---|---|---|---|---|
| Grants | 232 | 92 + 73 | 0 | 0 | 537 ms |
| Calendar, 90% | 231 | 87 + 78 | 1,744 | 26 | 781 ms |
| Calendar, 75% | 228 | 87 + 77 | 3,430 | 132 | 1,003 ms |
| Oracle, 90% | 231 | 87 + 77 | 539 | 7 | 585 ms |
| Push | 219 | 104 + 76 | 111,313 | 6,360 | 1,039 ms |

| All of the ports' 478 MB/s offered, no fault | MB/s | Packets an event | Drops | Timeouts | Worst residence |
|---|---|---|---|---|---|
| Grants | 446 | 89 + 46 | 0 | 0 | 407 ms |
| Calendar, 90% | 414 | 86 + 68 | 5,893 | 95 | 807 ms |
| Calendar, 75% | 347 | 84 + 68 | 0 | 0 | 1,614 ms |
| Oracle, 90% | 414 | 86 + 69 | 1,411 | 13 | 734 ms |
| Push | 364 | 99 + 63 | 193,065 | 13,677 | 3,039 ms |

An earlier sitting, at real-time priority on a busier machine, ranked them alike, with 494 drops for the calendar at 90% under a kill.
It also ran the oracle at 75%, which had no drop, 623 ms under a kill, and 347 MB/s at most. A timetable's rate is capped by how full it is made.

## Why grants won

They had the highest rate and the lowest residence in every setting, and never a drop. The queue holds one millisecond. A timetable is
open loop, so a source that wakes that late lands on its successors, and knowing every size did not prevent it. A late
source under grants only leaves the port idle.

The expected price of grants was packets, and it was not there. At MTU 1500 nearly all packets are data and acknowledgements, and
the totals are within 2% at half load. The experiment says nothing of tunnels, where a message is one packet and a grant adds another.
There the answer is larger slices. No blend was kept: a calendar would also need the dead builder's slices reassigned, which is credit dispatch again.

## Sizing the window

| Option | What happened |
|---|---|
| A fixed 4 MiB | Two builders carried 88% and 95%, but with 56,847 drops and 828 timeouts in a 5 s fill. |
| Probe with padding before offering credit | Not built. It finds the queue by overflowing it, and a restarted builder would do that under beam. The field for it was removed. |
| Fall when delay rises | Not built. On a busy machine a late readout looks like a queue. |
| Fall on out-of-order packets at the builder | Built, and wrong. With no drop at all, 6,788 of 239,746 pieces had a hole, since the namespaces reorder packets. The window sank to 12 KB and the port to 36%. |
| Fall on the readout's retransmissions | Not alone. A starved loopback fill retransmitted 8,266 segments, with no queue to overflow. |
| Fall when both ends agree | Chosen. That fill had 0 lossy pieces in 183,394, and the reordering run 7 in 29,352, at 93%. |

The starting size needed no search once it was counted in segments. 64 of them fit the shallow queue and are also the 64 messages that
one-core machines want on a tunnel. It became 80, because a readout's 47 KB then takes two pieces where it took three: 73,000
pieces for a fill that had needed 104,000.

A window of expected bytes is no bound when a busy train comes, so the grant carries a limit, and the readout stops at it.

## Stores

With the stores behind shallow ports too, three fills of `bench/incast/repair.yaml` each:

| | Timeouts of stores | Timeouts of builders | Drops |
|---|---|---|---|
| Plain TCP | 2, 2, 1 | 2, 1, 2 | 144–235 |
| Copies in pieces of 10 segments | 0 | 1, 2, 1 | 130–170 |
| And a small send buffer for parcels | 0 | 0 | 0 |

## A wrong guess

The first runs with 480 processes carried 38–74%, and real-time priority was tried as the cure. On a busy machine it gave 73–83%,
with the readouts' cores full and a quarter of their time in context switches. On an idle one it did harm: 83% against 93%. The processes
needed idle cores to wake on, and nothing else.
