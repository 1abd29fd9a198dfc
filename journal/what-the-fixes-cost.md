# What the fixes to the live path cost

We ran `b2c413b` and `2718ec9c` in turn, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC. The later commit has the fixes for T1, T2, T6 and the first ones for T3.

```sh
kestrel fill bench/rate/reference.yaml --rate 50000 --dir FOLDER
kestrel fill bench/rate/fan-in.yaml --rate 15000 --dir FOLDER
```

| Scenario | Version | Passed | Worst residence, ms | Readouts' CPU, s | Farm's CPU, s |
|---|---|---|---|---|---|
| `reference.yaml` | `b2c413b` | 3 of 3 | 197–215 | 54–58 | 201–222 |
| | `2718ec9c` | 3 of 3 | 197–391 | 47–56 | 172–212 |
| `fan-in.yaml` | `b2c413b` | 3 of 3 | 436–562 | 109–119 | 60–69 |
| | `2718ec9c` | 3 of 3 | 463–565 | 89–105 | 50–60 |

No fill had dead time, and no cost in processor time shows at these rates. One fill's worst residence was 391 ms, and we did not look for its cause. The highest rates were not searched for.

We then did the same with `a0ec790e`, which also has the fixes for T4, T5, T7, T8 and W7 to W9, and those for readouts with hung disks.

| Scenario | Version | Passed | Worst residence, ms | Readouts' CPU, s | Farm's CPU, s |
|---|---|---|---|---|---|
| `reference.yaml` | `b2c413b` | 3 of 3 | 191–416 | 48–52 | 174–196 |
| | `a0ec790e` | 3 of 3 | 193–199 | 47–54 | 173–201 |
| `fan-in.yaml` | `b2c413b` | 3 of 3 | 524–555 | 91–117 | 52–71 |
| | `a0ec790e` | 3 of 3 | 553–573 | 80–100 | 45–58 |

Again no cost shows. Neither fill is overloaded at these rates, so the cost of W7's further board in two-step building is not measured.

The last comparison was with `23fe6d1c`, which also has the fixes for T9 and locks releases in memory.

| Scenario | Version | Passed | Worst residence, ms | Readouts' CPU, s | Farm's CPU, s |
|---|---|---|---|---|---|
| `reference.yaml` | `b2c413b` | 3 of 3 | 404–457 | 51–54 | 191–202 |
| | `23fe6d1c` | 3 of 3 | 193–384 | 48–52 | 174–194 |
| `fan-in.yaml` | `b2c413b` | 3 of 3 | 449–610 | 84–107 | 45–63 |
| | `23fe6d1c` | 3 of 3 | 456–689 | 90–111 | 51–62 |

The ranges overlap. With `fan-in.yaml` the new readouts used more processor time in each of the three pairs, by 3 to 31%, so three runs cannot rule out a cost there.
