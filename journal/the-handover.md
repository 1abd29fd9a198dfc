# The handover

## The problem

A change of dispatcher was the costliest fault at the peak. We measured it on *Ports*, a site of 60 readouts and 34 builders that is limited by its links. It carries about 60,000 events/s, and ran at 45,000 with no spill. Its worst residence is about 330 ms with no fault. At `e605018` it was 620 to 1,110 ms with the dispatcher killed, and 1,000 to 1,340 ms with it hung.

Traces showed that noticing a kill and connecting were cheap. The cost came afterwards:

- Attempts ended with their connection, so 135 to 209 ms of beam was fetched twice.
- The successor gave out its whole backlog at once, in its largest slices. They shared the ports, all came late, and 30 to 59 retries followed.
- Office wavered. One successor took it five times in 83 ms, since some readouts still named the dead dispatcher. On busy processors, steps that came 30 ms late were enough to be replaced, often by a readout.

## The designs

The figures are by arithmetic, but for the [prototype](the-calendar.md) of the calendar and the standby.

| Design | Added by a killed; hung dispatcher | Verdict |
|---|---|---|
| A successor that starts from nothing | 130; 340 ms, plus the lost work | What we had |
| A standby that shadows the dispatcher | 40; 150 ms | Every message is copied, and a third node in line still starts from nothing |
| Four dispatchers, each for a share of the IDs | The same, for a quarter of the events | The worst residence is unchanged, and they must share one ladder |
| A calendar that is published ahead | Nothing | Its planner still needs a succession. Its prototype collapsed at 80% load |
| A standby that the builders tell | 40; 150 ms | Chosen. The builders have the state already, so nothing is replicated |

A hung builder costs a wait of up to 284 ms and a second slice in every design, so there is little to gain below that.

## What was built

1. **Kept work.** A builder's attempts go on for half of the readouts' buffer time without a dispatcher. The builder tells the next one of them, and of its recent results. The successor waits for all builders, or about 50 ms. It relies on a slice unless that is dead time or lacks a readout which the successor would ask. It moves late changes of menu and mask to fit the slices' stamps.
2. **Standing by.** Each builder keeps a connection to both hosts, so a summons needs no handshake.
3. **Catching up.** The successor cuts slices of the mean size of those that it was told of. It gives them out at 1.5 times the beam's rate, with at most twice the usual work in flight. That ends when the backlog has gone, the ladder is needed, or the buffer's time has passed.
4. **Sentinels.** The dispatcher and the other host call two readouts every 20 ms, so a hang shows after 150 ms instead of 250 to 300.
5. **Steady office.** A hang-up needs the word of two readouts, and calls from before it are ignored. A dispatcher with builders outlasts the old claim of a host that returns. Slowness counts after 2 s, or after 0.5 s while events grow old, and never for a readout against a host.

The first four wait for site version 3. The dispatcher asks for the handover, so a builder's own notion of the version does not matter for that. A dispatcher whose notion lags does not ask, and the builders then drop their attempts as before.

## Results

These are real processes on an idle virtual machine of 32 cores, in turn with `e605018`. Cells give the worst residence of each of three fills, in milliseconds. None of them shed anything.

| Fill | `e605018` | With the handover | Target |
|---|---|---|---|
| Ports, dispatcher killed | 789, 879, 678 | 348, 442, 324 | 450 |
| Ports, dispatcher hung | 1,242, 1,146, 1,343 | 386, 367, 401 | 650 |
| Ports, killed and later hung | 1,303, 1,202, 1,366 | 429, 467, 444 | 1,000 |
| 480 readouts at 25,000 events/s, with each kind of fault | 887, 871, 795 | 639, 440, 469 | 650 |
| `reference.yaml` at 80,000 events/s, where no dispatcher fails | 207, 195, 202 | 200, 189, 183 | No worse |

Two fills came within 12 ms of their target, and we did not trace them. The new program also had the other changes of that day, and in the third and last rows it had a shorter timeout for lost packets.

## What each change gains

We switched parts off in one program. Steady office and the wait for the builders stayed on in every row. First on real processes, on Ports:

| Switched on | Killed | Hung |
|---|---|---|
| Nothing else | 757, 1,101, 1,204 (shed) | 1,428 (shed), 1,351, 1,386 (shed) |
| Kept work alone | 339, 326, 374 | 1,095, 961, 1,319 (shed) |
| Catching up alone | Not run | 680, 662, 620 |
| Sentinels alone | Not run | 1,179, 1,042, 1,232 |

So kept work cures a kill, and catching up cures a hang. Steady office alone lowers no residence, and the first row is worse than `e605018`. It still waits for the builders and then cancels their work, which a site at version 2 does not do, but we did not measure such a site.

