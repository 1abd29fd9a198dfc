# The boards' samples and the blame

A second person tried the check behind `unchecked`, the alarms' culprits, and the guards of `node retire` and `run start`. That took about 15 minutes of real processes on three cores, mostly at 300 events/s. Each trial ran once.

## Finds

- **Fixed in `abb2c61f`:** the first party that an alarm named could be [a node that was starved for a moment](../bugs/the-blame-jumped-between-roles.md). Ten cases of `TestTheCrewSeesEachFault` that depend on the blame pass with the fix. The slowest to show were the short farm and the stalled stage two, after 8.4 s and 8.6 s of the 10 s allowed.
- **Open, and harmless:** while `run start` waits for nodes, it repeats the line that names the menu's release.

## What held

| Trial | Result |
|---|---|
| Six killed leaders in 16 s, a dead farm node, 35 s without control, and then every node killed | None of 176 blocks had a flaw |
| The same on a site made by `e605018`, with control, two farm nodes, a store machine and a readout upgraded | None of 173 had a flaw |
| The farm restarted while control was down, and later every node killed twice in 8 s | Only the blocks from 1 s before control's death to the farm's restart were `unchecked` |
| A farm node's memory during 35 s without control | It grew by 1 MB at most. The code keeps at most 8,192 records, a limit that no trial reached |
| A line that was always hot falls silent | `line_fell_silent` was raised, and was gone after an acknowledgement and `run next` |
| A dead readout, and then two dead racks of stores | Each had its own alarm. The spill named nobody for 2 s, then the readout, and the stores once the readout was back |
| Retiring all three farm nodes with a readout down, or with a full buffer | Two were retired, and the last was refused |
| `run start` with 36 stores, 10 s after the farm was cut from all racks or from two | It was refused, and named the cause. It worked once the cut was mended |
| `run start` with 36 stores, of which one rack was dead | It started in 1.4 s |
| The fault scripts of G4 and G10 | 2 of 2 passed |

Going back to `e605018` was not tried, and neither was the backlog that once [did not clear](../bugs/a-backlog-did-not-clear-on-crowded-cores.md) beside 60 busy loops. The kills kept the disks' unsynced writes, unlike a real power cut.

## The changed tests

| Change | Verdict |
|---|---|
| G4's open bug became `TestACutThatBeginsBetweenFillsIsReported` | As strict. It demands that exactly the stopped stores of 24 are flagged. It no longer reaches control's answer, which the real cuts above did. |
| G10's open bug became `TestALineThatWasMostlyHotAndFallsSilentIsInDoubt` | Stricter. It keeps the old case, and adds menu switches and a line that passes again. |
| The rig in `monitor/stuck` | As strict. It follows the new receipts, and no assertion changed. |
| The fixture in `alarms_algorithms_test.go` | As strict. It only gives the rule a time and a memory. |
| The checker's rule for `unchecked` | Stricter, since a fault of control is no longer an excuse. Any later fault of a farm node still is one. |

The fix above changed seven tests in `causes_test.go`, `crowded_test.go` and `falsealarms_test.go`, which expected a name at the first look. Their signs now last for 2 s first. Nobody else has yet checked those changes.
