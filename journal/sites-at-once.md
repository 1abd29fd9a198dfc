# How many test sites run at once

## The problem

The checker's tests started all 15 drills together, and `cmd/kestrel`'s started up to 32 sites. On a virtual machine of 32 cores,
3 to 10 drills then failed: commands got no answer in 15 s, stops came late, and there was dead time. Meanwhile the host took 55–65% of
the machine's time, in episodes of about a minute, and hundreds of threads waited for a processor.

## What a site spends

A drill at 500 events/s has about 20 processes, and runs commands without a pause. These are single runs of seed 17 on 8 shared cores,
with the site in memory. Each lasted about 50 s.

| `GOMAXPROCS` of each process | Processor time | Page faults |
|---|---|---|
| 32, which is the default on that machine | 110 s | 2.4 million |
| 8 | 92 s | 1.6 million |
| 2 | 76 s | 1.6 million |

A profile showed no single waste. Go's scheduler took 22% and its monitor thread 12%, page faults 12%, the initialisation of packages
in new processes 9%, and setting memory aside at start 5%. The cost follows the number of processes and wake-ups, and hardly the beam.
Fifteen sites therefore need all 32 cores on average, and far more whenever they start together.

Fresh memory was a wrong guess for the episodes: one core touched 10 GB at 1.2–1.5 GB/s and lost under 1% of its time. During an episode the
machine handled about 55,000 interrupts a second whatever its load, against up to 230,000 between episodes. That suggests a limit
on wake-ups in the host, but we could not confirm it from inside.

## What we chose

- The checker starts one site for each eight cores, and gives its processes four threads each. `cmd/kestrel` starts one for each four cores.
- The two overload drills run alone, since they size the farm's load by what its processors can do. Beside a job with eight threads for each
  core, `recovery` lost 2,464 events and failed. With half of each core taken in bursts of 2–40 ms, it lost 61 and 0, and both drills passed twice of twice.
- CI runs each step that starts sites with nothing beside it, and keeps the sites in memory. The stores' own tests and `.ci/same-bits` still use the disk.

With 40% of each core taken and only two cores for each site, all of `cmd/kestrel`'s tests passed, in one run. No limit, seed or workload changed.

## What a crowded machine showed in the product

Three cases of the crew's table failed with one core for each site.

- An algorithm that kept killing its judging process made the farm spend all of its time on starting new ones, and `headroom_low` blamed the farm nodes.
  It now names the algorithm, once that is confirmed to be failing.
- `algorithm_exhausted` came and went several times a second, since its events are set aside and counted in bursts. It now stays raised while any are counted.
- A limping farm node was named after 7.1–8.3 s of the promised 10, even on quiet cores, because it got one trial a second and three must be slow.
  With two trials a second it took 5.0 and 5.4 s. With 45% of each core taken it took 6.7 and 5.0 s at four cores for each site,
  but 8.8 s, 9.1 s and over 10 s with 40% taken at under three cores for each site. The table therefore runs at most six sites at once.
