# A recovery that may have lost commits holds the backlog

## The problem

One rack was down while an operator held stage two, switched the menu, masked a board and gave a payload. The other two racks and control then lost their disks. `recover` printed "the ledger is recovered", and all four commands were gone. Stage two went on at once, without the hold and without the payload. In an earlier test it had decided events a second time in this way, and 92 of 346 saved events were no longer saved.

The loss itself is beyond the promised faults. The fault was that the site acted on it without anyone's word.

## The rule

A recovery may have lost commits if it needed `--lose-data`, or if stores in two racks answered with empty disks. It then says so, and *holds* each undrained fill's blocks up to the present beam time. Stage two leaves those blocks parked, they take no payload, readers report that they may lack results, and the alarm `recovery_hold` gives the buffer's remaining time. `stage2 resume --recovered` ends the hold.

## The options

These were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Demand `--lose-data` for two empty racks | It changes no decision, and the operator has no other choice anyway. |
| Use an ordinary hold on each undrained run | `stage2 resume --run N` lets the run go even while all else is held. So an operator could never give a lost payload again: it is refused before that command, and may be too late after it. A calibration job's routine resume would also end the hold. And a fill under beam would park all its new events. |
| A hold of its own, by fill and block | Chosen. A fill's tail and late runs need no code to inherit it. |

**A trap.** A block's wait for its payload counted from its beam time. After a hold of more than `fallback_after`, every block would have fallen back at the very moment at which payloads were accepted again. The wait now begins anew when the hold ends.

