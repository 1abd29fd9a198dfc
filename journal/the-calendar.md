# A calendar in place of the dispatcher

## The problem

A change of dispatcher was the costliest fault at the peak: 640 to 1,180 ms of residence on a site whose calm worst is 330. With a calendar, builders take turns by a list that is published ahead, and a deputy takes the slot of one that is silent. No node then has to be alive for each slice to be assigned.

## The prototype

Commit `7cfa4c79` has it, in `prototypes/calendar`. It runs 16 sources, 40 builders and four *heads* as processes on sockets. A head is a dispatcher, or the calendar's planner. Ports and judging are timers, with the sources 75% loaded and the builders 60%.
It has no event IDs, menus, prescales or dead time. Cells give the range of the worst residence in three runs, in milliseconds.

| Fault | A successor that starts from nothing | A standby, with the work kept | A calendar with deputies |
|---|---|---|---|
| None | 256–262 | 251–261 | 271–274 |
| A builder killed | 271–290 | 268–302 | 321–335 |
| A builder paused | 454–467 | 441–453 | 517–537 |
| A tenth of the builders killed | 313–327 | 309–464 | 378–385 |
| A tenth paused | 442–449 | 431–448 | 441–541 |
| A tenth five times slower | 251–526 | 521–540 | 562–620 |
| A source paused for 300 ms | 617–623 | 561–625 | 608–682 |
| The head killed | 379–410 | 248–253 | 272–290 |
| The head paused | 574–586 | 323–327 | 259–282 |
| The head and a tenth paused | 601–756 | 467–473 | 454–522 |

The standby waits 100 ms for a silent head and the others 300, since its needless takeovers waste no work. Deputies that go by a deadline alone gave 588–596 for a paused builder. Sources that answer the oldest slice first cut the paused source to 517.

With the builders 80% loaded, the standby stayed under 650 ms in two runs. The calendar collapsed in both once a tenth was killed. We suspect its deputies' duplicates, which share no budget. A better calendar might avoid that.

## Why it was rejected

The calendar wins only when the head hangs, and hung builders set the worst residence in every design. Its planner would still have to vote on marks, set levels and name dead time, so succession would remain.
Its slots would be in beam time, and every builder would have to find their IDs from readouts that may disagree. Standing grants would probably bring back [overflowing ports](traffic-shaping.md).

So one dispatcher still assigns each slice, and the work is kept when it changes.
