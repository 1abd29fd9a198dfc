# One checker, with cuts and power losses in CI

## The problem

At `f2fe9f4`, two sets of programs judged the promises from outside: the Go checker, and a chain of five Python checkers in which each patched the one before. Only the Go checker could fail CI.
CI never gave it `--cuts` or `--power`, so no whole site in CI lost a link or an unsynced write. The Python was about to be deleted, and it had rules that the Go checker lacked.

Three rules of the product were also changing. Any result now fills dead time, `run stop` is a label, and the decisions are the record of where a mask began. No drill aimed at a revised block or a fill's tail.

## What we ported

| Python rule | Name in the Go checker |
|---|---|
| Commands that panic; a feeder's status that goes back | `stays-alive`, `protocol` |
| Runs that go back; a run's IDs and menu; the cause of a late run | `runs`, `one-menu`, `tail` |
| Counts of open blocks, lines and shares; declared prescales and their lottery | `blocks`, `final`, `one-menu`, `prescales` |
| The history against the commands; repeated tokens; stale leaders; confirmations with one rack | `history`, `commands` |
| Holds, and the status against confirmed commands | `in-force` |
| Live time; audits under beam | `lumi`, `audit` |
| Freed blocks; a lost manifest; an export that is killed and resumed | `transferred`, `kept` |
| Reads, marks, freeing and takeovers under faults that the site survives; silent nodes | `readable`, `not-refused`, `goes-on`, `alarms` |

We did not port four things:

- The rules for destroyed blocks. The checker's faults always leave a copy, so nothing would reach them.
- The search of the stores' files for each event's bytes. It needs the format of segments. The checker instead reads every event with one rack down, and wipes a rack after each all-clear.
- The exact hash of the prescales. The checker tests only their rate.
- Repeated tokens for commands other than `stage2 hold`, and reading the runs and menus, as well as the history, from each control node.

## Choices

**The new clients are a switch.** Several rules need more clients under beam. Adding those to CI's 15 seeds would have changed their workload, so those seeds run with `--probes=false`, and get none of the new time limits.
They do get the other new rules. The four new cases have cuts, power losses and probes. They start side by side, and each takes 40 to 55 s.

**A revised block comes from old disks.** The `late-results` drill kills control, cuts the power, and gives two racks the disks that they had when control died. After the drain it puts the hidden files back.
Its first two runs each revised three blocks. The alternative was a readout that fails twice during its late run. That needs a link which carries only the first few events, so we did not build it.

## What the review of the changed rules found

The allowances that came with the product's changes were looser than the design in four ways, and stricter in two.

| Rule | Flaw |
|---|---|
| An outdated export was skipped wholly | It could have had any events. |
| Dead time in a revised block was always excused | A decision could have turned into dead time for a while. |
| Each line was compared only with the settled block | A revision could have gone back, or have had two states. |
| A cut near a stop excused losses anywhere | It may now cost only the tail. |
| Dead time in an open block had to be final | A result may fill it, and the revision stays 0. |
| A drained run could never change | A revision changes its totals. |

## Wrong guesses

- We expected every entry of the history to be immutable. The ledger adds to the detail of its own `segments deleted` entries, so only operators' entries are compared in full, as in the Python.
- We thought that a network namespace was isolation enough. One check lost four stores at its last restart, while another process had a mount namespace with a copy of its mounts. The copy keeps a file system alive after its shutdown, and mounting the image again gives the dead one. CI's `same-bits` step makes such a namespace, so each job now has its own mounts.
- We counted `debug` events in `stage1_passed`. The product leaves them out on purpose, and the manual did not say so.
- We took `Kestrel-Unchanged` on an API call to mean that the command had never acted. An earlier try with the same token may have.
- The rule for dead time read the mask from the dead time's own line. Dead time that the ledger writes has no mask, so the rule now also reads the run's record.

The new rule on false alarms found one bug. At the end of a backlog of over 30 s, `block_stalled` showed for a moment between two of stage two's tasks. It now waits until stage two has had no work for 2 s.
