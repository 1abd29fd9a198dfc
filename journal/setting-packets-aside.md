# Setting packets aside for a feeder that lags

## The problem

A readout spills only merged events. While one of its feeders lagged, the others' packets waited in memory, and once they had half of it the readout went on without the late one. So a stall of over about a second lost that feeder's fragments, although it still had them and the spill was empty.

An [earlier design](bugs/three-losses-that-remain.md#a-feeder-that-lags-too-far-loses-its-fragments) was never built, because it called for a second kind of spill file that is synced and recovered. That is not needed. A packet that has waited so long belongs to an event that would have been incomplete anyway, so we thought that a restart which loses it loses nothing more. [That was not quite so](bugs/four-faults-of-setting-packets-aside.md).

## Options

| Option | Verdict |
|---|---|
| Hold the prompt TCP feeders back for longer | Rejected on reading. A feeder's ring lasts 1.15 times `readout_buffer`, and then drops the newest events. That gains about a second, and after it trades one feeder's fragments for another's. A ring cannot be held back at all |
| Drain a prompt feeder's socket into a file | Rejected on reading. It was our first plan, but both libraries free only what a status calls taken, so their rings would overflow all the same |
| Put the packets on the shelf, which has those that wait for a mark | Rejected on paper. The shelf belongs to a connection, so a reconnection would lose it, and rings have none |
| **Copy the oldest waiting packets to a file, and map it in their place** | Built |

## The rule

When a lane's oldest packet holds up 45% of its ring, the packets down to 35% are copied to one file. The lane and the buffer use the mapped copy like any other memory, and the file goes with its last user. A TCP feeder's packets also go by their age, as shares of `readout_buffer`, and it is told that they are taken. The copies share the spill's room with the shelf.

Nothing else about the wait has changed. If the disk is full, slow or broken, the memory fills as before and the readout goes on. It also goes on after 30 s, or when the other readouts are pressed.

A longer wait is a loss if the feeder never returns, since a mask does not reach back to those events. So packets are not set aside for a feeder whose connection has ended, nor for one whose boards `auto_mask` may mask. The second would have raised the cost of a hung feeder from about 2 s of incomplete events to 30 s.

## On real processes

One of a readout's two feeders was paused for 10 s, at 2,000 events a second of 30 KB.

| Feeders | Incomplete of 36,000, before | After |
|---|---|---|
| TCP | 20,344 | 0 |
| Rings | not run | 0 |

**A wrong failure.** The first runs with the fix still lost 20,400 events. Their site file gave a far smaller `event_bytes` than the feeders sent, so the other readouts' memories were pressed within a second. The wait rightly ends then.

**A true one.** The first run with rings had 8,408 incomplete events, scattered from the pause's start. A ring's reader uses a freed packet's index again, and the copy still pointed at it. The Go tests had missed that because all their packets were alike. `TestPacketsThatAreSetAsideKeepTheirEventsSizes` shows it.

## What it costs

- A readout with one feeder pays a look at each fill in each tick. Nothing is added for each packet.
- During a lag, the prompt feeders' data is written to disk once more.
- A hung feeder that stays connected holds up the beam for up to 30 s, in which the other readouts spill. That was already so at low rates, and for a feeder with a readout of its own.
- Copies that the kernel has evicted are read by page faults. A disk that hangs just then can stall the readout's process.

## Why it was undone

Its tester found four regressions and two cases in which it did not work. [Most were mended](bugs/four-faults-of-setting-packets-aside.md), and the code is in the history up to the commit "Report no lack of memory for packets that are set aside up to a stop". With rings, none of that tester's scripts that we ran then had dead time, or lost a sound board.

Two faults of TCP feeders were left, and no fix of them was tried. After a restart, a prompt feeder lost its waiting packets and then live beam, since it had been told that they were taken. And one with several lanes that reconnected during a lag lost 5,640 events' fragments, since the marks that it sent again counted as a backlog.

Both cost sound boards where the old rule costs only the lagging one's, and no tester had seen the repairs, so the whole change was taken out. A next attempt could begin with rings alone.
