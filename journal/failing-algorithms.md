# A failing algorithm costs only its lines

## Problem

One low-priority line that panicked on events without a muon took the protected `jets` stream from 81 events to 0, because any failure sent the event to `debug` with no line passed. A search that ran out of steps was a plain rejection, so Z events beside a noisy board vanished. And with one event in fifty hanging or killing its process, stage two stood still and then the beam did: a segment could not commit until two nodes had each spent 2 s on each of its hangs.

Figures are from a 32-core machine with a load average of 50 to 160. Options without figures were not built.

## Which lines fail

A line fails only if it gets as far as the broken algorithm. To know which algorithm killed a child, the child writes each one's number to shared memory as it starts. A suspect is then tried in a fresh child, again without the culprit, and so on until it ends.

An event that is kept only for `debug` must not join a stream whose prescale dropped it, or that stream's weights would be wrong. It counts as unexamined there.

These rules change decisions, so they are part of the menu's version. A stored menu is recognised by its hash matching the old wording, and replays under the old rules. Tying the rules to the sheet's format would have kept versions as they were, but one version would then have had two meanings.

## Where suspects wait

| Option | Outcome |
|---|---|
| In their segment's task, which fails until a second node agrees (as before) | Clean events wait, and the buffer fills |
| The same, in a lane of its own | Other segments pass, but at 2% every segment has a suspect |
| A new buffer segment for the suspects | A commit with two outputs, and the buffer still fills |
| **Held in the result, which gets a second task** | Chosen. The buffer segment is freed at once, and the ledger needed one new state |

With 2% fatal events at 1,000 a second on two cores, the line went off 2 and 3 s into the beam in two runs. No event was lost, the buffer peaked at 16 and 27%, and other blocks completed as usual. The first blocks closed 38 s after the beam in one run. In the other, on busier cores, they were still open 30 s after it, when the fill gave up: it did not yet count a confirmed hang as progress.

Stage one sets an event aside after 100 ms of CPU, or twice the longest that it has seen finish. That proves nothing about the event, so no line goes off until a hang or crash is confirmed. It is also the floor of what a hang costs the beam: a protected line that hangs on 1 event in 1,000 adds 100 µs to the mean, until an operator switches it off.

## When lines go off

Switching off at the first failure would lose a whole line for one odd event, which `debug` keeps anyway. So it takes 10 recent failures and 1 in 500 of the stage's events. Hangs cost about 4 s each to confirm, on one core a node, so for them two for each node in 20 s is enough. Failures count against the menu that they happened under, or a backlog would switch off a line that had been mended.

## Leases

A lease is lost when its progress has stood for 4 s, and that doubles with each stall, so a task that is only slow still ends. Progress is events read, parcels written and any CPU time used by the children. Counting only judged events would have taken leases from a node that was waiting out a hang. Stopped children turned out to need no lease: the pool sees them in half a second and replaces them, which mends stage one too.

## Which failures count

This detail comes from [the manual](../docs/menus.md), which keeps what a user must know.

| What the algorithm does | When that counts as a failure |
|---|---|
| Runs out of steps or candidates | At once |
| Panics, or calls `kestrel_fail` | After doing so in a fresh worker on two farm nodes, or twice on one as below. The event waits as `suspect` meanwhile |
| Exits, crashes, throws an exception, writes to the event, or reaches the [time limit](../docs/menus.md) | After doing so alone on two farm nodes. Twice on one node is enough if no other node can run the menu, or if for 30 s all other nodes have been silent or have failed every task |

If an algorithm keeps failing, control switches its low-priority and `switchable` lines off, as a recorded menu change. That happens after 10 panics within about 20 s, if they affect at least 1 event in 500. It also happens after two crashes or hangs for each farm node. Only failures with the code and [payloads](../docs/calibrating.md) that would judge the coming block count, so an older run's bad payload switches nothing off. Other protected lines stay on until an operator gives `kestrel menu off`.

Events that are merely slow do not count towards this, and nor do failures on events that are incomplete or only partly built. Suspects can arrive faster than they are tried, so stage one tries a few at once, and control estimates the rest from the share that fail. Until some trial has shown an event to be harmless, every crash counts. The failures of one farm node never switch a line off while another node is alive. The alarm `node_fails_alone` names such a node.
