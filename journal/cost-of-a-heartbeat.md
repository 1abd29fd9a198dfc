# What a heartbeat costs

## The problem

On the site of 480 readouts, control took 0.6 to 0.7 cores whatever the rate, about 45% of it for heartbeats. A quarter of the stores' time went to Go's scheduler. I profiled a site of 120 one-board readouts, which sends about as many heartbeats a second, on three saturated cores.

| Where | Share |
|---|---|
| Control: HTTP/2's reading, serving and writing goroutines | 21% |
| Control: decoding JSON | 15% |
| Control: the ledger's own work on a heartbeat | 2% |
| A readout: making and sending heartbeats, with HTTP/2's goroutines | 9% |
| A store: the scheduler and the runtime's monitor thread | 17% |
| A store: its calls to the ledger; writing its mirror | 5%; 6% |

A mean heartbeat had 1,370 bytes. Metrics were about half of a readout's, and most of a farm node's.

## The changes

- **Metrics travel in binary**, from site version 3 on. Each heartbeat still has all of them.
- **A heartbeat that gets no orders has a reply without a body.** Go's HTTP/2 server sends headers and body as separate frames, so this saves a frame and its hand-offs at both ends.
- **A store's chores keep to one beat.** A dozen chores each had a timer of 50 ms, and these drifted apart. No chore waits longer than before.

No period or timeout has changed.

**What each change gains has not been measured yet.** The profile bounds the gain: at most 15% of control for the first, part of the 21% for the second, and part of the stores' 17% for the third.

## What was not taken

- **Sending only what has changed.** Both ends would have to agree on a base through lost replies and changes of leader. Histograms, which are the largest part, change in every heartbeat.
- **An HTTP/1.1 connection for heartbeats and the stores' reports**, used from the caller's own goroutine. It would save most of HTTP/2's hand-offs. But a call that times out loses its connection, so a slow leader would get a handshake for each late answer. The commit `9e59f11d` has a prototype.

The stores' reports to the ledger are unchanged.
