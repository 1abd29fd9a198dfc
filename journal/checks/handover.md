# A check of the handover

Someone who did not write [the handover](../the-handover.md) tried it on real processes, for about seven minutes on each of two sets of three cores. That is less than the 30 minutes that a part should get.

| What ran | Outcome |
|---|---|
| Eight fills of 25 s at 3,000 events/s, with no spill, 2 to 6 readouts and 3 or 6 farm nodes. About every 2 s the dispatcher was killed, paused, cut off or slowed tenfold, for 0.1 to 2 s, mostly close to a switch of the menu | All passed their audits, with nothing shed and no dead time. The worst residence was 225 to 335 ms |
| Six records of clients' requests and answers, with 715 faults and 382 commands in all. Farm nodes, mostly the hosts, were killed, paused, cut off or made to limp during masks, menus and changes of run. Three records also had readouts' restarts and late stops | Every rule of the record's judge held, and no event was dead time |

It found no bug. It did not try a large site, a site near its limit, or a mixture of old and new programs, which only `TestARunningSiteIsUpgraded` covers.

**The changed test.** In `TestTheSecondHostReplacesTheFirstQuicklyAndOnceWithControlDown`, the three cases of a slow host now wait 2 s more, and demand that it is not replaced meanwhile. That is the new rule. Their limits on a slice's wait are unchanged, and cover those 2 s. But the ID that the successor had to reach had not been moved on by the 2 s, so that check was looser. It has been moved on now.
