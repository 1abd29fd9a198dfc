# A check of the handover

Someone who did not write [the handover](../the-handover.md) tried it on real processes, for about seven minutes on each of two sets of three cores. That is less than the 30 minutes that a part should get.

| What ran | Outcome |
|---|---|
| Eight fills of 25 s at 3,000 events/s, with no spill, 2 to 6 readouts and 3 or 6 farm nodes. About every 2 s the dispatcher was killed, paused, cut off or slowed tenfold, for 0.1 to 2 s, mostly close to a switch of the menu | All passed their audits, with nothing shed and no dead time. The worst residence was 225 to 335 ms |
| Six records of clients' requests and answers, with 715 faults and 382 commands in all. Farm nodes, mostly the hosts, were killed, paused, cut off or made to limp during masks, menus and changes of run. Three records also had readouts' restarts and late stops | Every rule of the record's judge held, and no event was dead time |

A second tester then had nine minutes.

| What ran | Outcome |
|---|---|
| Seven records of rolling upgrades from `e605018` with the same faults, two with pauses around `upgrade finish` | Every rule held |
| Both hosts hit 30 to 300 ms apart; hosts restarted with control down | The worst residence was 501 ms; 305 ms |
| Pauses of the dispatcher of 160 to 400 ms near or over the farm's limit, in six pairs with `e605018` | Neither had dead time. The worst residence was 339 to 792 ms, against 426 to 996 |

**One find is open.** In one of the three overloaded fills, and in none of `e605018`'s three, the prescale level stayed at 1 for 30 s after the beam. The fill had 8,000 events/s of 12 KB for 16 s, `cost: {stage1: 700us}`, four farm nodes on seven cores, `buffer_bytes: 4MiB`, `readout_buffer: 1s` and no spill. Its dispatcher was paused every 2 s, last at 14 s for 400 ms. The cause is not known, and there is no test. Neither tester tried a large site.

**The changed test.** In `TestTheSecondHostReplacesTheFirstQuicklyAndOnceWithControlDown`, the three cases of a slow host now wait 2 s more, and demand that it is not replaced meanwhile. That is the new rule. Their limits on a slice's wait are unchanged, and cover those 2 s. But the ID that the successor had to reach had not been moved on by the 2 s, so that check was looser. It has been moved on now.
