# Run numbers after lost commits

**Problem.** After `recover --lose-data` or `run start --new-site`, a run that only silent stores knew lost its number to the next run. Two different runs then had one number in users' files. A test that was expected to fail showed it.

**Options.** Only the last was built.

| Option | Why, or why not |
|---|---|
| Identify a run by its number and its start, in every file | Kestrel already keeps such runs' files apart. But physicists key everything by the number alone, and would still confuse them |
| Skip a fixed 4,096 numbers | Two recoveries from different racks' mirrors would skip to the same number, as would two uses of `--new-site`. A mirror can also be more than 4,096 runs old |
| Skip to the number of seconds since 2026 began | No run's number is ever above that count, provided that a site averages under one run a second and the clock is right. This holds through any chain of recoveries, and needs no state |

Minutes would give six digits in place of eight, but a script that gives `run next` every few seconds would overtake them.

**What it changed.** The table of runs was indexed by number, and is now searched. The ledger records the skipped ranges, so it still notices a run's missing record. `run stop` also indexed the list by number, which only a search of the source found.

**Cost.** A site that really is new, and starts with `--new-site` while a store is down, gets large numbers too. The ledger cannot tell it from one whose operator is mistaken.

**Limit.** A clock that is behind an earlier skip, at the moment of a second recovery that has lost that skip, could still give a number twice.

## Why the limit stays

A leader's choice depends only on the disks that run, on the clocks and on the request. Take a site that recovers from some disks at a clock's reading of T, and gives a run the number N. Destroy every disk that has heard of that, put back copies of the first disks, and set the clocks back to T. Every input is now the same, so the choice is N again. A random choice would only make that unlikely. It would also use up the numbers, since they must rise and fit 32 bits. Refusing is no way out, because the first recovery would have to refuse too.

The same argument covers a caller that asks for a number which only lost disks knew. Control sees what it would see if the number had never been used. It could refuse only by refusing all of that caller's numbers for good, which a tester has already reported as a bug.
