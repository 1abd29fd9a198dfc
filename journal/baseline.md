# The baseline

Tag `baseline`, commit `7b8ee09`, is the first commit at which the whole system ran. The two machines are described in [speed.md](speed.md).
Rates are events a second, and the scenarios are whole. Only the rates below were tried.

| Slow machine (probe: 138,000–149,000) | Highest that passed 3 of 3 | CPU-s/GB | Above it |
|---|---|---|---|
| `building.yaml` | 70,000 | 2.66, 2.61, 2.58 | 85,000 passed 1 of 2; 100,000 spilled |
| `reference.yaml` | 65,000 | 3.29, 3.40, 3.33 | A shortened run at 110,000 spilled |

On the fast machine, which other work shared, no rate that was tried passed three times:

| Fast machine (probe: 219,000–265,000) | Runs |
|---|---|
| `building.yaml` | 130,000 passed 1 of 3, at 1.12 CPU-s/GB; 150,000 spilled 3 of 3; 180,000 spilled |
| `reference.yaml` | 90,000 and 110,000 spilled, one run each |