Then on [the modelled site](a-model-of-the-site.md), with five seeds for each cell. Production has 2,000 builders and 45,000 slices/s.

| Switched on | Ports, killed | Ports, hung | 480 readouts | Production, killed | Production, hung |
|---|---|---|---|---|---|
| Nothing else | 466–693 | 900–1,145 | 770–967 | 329–555 | 621–749, two shed |
| Kept work alone | 320–355 | 710–807 | 596–736 | 265–289 | 554–579 |
| Catching up alone | 399–560 | 636–729 | 864–977 | 270–290 | 556–581 |
| Sentinels alone | 520–655 | 790–934 | 655–726 | 329–393 | 480–586 |
| Standing by alone | 510–644 | 895–1,165 | 792–834 | 564–566, all shed | 693–697, all shed |
| **Everything** | 329–350 | 429–500 | 557–582 | 147–149 | 288–298 |
| All but kept work | 438–487 | 587–628 | 676–759 | 197–199 | 335–351 |
| All but standing by | 320–354 | 400–505 | 552–635 | 250–267 | 402–425 |
| All but the sentinels | 322–340 | 505–592 | 637–825 | 147–149 | 415–437 |
| All but the slices' size | 318–338 | 460–570 | 557–564 | 133–135 | 302–312 |
| All but the pace | 327–338 | 461–538 | 557–582 | 531–540, all shed | 604–621, all shed |
| All but the window | 329–350 | 429–500 | 557–582 | 147–149 | 286–298 |

The window gains nothing in these cases once there is a pace. It stays as the bound for a site that cannot keep that pace.

## Wrong guesses

- **A window of 1.5 times the mean slice's time.** Calm slices are a mix of large and small, and the successor cut only large ones. The window was then its limit, and it never caught up. Three hung fills gave 623, 682 and 1,079 ms. Size and time now come from the same results, and the factor is 2.
- **That a window is enough.** With builders standing by, 2,000 slices began at one instant, and kept the ports and the processors idle in turns. The modelled production site then carried 22 of its 30 million events a second, and shed. The old, slow summonses had spread the slices by accident. A pace of twice the beam still shed in one seed of three.
- **That catching up ends when the queue is empty.** The queue had only moved into the builders.
- **That a successor's first result shows the builders' pace.** One was a sliver of 14 events, and the next slices had 87 events instead of 2,083.
- **That the usual silence would do.** With 480 readouts it left 650, 684 and 739 ms on real processes, which led to the sentinels.
- **That a result comes after a mark.** A kept attempt that recorded dead time crashed a successor that knew no block yet. The simulation found that after `2884d183` had landed, and `0d70e7b6` mends it.

## The simulation's cases

They were written just after the first draft of the code, and before it landed. Each has a script and a planted naive version, under which it fails.

| Script | Under the naive version |
|---|---|
| `a-late-menu-ignores-kept-slices` | One change of menu shows as five |
| `a-late-mask-ignores-kept-slices` | One change of mask shows as three |
| `a-kept-attempt-misses-a-recall` | An attempt goes on waiting for a masked readout |
| `a-kept-attempt-is-reported-as-dead-time` | An event that was reported lost gets a decision |

In drawn schedules, a quarter of the processes take the site for version 2.

## Tests that changed

| Test | Change |
|---|---|
| `TestTheSecondHostReplacesTheFirstQuicklyAndOnceWithControlDown` | Its three cases of a slow host pinned a replacement within 1 s. They now demand none for 2 s, and one within the next second. The limits on a slice's wait and on the number of handovers are the same. `TestASlowHostIsReplacedSoonerWhileEventsGrowOld` is new |
| `TestAnOldConnectionThatEndsLateLeavesTheBuilderReady` | It gives its builder a session. It asserts the same |
| The modelled site's killed, hung and fan-in cases | They were expected failures, and are plain tests that also limit the takeovers |
| Scripts `provisional-claims-do-not-wait` and `the-last-rack-is-given-up-on-after-10-s` | They restart the farm too. A handover told the dispatcher of the forgotten results, and so hid their planted bugs |

## Cost, and what is open

Each farm node has two more connections, and each host one for every farm node. The hosts make up to 200 more calls a second.

- A stall of 150 ms now changes the dispatcher. We did not measure how often that happens near the top rate, or on many crowded machines.
- Summonses by dialling stay. Site version 2 needs them, and so does a readout that dispatches.
- Dialling takes the place of standing by if that stops working, so no fill would show it. The tests in `farm/standby_test.go` and `host/standby_test.go` do.
- A result that is handed over after the successor has fixed other stamps still counts. That could flip a late change back, until such changes were [announced](bugs/a-late-result-flipped-a-change-back.md).
- A successor dated its whole backlog by the oldest event in memory, until [that was mended](a-handover-on-many-machines.md).
