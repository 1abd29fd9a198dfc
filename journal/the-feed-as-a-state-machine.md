# The feed as a state machine

## The problem

The simulation ran none of `readout/feed`. Its boards wrote straight into the buffer, with their own copy of the rule for stops. So no schedule could show what a change to stops or masks does to a feeder that is late, away or masked. The feed could not be simulated as it was, because its rules were mixed with sockets, timer goroutines and two clocks.

## Options

| Option | Verdict |
|---|---|
| Run the whole server on simulated sockets | Not built. It would cover the decoder too, but each connection has three goroutines that block on readers and channels. The decoder already has a fuzz test |
| One machine that takes messages and returns effects, under one lock | Not built. Before a mark is taken, packets that wait on disk must be moved into memory, which can block and can fail. Other feeders must go on meanwhile, so each mark would have become a protocol of several steps |
| A machine for each fill and one for each connection, which are given their surroundings | Chosen |

Package `feed/merge` has the rules. It gets the time, the stop and the masks through one interface, and a connection through another. A mark that must wait for confirmation is returned to the caller with its delay. The locks are the same as before, so the path of a packet is unchanged. The shell keeps the decoder, the inbox's memory, the shelf on disk and version 1 of the protocol. The simulation runs none of those, nor several lanes of one board, nor an `end` message.

## What the simulation does

A driver writes packets into a real ring that outlives the readout's process, or keeps them to send again. It writes only when the readout looks, and then catches up with the clock, so that it adds no steps.

The first draw of a masked feeder that crowds its ring reached the dropping of packets in 29 of 4,000 schedules, which is too rare to require of every batch. With more sites that have two feeders on a readout, a draw of its own and a longer lag, it is 74 of 1,600.

## What it found

- **A late unmask can reach back to dropped packets.** If the stores cannot mirror an unmask, nobody hears of it until its first ID has passed. The feed has meanwhile dropped the masked feeder's packets, and the waiting events are built as incomplete. It happened in 2 of 1,600 schedules. `TestALateUnmaskDoesNotReachDroppedPackets` was written to show it.
- **Guessed boundaries extended a fill past its stop.** See [marks without evidence](bugs/marks-without-evidence.md).

Two of the new checks were wrong at first. One took marks that the buffer refused after its end for progress. The other expected a ring to keep packets from past an end, for a restarted readout whose failed disk had forgotten that end.

## Speed

`BenchmarkOneBoard/ring/tenths=1` serves 3 MHz of one board from a ring. It ran on three cores of a busy machine, old and new code in turn. The new code also records [holes](bugs/marks-without-evidence.md). The path over TCP was not timed.

| Code | The readout's cores, in three runs | Worst residence |
|---|---|---|
| `f2fe9f4` | 0.388, 0.376, 0.385 | 156 ms |
| With the state machine | 0.381, 0.371, 0.400 | 157 ms |