**In the simulation**, the operator ends the hold, and a hold after a loss in only one rack is a failure. Drawn schedules lose control together with two racks only rarely, as seed 2316 does, so a script does it every time. Its seed 29 first failed: the stand-in for the algorithms set an event aside in a task for suspects, which the real pipeline never does. It had recognised the rest of a split task by its terms, and after this hold there are none. A first form of the script destroyed the two racks for good. It was dropped, because the checker calls a result garbage that the ledger keeps on purpose after `--lose-data`. It [came back later](#the-simulation-covers---lose-data).

**Cost.** Two destroyed stores in different racks, together with control's disks, now need a second command. Those two may have had the only mirrors of a confirmed commit. The hold's end under beam is worked out from control's clock, and never lies before the last block that the ledger knows. `e605018` ignores the hold.

## Facts in place of sentences

Four functions parsed the history's English to decide which lost archives count, which runs were taken back, which numbers are still lost, and which runs an old version had freed. Rewording a message would have changed their answers. Such entries now have a typed subject (`ledger/bulletin/facts.go`), and the hold is stored in the same way.

A separate record for this state was the first idea. It would have needed a second source of truth at site version 2, where nothing new may be stored, and a step at `upgrade finish`. With the subject in the entry, an old entry is simply converted as it is loaded (`ledger/bulletin/oldfacts.go`). The tests of `e605018` were made to write out 104 ledgers that had such facts, with that program's answers. The new code gives the same answers for all of them, and five are kept in `testdata`.

The command `recover` used to compare two readings to guess whether it had done anything, since the leader's term ends before it can reply. The recovered ledger now remembers the command's token.

## A revoked user and `--lose-data`

While a rack is unheard and the ledger is unchecked, control cannot tell whether its list of revoked users is whole, since another rack may have empty disks. `recover --lose-data` would end that doubt in the caller's favour. In that state it now needs a node's credentials, which the command uses if it can read them. Whoever has those can read the stores' disks anyway.

## What no rule can do

A second reader has checked these arguments.

- The first holds exactly, as long as the lost disks are away, and is now a limit in the promises. It does not cover disks that return before the hold ends. Those are [dealt with below](#decisions-that-have-returned).
- The second holds only for blocks that were completed before the disks returned, as it says. The hold makes an earlier return the usual case, so the limit [rests on consent](#what---lose-data-gives-up).
- The third needs the ledger's prints to be lost as well. Every case that L13 lists has the ledger, so the README's "some such case must remain" claimed too much.
- The [argument for L14's older backup](bugs/revocations-lost-with-the-ledger.md#control-from-an-older-backup) claims too much. It says that some user must be served, but a node's credentials cannot be revoked and could give those commands. Serving users is a choice, so the issue stays.

**Events can be decided again after the hold.** Take two histories that are the same until rack C falls silent, with an event parked on C. In the first, nothing more happens. In the second, an operator gives a payload and stage two decides the event, and all records and results of that lie on racks A and B and on control. Now A, B and control lose their disks. The disks that are left are the same in both histories, so any rule does the same in both. If it ever decides the event, it does so in the second history without the payload, and may contradict a decision that was shown. If it never does, it throws the event away in the first history. Only a person can know which history it was, so the choice is theirs.

**A lost run cannot always get its number back.** `run next` is only a commit, and no node hears of it. So take two histories that differ only in that the second began run 8 at block b of run 7's fill, with every copy of that commit on disks that are away. What the recovery sees is the same in both. In the first history it must list b in run 7 and complete it at some time, even if the disks never return. So it does that in the second too. If the disks return afterwards, b has been shown as complete both in run 7 and in run 8. A block is in one run, so one of those answers must be withdrawn, and giving run 8 back would only choose the other one. This argument covers only blocks that were completed before the disks returned. For earlier returns the number is not given back either, and that is no limit.

**A segment whose rival is destroyed may stay dead time (L13).** Let segments S and T have different verdicts on the same IDs. Take two histories that differ only in which of them won, and in both destroy T, the page, the stores' lists, and whatever else depends on the winner. The disks are then the same. Using S changes a decision that may have been shown in the history where T won, so no rule that keeps decisions final may use it. For any scheme, the last step is the loss of a finite number of further copies. This argument does not cover today's prints, which live in the ledger and so survive: a print for each segment would settle every case in which the ledger does, at eight times the prints' memory. So the case of many destroyed segments in one page is a bug that stays open.

## Closing what was left

### Decisions that have returned

The lost disks returned during a hold, but a lost `stage2 move` did not, and 44 of 149 saved events were then no longer saved. An admitted archive wins only the IDs that have no winner, and the parked segments are winners.

Letting the archive beat them was rejected. The ledger knows a parked segment's IDs only by a checksum, or not at all in a page, and the return of lost histories has bred enough bugs. Instead, a returned mirror that shows decisions in an open block puts that block on hold, whether or not the first hold has ended (`ledger/decidedtwice.go`). The block closes by itself if it has nothing parked. Otherwise `resume --recovered` is refused, with the consequence in words, until the operator adds `--decide-again`. The history names the menus of the lost decisions. The command also waits while a returned mirror is being read.

Asking only if the menus differ would spare some operators a flag. It was not built, since payloads and the time limit can change a decision too.

### What `--lose-data` gives up

This is a limit by consent, and not by impossibility. The command's meaning is to go on without some commits. The record of a `run next`, of a freed block and of a committed result are such commits. Nothing else leads to this state: without the flag `recover` waits for silent stores, and disks that return after a recovery from empty ones make the ledger stale, which again takes the flag. The help of `recover`, and the wait that suggests the flag, now say that the numbers and the blocks may not come back. The two tests that expected a failure now assert what is promised: the number is never used again, and the block is shown as damaged.

A second reader accepted this for the number, since no event is lost or miscounted by it, but not for the block. Its events are counted as dead time while their decisions lie on a running store, and nothing shows that no design can mend that. So the block became a known issue again, until readers learned to [say that its outcome is not known](bugs/a-lost-run-stayed-lost.md#outcomes-that-are-not-known).

### A backup that looks current

A ledger from a backup is not stale if the one rack that has kept its disks knows no later commit. A new leader that finds empty disks in two racks skipped run numbers for that reason, but held nothing. It now holds as a recovery does.

**Cost.** The same evidence arises if two stores in different racks are emptied just while control has no leader, and that site now needs one command. Marks on the racks' other stores cannot tell the two apart, since those stores may have been cut off together with the third rack. One emptied rack holds nothing, and neither do disks that are replaced under a running leader.

The simulation's check against needless holds then failed at seed 5 of `dead-time-beats-a-result-that-returns`. There a new leader found one rack empty, and the operator wrote off a silent store of another rack before that leader had heard it. The hold is right, since that store may have had later commits. The check now counts a store as lost if it was written off in just that state.

**What stays.** Let a ledger L have store B as silent, or not know it. In the first history B stays away, and the leader dies together with rack A. That is a promised fault, after which control must go on by itself. In the second, L is backed up, B calls, the third rack is cut off, and commits become safe on A and B. Then B goes away, A is lost as before, and L is restored. Control's disks and those of the third rack are the same in both, and only A and B have the difference. So a rule that holds in the second history holds in the first. The readouts and farm nodes need not differ either, since a store that returns during a fill need not change their orders.

### A disk that never knew the ledger

Seeds 2743 and 29677 held a site that had lost one rack. A store in another rack had fallen silent before it had stored the reply to its first call, and came back blank. The ledger had that very disk on record as knowing no ledger. Such a disk has lost nothing, and now casts no doubt. Another blank disk in its place still does.

### The simulation covers `--lose-data`

The dropped script is back as `a-recovery-never-gives-up-two-racks`, with the tester's excuse, which its author did not review. The excuse applies only to results and archives that the stores had when `--lose-data` was given. The ledger keeps those on purpose, since a lost commit may have counted them. The review narrowed it to the calls that find the ledger stale, since a repeat of the command would have excused later files too.

Seed 2316 of the drawn schedules later reached `--lose-data` too, and failed because the ledger kept five such results. The same excuse now covers drawn schedules. A [second reader](checks/changed-tests.md) narrowed it for both: the ledger must also have a break on record, and must have reported that it keeps that very file.

## What comes back after a recovery, in full

This detail comes from [the manual](../docs/multiple-faults.md), which keeps what a user must know.

`--lose-data` [cannot be undone](../docs/promises.md). A run that it goes on without is *lost*. If stores return with a mirror that has it, control takes the run back by itself, with its payloads, its releases and any hold, and `history` says so. A run that had not drained is taken back once the disks of all racks but one have returned. The disks that the recovery went on with count for that only if they were off in the lost time. If no more disks will return, give `recover --lose-data` again, and the run comes back [on hold](../docs/multiple-faults.md). A run that was lost under beam ends with its last block whose end is known, and a late run gets the rest. If the recovery knew the start of a fill, the closed blocks of the rest come back, unless they had been freed. After `upgrade finish`, so do the results in blocks that were still open. Their events go to the run that now has their IDs, or else to a late run. So bring the stores back before you recover, if you can. If the returning disks replace those that the recovery went on with, change one rack at a time, and run `scrub` after each.
`run list` shows such a run as `lost`, the alarm `run_lost` announces it, and commands that read it fail. Its files stay on the stores, and readouts drop what they still hold of it. Nodes remember only their newest run, and numbers may have gaps. So the numbers before a lost run that no node names are not listed as runs. The alarm and `history` give their range.

A run's number is never used twice. Silent stores may know of runs that the ledger does not, so if `--lose-data` or `run start --new-site` goes on without them, the numbers skip ahead. They also skip if `recover` goes on without a fill that a readout knows, or if `recover` or a new leader of control finds that stores in two racks have lost their disks, which may have had the only record of a run. If you choose your runs' numbers yourself, that second kind of skip is put off: give the next run a number that you know to be unused, and the numbers go on from there. If those disks return with later records, `ledger_stale` is raised again.
The next run is then numbered with the seconds since the start of 2026, such as 32173800, and later runs count on from there. `history` records the skip. Check control's clock before you give either command,
and let scripts take a run's number from `run start --json`. Your experiment's run control can also [choose the numbers](../docs/run-control.md).

A control node whose database is damaged copies a sound one by itself. If control has started on empty folders by mistake, put the real ones back, in any order.
Control nodes that start on empty folders *found* a new group, and a node never overwrites a folder that belongs to another founding. The node waits until the stores have confirmed the other nodes' ledger, and then moves its own folder to `etcd.aside-DATE`, which you may remove. A folder from before a recovery is set aside in the same way.
