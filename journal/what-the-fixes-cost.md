# What the fixes cost

The third release (`6bf5b62`) and `c212211` ran in turn, three times each, on an idle machine with 32 AMD EPYC cores and one disk:

```sh
kestrel fill bench/rate/reference.yaml --rate 60000
```

| | `6bf5b62` | `c212211` |
|---|---|---|
| Passed, with no dead time, spill or shedding | 3 of 3 | 3 of 3 |
| Residence, median, ms | 42, 42, 44 | 40, 40, 42 |
| 99% within, ms | 72, 72, 76 | 68, 96, 135 |
| Worst, ms | 223, 210, 202 | 216, 432, 402 |
| Readouts' processor time, s | 59, 59, 60 | 56, 55, 59 |
| The farm's | 210, 210, 215 | 201, 200, 214 |
| The stores' | 65, 59, 61 | 38, 39, 41 |
| Control's | 23, 23, 23 | 20, 21, 22 |
| From the last collision to the last complete block, s | 0.8, 1.0, 0.8 | 0.7, 0.8, 0.8 |

The fixes cost no processor time that shows. The stores' gain is from [their direct writes](stores-processor-time.md), which lie between the two commits too.

The worst residence doubled in two runs of three. The likely cause is that farm nodes now [host the dispatcher](dispatch-hosts.md), and this scenario kills and pauses them; that was not checked.
The top rate was not measured again.

The later fixes were measured in the same way, on a machine of the same kind:

| | `de11cf0` | `0526de0` |
|---|---|---|
| Passed, with no dead time, spill or shedding | 3 of 3 | 3 of 3 |
| Residence, median, ms | 42, 42, 40 | 42, 42, 40 |
| 99% within, ms | 168, 68, 68 | 121, 68, 242 |
| Worst, ms | 393, 196, 199 | 459, 194, 412 |
| Processor time of all but the generator, s | 343, 324, 304 | 327, 323, 310 |

| | `71cb2be` | `4bd0615` |
|---|---|---|
| Passed, with no dead time, spill or shedding | 3 of 3 | 3 of 3 |
| Residence, median, ms | 46, 42, 42 | 44, 40, 42 |
| 99% within, ms | 80, 80, 72 | 84, 68, 68 |
| Worst, ms | 213, 204, 203 | 299, 195, 202 |
| Processor time of all but the generator, s | 381, 339, 332 | 357, 324, 318 |

Most costs in availability are waits and refusals that this scenario does not reach. Each [bug's entry](README.md#bugs) gives its own.
