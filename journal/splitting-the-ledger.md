# Splitting the ledger

## The problem

`Ledger` had 153 methods at `6fac9ee`, and 254 once mirrors, recovery, filing and freeing were added. Any of them could call any other.
Of 201 arrows between its files, 165 lay on a cycle, and 29 of the 39 files were on one. No file could be read without the rest.

## Options

| Option | Verdict |
|---|---|
| A package for each part | Not built. The compiler would enforce the order, but `run`, `block`, `seg` and `store` are shared by pointer, and nearly all their fields would be exported |
| Five types, as the review suggested: claims, replicas, tasks, runs and members | Not built. They call each other both ways: a run's end asks the claims, and a claim extends the run |
| Interfaces or callbacks between the parts | Not built. They hide a cycle and do not remove it |
| **Tables below, rules above, in one package** | Built. Each part holds pointers to the parts that it uses, and `assemble` can give it only those made before it |

Every cycle came from a table and a rule sharing a subject. So runs became `runs` (the table), `blocks`, `runControl` and `endings`; segments
became `segments`, `repairQueue` and `repairs`; and the mirror became `commits`, `staleCheck`, `answers` and `mirrors`.

| | Before | After |
|---|---|---|
| Methods on `Ledger` | 254 | 5 |
| Parts | 1 | 31, with 2 to 19 methods each |
| The largest | | `members` 19, `runs` 19, `commits` 18, `volumes` 18, `segments` 16, `claims` 15 |
| Arrows, and those on a cycle | 201 between files, 165 | 169 between parts, none |
| Lines | 6,222 | 6,805 |

The 600 more lines are the parts' declarations, their wiring and the imports of more files. `recovery` does call `Open`, but for a second ledger.
The records (`run`, `block`, `seg`, `store`, `head`) are still changed by several parts; only the tables that hold them have one owner.

The methods were moved by a script, from a table of owners. The digests of 1,200 simulated schedules, which cover the time and place of every step, were the same before and after.

## Provisional verdicts stay

The review proposed that a builder report such IDs as unavailable, and that the ledger close the holes after one round of the stores.
That would remove the grades and the loop in `settleProvisional`. It was weighed on paper, and fails for two reasons.

- An event that lacks a readout is now judged on the other boards, and may be kept in quarantine. That verdict has bytes and a decision, and must still lose to a whole one. A hole can carry neither.
- A readout forgets dead time only once it is recorded on two racks, with control down if need be. So it is on the stores anyway, and needs a rank there.

Where nothing was recorded the simpler rule is used: IDs that no store offers after a run's end close as holes. Rule 11 holds both ways.
