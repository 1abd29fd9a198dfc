# Planning for nodes that share one machine

## The problem

`kestrel plan` gave every node a machine of its own. So it could not predict the top rates that [the performance page](../docs/performance.md) measures with all nodes on one machine. The aim was to come within a quarter of those.

## The model

Adding up the planner's costs for each role would not do. They were fitted to one-core machines, which have their memory to themselves, and they have no term for the work on each record. So `--one-machine` has costs of its own, for all roles and the synthetic detector together.

| Term | Processor time |
|---|---|
| A gigabyte of beam | 1.15 s |
| A piece | 100 µs |
| One readout's record of one event | 260 ns |
| A readout and its generator, whatever the rate | 8 ms a second |
| Judging | As `--stage1` and `--stage2` say |

The ceiling is the rate that needs four fifths of the cores, because [the kernel leaves the rest idle](a-slow-disk.md#the-idle-fifth-is-not-kestrels).

## Against real fills

These are 32-core machines with Zen 3 processors. **The costs were fitted to these same fills**, so the agreement is no test on unseen sites.

| Scenario | Events/s | Cores, measured | Planned | Planned ceiling |
|---|---|---|---|---|
| `reference.yaml` | 133,000 | 22.1 to 24.5 | 23.2 | 147,000 |
| `fan-in.yaml` | 6,000 | 6.0 to 6.4 | 6.1 | 69,000 |
| `fan-in.yaml` | 60,000 | 22.6 to 23.3 | 22.9 | 69,000 |

The highest rates that passed with their faults were 133,000 to 135,000 and 60,000 events/s. The ceilings are 10% and 15% above those. We did not search for the rates at which these fills first fail.

## Fitted again

The readouts and generators have since become cheaper, and the ceiling of 68,000 events/s was 28% too low. A gigabyte now costs 1.08 s, a record 82 ns, and an idle readout 5.5 ms a second. These are again the fills that the costs were fitted to, on Zen 3.

| Scenario | Events/s | Cores, measured | Highest rate that passed; lowest that failed | Planned ceiling |
|---|---|---|---|---|
| `reference.yaml` | 135,000 | 22.0 | 135,000; 150,000 | 154,000 |
| `fan-in-faults.yaml`, without its faults | 6,000 | 4.3 | | |
| `fan-in-faults.yaml` | 95,000 | 22.9 to 25.2 | 95,000; 90,000 on a busy host | 102,000 |

One scenario was not used in the fit. With algorithms of 1 and 30 ms, the planned ceiling is 12,500 events/s. It passed at 12,000 and failed at 15,000.

**The aim of a quarter is missed on a Xeon,** which passed 140,000 events/s with 480 readouts and 200,000 with eight. The plan knows only the number of cores, and a probe of the machine's memory would be needed.
