# A model of the site, to judge a dispatcher

## The problem

With hedging switched off, all 600 schedules of the simulation passed, and so did its scripts. Its sites have four readouts at most, and its network has no bandwidth. Meanwhile real fills showed four faults of policy: a change of dispatcher, a readout's pauses, lost packets and a short shortage each cost far more than they destroyed.
A real fill takes half a minute on eight cores, and two fills of one program can differ by a factor of two. That is too slow and too noisy for rebuilding a planner.

## Options

| Option | Verdict |
|---|---|
| Give the simulation bandwidth and large sites | No. It builds every event from real bytes, runs stores and stage two, and keeps a table for each pair of machines. |
| Extend the rig in `internal/dispatch` | No. It reads the dispatcher's private fields, and has no hosts. Its takeover is instant and leaves no old work in the ports, so it cannot show what a handover costs. |
| Extend `dispatchtest` | No. Its builders draw their times, and share no resource. |
| **A model of its own, round the real state machines** | Chosen. It shares the simulation's queue of events (`harness/agenda`). The code that carries messages between the state machines is written once more, in `host.go`, `caller.go` and `connection.go`. |

Each port and each set of cores is shared equally among its users. A piece takes the readout's processor, both ports at once, and the builder's processor. A lost last packet stalls its connection for one timeout, and a second loss for two.
Threads on crowded cores wake late, which lets a starved dispatcher be deposed.

## Against real fills

The real figures are two fills each of `e605018`, on one virtual machine. The model's are the range of six seeds with the same dispatcher. Times are the worst residence in milliseconds, unless a row says otherwise.

*Ports* has 60 readouts with ports of 120 Mbit/s, and 34 builders. *Cores* has 120 readouts and 10 builders on six cores. *Fan-in* is `fan-in-faults.yaml`, with 480 readouts on 32 cores.

| Site and events/s | Fault | Real | Model |
|---|---|---|---|
| Ports, 45,000 | None | 326, 336 | 310–347 |
| | A builder killed | 293, 294 | 322–360 |
| | A builder paused | 301, 403 | 350–470 |
| | The dispatcher killed | 638, 1,110 | 665–1,388 |
| | The dispatcher paused | 997, 1,177 | 1,239–1,350 |
| | All ports halved: beam lost | 42%, 52% | 46–57% |
| Ports, 30,000 | The dispatcher paused | 906, 947 | 783–881 |
| | A readout paused for 100 ms | 197, 220 | 267–350 |
| | The same for 200 ms | 328, 332 | 429–517 |
| | Pauses of 300 ms every 2 s | 516, 775 | 613–700 |
| | The same: partly built | 37%, 50% | 36% in one seed, and none in five |
| | 0.1% of packets lost: median; worst | 143, 160; 450, 515 | 144–150; 418–568 |
| | 1% lost: median; worst | 303, 303; 924, 1,417 | 278–335; 750–1,185 |
| | The same: partly built | 14%, 15% | 84–94% in three seeds, and none in three |
| Cores, 45,000 | None | 237, 379 | 335–550 |
| | The dispatcher killed | 200, 1,727 | 483–904 |
| Cores, 40,000 | Three cores away for 1 s (4 fills; 20 seeds) | 1,373–2,647 | 1,022–1,662 |
| | The same: shedding afterwards | 0, 3.8, 6.0 and over 8.9 s | 0 to over 5 s; over 3 s in two seeds |
| Fan-in, 25,000 | The scenario's faults of farm nodes (2 seeds) | 920–930 | 865, 945 |
| Fan-in, 85,000 | None: dead time (1 seed) | 39% | 17% |

Residence agrees to within about a third, except on Cores, whose real machine drifted greatly in speed. Whether the ladder is climbed agrees only in kind. It turns on thresholds, so the tests use many seeds and several lengths of pause: with pauses of 250 ms as well, seven seeds of eight shed.
The model's crowded sites are kinder than the real ones. Those left 10 to 15% of their cores idle while they were behind, for a reason that nobody has found. So a pass on Cores or Fan-in proves less than one on Ports.

These are no blind predictions. The ports' speeds and the processor's costs were fitted, in a few rounds, to the sites' top rates and to this table. Nothing was measured for the production site, whose costs are guesses.

## What went wrong on the way

- **Ports in series.** A piece first crossed the readout's port and then the builder's. A window's pieces then moved in step, each port idled in turn, and fetching took 200 ms against the real 130.
- **Counting a piece when it lands.** Real builders count bytes as they arrive. Without that, the dispatcher never measured a paused readout as slow, and pauses shed nothing.
- **Two steps that save what the menu says.** With that, shedding outlasted the shortage by over 3 s in one seed of ten. On one real machine [two steps save nothing](trying-the-lowest-step-again.md), so `Costs.Pick` now takes most of the saving back. Doubling the cost of the second step's bytes changed little, since a high level fetches few.
- **Faults on whole seconds** met every timer in the same phase. They now come up to 100 ms late.
- **A ghost builder.** One that was summoned before its first dial never hung up its first connection, and calm sites showed 600 ms.

## What it catches

| Change to the dispatcher | Result |
|---|---|
| No slice is hedged | Three limping builders take residence from 440 ms to 1.8 s, and 8 to 15% is shed or lost. |
| The ladder stays on its lowest step | Three cases of shortage fail, with up to 30% dead time. |

The second change also showed something about today's ladder. With all ports halved, a dispatcher that never climbs meets the target of 18% dead time, and the real one loses 48%. The readouts that the protected lines start from are as short as the rest, so no prescale relieves them.

All cases together take about 45 s of one core. A second of beam costs 30 ms on Ports, 100 to 200 ms with 480 readouts, and 2 s with 2,000 builders at 45,000 slices/s.
