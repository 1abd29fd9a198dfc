# Readers and recoveries, tried from outside

Sites of real processes ran for about 15 minutes in all.

## What held

- A recovery within the promised faults held nothing: with one rack empty, with one silent, and after a power cut.
- A hold outlasted `run next`, a stop with a tail, a second recovery, restarts at site version 2 and `upgrade finish`. Held blocks did not fall back, even with a full buffer.
- `events` and `replay` failed on destroyed results, on the site and with `--from`. `blocks`, `lumi` and the API mark such blocks in their rows.

## Finds

| Find | State |
|---|---|
| A revoked user gave `recover --lose-data` and then read events, with one rack silent, one empty and one that had missed the revocation | Fixed. One silent rack now demands a node's credentials |
| A second `--lose-data` took a lost backlog back from a mirror that may not be the last, with no warning and no hold. It also hid the warning of the same command's recovery | Fixed |
| The hold refused a run's payload, and the run's later blocks then fell back on their timers. `payload_late` blamed the job | Fixed |
| Under a leader of `e605018`, `recover` said "Nothing to do" after it had recovered | Fixed |
| `decisions` left out destroyed decisions, and exited with 0 | Fixed |
| `export` left out 331 of 493 events that had been listed, and exited with 0. `transfer` exits with 0 too | `export` now fails, and the checker's drill `late-results` accepts that failure while it hides results. `transfer` is open. An earlier try of that drill hung before its export, probably because it had no mount namespace of its own |
| In that drill, after the power cut, the control nodes called themselves damaged and elected no leader | [Reproduced as a fault of the checker](../bugs/control-seemed-damaged-after-a-power-cut.md), which now reports it |
| The lost disks returned during the hold, but a lost `stage2 move` did not. After the hold, 44 of 149 saved events were no longer saved | [Refused without consent](../a-recovery-holds.md#decisions-that-have-returned) |

## Changed tests

- **`r.split`.** The stand-in was wrong. The real pipeline for suspects never sets an event aside, and the ledger rightly refuses such a result.
- **The dropped script.** The ledger does keep those files on purpose (`mayBeOfLostHistory`, as in `e605018`). Of 200 seeds, about 70 failed, all on a kept result or archive. A form that held stage two first still failed 7 of 300. With those files excused, 300 seeds passed. Nobody has reviewed that excuse, so it is not in the tests, and no schedule covers the hold after `--lose-data`.
- **`goOnFrom`** ends the hold as an operator would, and its tests assert what they did before.
- **The two former expected failures** now assert the right values, and more than before.
