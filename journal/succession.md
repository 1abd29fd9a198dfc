# Succession in place of consensus

Who dispatches and how a fill stops have changed since: see [dispatch-hosts.md](dispatch-hosts.md).

## The problem

The readouts ran a consensus of their own (terms, promises, a majority, a copy in control) so that every block had one menu and level.
No promise needs that: the result that wins has the last word on its setting. And it cost beam. The dispatcher changed only at 80% spill,
a level only at a boundary agreed with control up, and one readout's marks were believed whatever they said. It is last in `d14cf90`.

## Who fixes where a change begins

| Option | Verdict |
|---|---|
| The dispatcher, which writes it to its disk and tells the others | Not built. A successor that lacks the note picks another block, and may mask an earlier ID than the one in the history |
| The dispatcher, which waits for control to record it | Not built. The beam would wait for control |
| Control, a little ahead of where the dispatcher last said the beam was | Built. A stamp is then a function of the orders, and the dispatcher keeps nothing of its own |

Orders that come late cost exactness, not safety: a menu waits for the next boundary, and a mask begins at a later ID than recorded.

## Who dispatches

With nothing to fence, terms are needless. A readout dispatches while none earlier in line has called it for 0.2 s plus 0.3 s for each place,
so the first in line takes its duty back on return. With the dispatcher paused and control down, the second took over after 0.5 s, and built
without it after 1.15 s, with no dead time (three readouts, 2,000 events/s, one run on a machine with a load of 90).
Ten kills of 300 ms, two of them of the dispatcher with control down, gave a worst residence of 0.92 s.

"Two dispatchers cost only work" proved too simple. The simulation found a lone, cut-off readout with one builder that gave up on all the
others, and built their events as incomplete. So one that hears fewer than half of the readouts still gives out whole events, but decides no loss, no stop and no block.
The first version of that rule failed twice in tests: readouts that fall silent together are not called together, and when a cut heals they do not answer together.

## The end of a run

The dispatcher chooses the stop, since control cannot know how far the beam will be when its order arrives. A readout that has ended refuses grants past its end,
so a dispatcher that missed the stop gets no result. Where two stops are chosen the later counts, and the events between are incomplete. Three rules make that rare: the chooser first hears the others,
it applies its stop only once another has it, and of two equal halves the earlier in line chooses. The simulation found two stops on a site of two readouts that were cut apart.

## Marks

An ID exists once two readouts have marked it, and a block begins where two agree. The dispatcher polls one witness for that.
The first version polled two, every 3.5 ms, with the released set in each call. That took 20 to 25% of a readout's CPU at 20,000 events/s.
One wrong mark never gets this far: the readout keeps a mark that covers no fragment provisional until the next.

The new package is not smaller. It has about 1,600 lines and its shell 440, against 1,400 for the old, since it also has the vote, masks, two open runs and spares.
But the simulation runs it as it is, where it ran a copy of the old shell.

## The fed run that did not drain

One fed run in 97 had stayed open on a busy machine. With eight sites of `6fac9ee` on two cores it happened five times in the first three runs of each, always when the feeders
closed their sockets straight after `end`, and each time the readouts lacked the last batch or few. A socket that is closed with statuses unread is reset, and what it had not yet sent, `end` included, is dropped.
A status made the readout's kernel delay its acknowledgements, so the feeder's last small write was still waiting for one.
The readout now asks for prompt acknowledgements after each status, and reads on after a status fails to be sent. With four feeders that close at once, 7 of 11 runs lost an end before, and none of 28 after.
A starved readout can still lose one. The dispatcher then stops the run by itself, if half of the readouts have ended it and the rest stand still.

## Orders that began in the past

The checker found a menu in a block that had ended before the switch, in 3 of 9 runs of seed 77104. Control took a fed run with no reported mark for one whose
feeders had yet to begin, and chose block 1 when the run was 2.8 s old. The same logs showed a second way, in any run: a report 4.3 s old counted as 1 s old, which gave
block 7 at 9.4 s. The dispatcher likewise chose a fed run's stop from the marks alone, so in a test feeders that were 4 s behind lost 3.2 s of beam from before the order.

Menus now never lie behind the clock, as `run next` already did not. The price is that they wait for a feeder whose beam time lags.
The same was built for `run stop` (`8e8c0de`), and taken out. What a feeder has yet to send has not entered readout, and one that replays a file slowly could have kept a stopped run open for as long as it lagged.
Taking always the later of clock and report was set aside, since it moves the boundary on a healthy site too.
Masks still go by the marks. Control cannot know the ID of a time that has no mark, and events that wait for a lost readout are whole only if its mask covers them.

## What a dispatcher may believe

| Loss | Rule | Set aside |
|---|---|---|
| One that missed `node present` went on without the readout: 331 events in one check | "Absent" counts only while control or that readout answers, or no builder reaches it | Asking any readout that answers, which leaves an operator no way to shut one out |
| With most readouts and half of the farm down, the rest took themselves for cut off, and had dead time | A readout is also down if no builder here reaches it, and control has answered since it fell silent | Skipping whenever memory is full: a small part would race the large one, and the first claim wins |
| A counter that ran ahead was refused once put right, until the next run | When its marks stand still beyond the next agreed boundary, and all before that is released, the readout opens the run afresh, as a spare does | Moving the buffer's head back, which spill files and the journal would have to survive |
| A counter that lagged by more than the buffer was awaited for ever, since its marks moved | It counts as stuck | |
| A run never ended: the last live readout marked blocks, and the count at its end took them back | A run ends no earlier than a boundary that any readout marked | Having the ledger stretch a short block, which could strand results |

With control down too, a minority of readouts that has no more than half of the farm had dead time, since it could not tell that from being cut off. [That was taken up later](bugs/a-minority-of-readouts.md).

## When a dispatcher is replaced

This detail comes from [the manual](../docs/architecture.md), which keeps what a user must know.

- **The dispatcher** needs no election. A slice's setting is whatever its winning result says, so two dispatchers at once only waste work. Control publishes an order of succession: two farm nodes in different racks, called *hosts*, and then the readouts. The next in line takes over within 1 s, even with control down, and learns all that it needs from the readouts and the builders. A host that returns leaves a working host in office. A dispatcher is replaced if:
  - it hangs up, or has been silent for 0.15 s, or for about 0.3 s if the other host cannot be sure of that;
  - it has been slow for 2 s, or for 0.5 s while events grow old, and a quicker node is there;
  - it has no builders, or does not hear most readouts;
  - it cannot reach a readout, much of the farm or control, and one of the first three in line can.
- **Work in flight** belongs to its builder, and outlives the dispatcher. Builders stay connected to both hosts, and tell a successor their open attempts and recent results, with the menu and mask of each. The successor keeps those that it would have given out in the same way. It gives out the rest of the backlog in slices of the usual size, at an even pace. This needs site version 3.
