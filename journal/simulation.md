# A simulation of the real state machines

## The problem

A fill under faults takes tens of seconds, and cannot be replayed. The faults that matter need timing too: a pause across a
takeover, or a power cut inside an fsync. Fills found one such bug (two menus in a block) only because a disk happened to stall.

## Options

Only the last was built, so the others have no figures. Most of its shells have [since been replaced](#the-real-shells-as-coroutines).

| Option | For | Against |
|---|---|---|
| A model in a specification language | Exhaustive | It checks a copy. Most bugs below lie in details that a model would have left out |
| The real nodes, on a fake clock and network | Covers the shells | The Go scheduler is not seeded, so nothing replays. The shells also use shared memory, child processes and etcd |
| The real state machines under modelled shells | Replays exactly, and costs about 9 ms of CPU a schedule | The models must be kept in step with the shells |

A message is a closure that runs in the receiving process, so nothing is encoded. A cut delays messages, as TCP does.
Steps that a pause held up run in random order afterwards, as goroutines do. The readout's model keeps the real lock that is
held across the plan's fsync, since that is where its races are. Each schedule draws from a few kinds of fault, and bunches them.

## Bugs found

All were in code that had already passed its own tests and dozens of fills with random faults. Each has a regression test in
its package. Each fix is also undone by a planted bug, whose first failing seed at the time shows how rare it is.

| Bug | Effect | Fix | Seed when undone |
|---|---|---|---|
| A dispatcher that was replaced while paused went on reporting blocks. Terms fenced its grants, but not its reports | The ledger got blocks past the run's end, which stayed open for ever | It reports only blocks that every present readout has passed under its term | 4,850 |
| A readout ended the run at a stop that was not yet synced or agreed | After a restart the run went on to a later stop, and released events had no decision | Readouts end a run only once all of them hold the stop | 539 |
| A new dispatcher read its readout's head just before that moved back to the stop | It waited for events past the end, and the run never ended | A head past the stop is kept from the dispatcher | 6 (commoner since the fix above) |
| A slice with one lost event makes a weak sheet, and its whole events were weak too | After a second restart, dead time could beat their released verdicts | Verdicts are graded one by one, not by sheet | 832 |
| Weak verdicts did not wait for each other | Dead time could beat a released `incomplete`, whose quarantined fragments were then deleted | `incomplete` has a better grade than dead time | the same |
| A weak verdict waited for all racks but one, and a wiped rack answered at once | After a power cut that cost one rack its disks, dead time beat a released result in the rack that started last | It waits for all racks, and gives up on the last after 10 s | 5,019 |
| A dispatcher other than readout 0 came back on an empty disk | It took readout 0 for the dispatcher, and the others waited for it. No run could start or end | A readout that has never been called asks the others for their term | 3,250 |

Of the first 10,000 schedules, 30 failed, from the first five bugs. The sixth showed in 2 of the next 10,000, and the
seventh in 6 of 30,000 once replaced readouts were added.

The 10 s is a trade. A rolled-back disk cannot always be noticed, so the last rack's word may always matter; but that rack may be
gone for good. So with a store down, blocks with weak verdicts close 10 s later, and a rack that loses its disks while another is
silent for longer than that can still turn a released event into dead time.
The timer was [later removed](waiting-for-the-last-rack.md).

## A harsher mix

With those fixes 100,000 schedules passed. The mix was then made harsher (up to 29 faults in place of 11, and more of them on
readouts), and 7 of 100,000 failed, from the first two bugs below. Fixing them moved every schedule's timing, which showed two more.
Now all 100,000 pass, and so do the next 100,000.

| Seeds, before the fix | What happened | Fix |
|---|---|---|
| 22176, 52508, 63751, 65243, 76976, 82241 | Of two readouts, the one with the newest plan lost its disk, and the other was or had been absent. The run went on from an older plan or none, and a block got two menus | Control keeps a copy of the plan |
| 32174 | Weak offers filled the only store of a rack. They waited for a lone copy with better verdicts, which was 18% of a buffer and found no room there | The copy of an unclaimed segment may pass the buffer's limit |
| 36681 | An event was released as `incomplete` while a readout was absent. A late twin found that this readout had had no room, and its dead time was not weak, so it won | All dead time has the lowest grade |
| 46, under a planted bug that only changed the timing | A wiped dispatcher promised an older term to a late call, and so never asked for its own. The run never ended | It asks until a dispatcher has given it a plan |

Each has a regression test. The last two showed once each in over 100,000 schedules, so a clean batch does not prove that no more are left.

Only the last of these ways to keep the plan was built:

| Option | Verdict |
|---|---|
| Refuse to resume a run that the readouts cannot vouch for | Safe, but its open blocks never close |
| Have control commit every change first | A dispatcher whose call is unanswered cannot tell if it landed. So control's failure at that moment would stop the beam on any site |
| Hand the settings back in the orders | Orders can be stale, and lack the stop. In seed 63751 a finished run was taken up again |
| Always send control a copy, and wait for it only where the readouts are too few | With all of three or more present, the beam never waits for control |

Two holders are not enough to do without control: of two readouts, one can be wiped while the other is absent. The wait on a small
site is a trade, ended after 10 s once spill is at 80%, to keep it short of dead time. In a real fill, a lone readout was wiped between two
switches of menu. All 10 blocks closed, 3 of them damaged by the 1,059 events that it lost or missed.

## Planted bugs

A failing seed, with seeds tried from 1 on eight cores:

| Bug | Seed | Caught as |
|---|---|---|
| Release before the second sync | 6 | Early release |
| Both copies in one rack | 76 | Early release |
| A dropped slice is released | 1 | Early release |
| A lost builder keeps its slices | 40 | No progress |
| A batch is freed by a part of its releases | 7 | An event dropped without its release |
| Dispatch past an unsettled setting | 2,696 | Two settings in a block |
| A setting or stop is put in an open block | 4 | A released event with no decision |
| A stale commit | 930 | A panic |
| A block closes by count, from its first result to its last | 5 | An archive task that can never be done |
| A lone copy wins | 6 | A segment that counts on one rack |
| Weak claims do not wait | 117 | A released event as `incomplete` |
| A wiped store is believed to have its copies | 2 | An archive that is never repaired |
| A restarted readout's loss is not weak | 117 | A released event as `incomplete` |
| Verdicts that lost are judged too | 1 | The ledger refuses the result |
| A wiped dispatcher guesses the plan | 3,626 | Two settings in a block |

## Less mirror, and scripts

The models of the shells had drifted. Stage two's chose events by a rule of its own, and the readout's had its own fence on grants,
so the product's could be deleted with no test failing. The store's call to the ledger, its rules for room and for a segment's life,
stage two's reading and writing, and the answer to a grant are now the product's. The leader's loop of commit and wait followed, as `control/term`,
for about 55 more lines in the product. Its copy had never made a stalled answer afresh, and its commands skipped the check for a stale ledger.

Seeds change their meaning with every edit. A script names the faults, and lets 40 seeds draw the delays. Each of the 15 catches its planted bug.

The rarest paths came once in 150 schedules, so demanding each in every 400 failed by chance. Faults that aim at them (a builder
paused with grants to send, a slow farm, a full buffer) bring the rarest to 1 in 25, which 400 schedules miss once in ten million.

Of seeds 1,000,001 to 1,100,000 at `60ab658`, six failed; they are the first four rows. Scripts and checks from outside found the rest.

| What happened | Fix |
|---|---|
| An old ledger waited for two silent racks. The destroyed one was written off, which made the ledger current on the third's word, though it lacked commits | A rack that is written off before the check counts as unheard |
| Control and one rack were wiped, a second was silent, and the third had been down since the site began. The ledger took the site for new | Once a readout reports a run, an empty ledger waits for every store |
| The only mirror of a site's first commits was wiped after it had made the ledger stale, and no recovery was possible (three seeds with this error; one was traced) | With no mark on any store, it starts afresh |
| A recovery passed over a run's number, as it may | The simulation's operator was wrong to count runs |
| Dead time counted while a store was written off, and beat the result that it brought back | Such dead time claims no IDs (`provisional.go`) |
| A reopened block had one verdict in its old archive and in a result kept for the next block, and could never close | Later sources lose the IDs of earlier ones |
| A command that a stale ledger had taken was confirmed when it was repeated | Commands that change nothing wait for the mirrors too |

Two other fixes were weighed and not built. An empty ledger could always wait for every store, but then a new site with one dead
store would not start; it [does now](mirroring-the-ledger.md#what-a-recovery-could-still-forget) all the same. Dead time could claim its IDs and be displaced
later, but that needs a second way to win, while leaving the IDs free reuses the reopening of damaged blocks.
At first any later attempt could win those IDs, which changed told dead time once in 30,000 schedules; now only a store's return allows it.
An `incomplete` verdict that did not wait for a store is a decision, and stands. A segment that loses wholly to it is kept, and named in the history.

## 680,000 more

A thousand schedules cost 25 s of CPU. Three batches of new seeds, each on the fixes of the one before, had 5 failures in 80,000, 4 in 100,000 and
1 in 100,000. From the second on, a readout's disk could refuse all writes. Each row but the model's two has a test in the ledger's package.

| What happened | Fix |
|---|---|
| A store with the newest mirror answered a stale ledger and then fell silent. With the other rack wiped and marks lost in a power cut, the recovery took a retired store's old mirror | Such a store counts as unheard |
| A new leader whose mirrors had stalled left a run out of the list, though it had been told | It refuses the list |
| A site that never had a safe commit could not recover: its recovered ledger had tied a store with no mirror, or its only mirror was on a store that was gone (two seeds) | That ledger stays new, and `--lose-data` starts afresh |
| Dead time that was told yielded to a late attempt, since a store had once been taken back | Only while that store is back |
| A late attempt at a freed block's dead time was kept for ever | It is deleted, as in any other block |
| The model's slow farm queued minutes of cancelled work past the fault's end (two seeds) | The slow cost ends with the fault |
| The model ended a schedule while results were still in open segments (two seeds) | It waits for them |

In those last two a site's only readout had lost its record of the stop, and took the run up again until it heard from control. A fourth batch showed that this was no
oddity of the model: restarted twice, such a readout built events that the ledger had closed as dead time, and their result was deleted. A readout whose disk fails had counted
as having synced the end. It now does so only if another really has. Deleting its state file would have needed no wait, but then it could not restart with control down.

That batch of 100,000 had one more failure. A backup made while a rack was silent excused that rack for ever, so the restored ledger went on before any store had called,
and forked the mirrors. It deleted nothing, but `recover` then needed `--lose-data`, and in a script what had been told of a run changed. A new leader now gives such stores time to call.

A fifth 100,000 had one failure. Blocks past the readouts' end closed as dead time while a cut-off readout still built them, and one was freed before that result came.
We first took the result that was then kept for an error of the checker's, and excused it; the next check failed. A block with such holes is no longer freed.

A sixth, at `cdc1e30`, had none. A seventh, at `6c75d09`, had one, [since fixed](mirroring-the-ledger.md#what-a-recovery-could-still-forget) (seed 94007648): before its first run a site lost control's disks twice, with one rack wiped
and another down. It began afresh without a menu that it had stored, and refused to start a run under that.

Two more were found from outside, and are now scripts. IDs past the readouts' end that never had a verdict were called destroyed, which the checker had
excused; it now fails on any. And a mask reached the nodes before the mirrors, so a recovery forgot it; all orders now wait for them.

## Disabling each check

63 safety checks in the grants, stores, stage two and the ledger were disabled in turn. Those that no test missed included the fence on
grants, a retired store's refusals, and the rule that a result goes to two racks: the simulation had its own copies of them.
`readout/fence_test.go`, `ledger/fences_test.go` and new cases in the stores' and stage two's tests now notice them.

Later every condition in nine of the ledger's files (claims, rounds, deletion, the stale check, results, the all-clear and others) was disabled in turn by a script.

| Of 326 | Noticed by |
|---|---|
| 181 | The package's tests as they were |
| 56 | New tests, most in `guards_test.go` |
| 11 | The scripts, or 399 schedules |
| 78 | None of these. On reading, nearly all only save work, repeat another check, shape a count or message, or make the ledger wait or keep more |

The schedules alone cover 96% of the statements in `succession`, 94% in `dispatch`, 98% in `placement`, 88% in `syncstate` and in `mirror`, 83% in `ledger`,
81% in `eventindex`, 62% in `stagetwo`, 47% in `builder` and 26% in `fetch`. The last three also have their sockets and goroutines.

## The real shells, as coroutines

The modelled store could not tear a write or fail a sync, and the modelled spill had no bytes. Nothing in `store`, `segfiles`, `storeclient` or `buffer` ran under a schedule.

| Option | Verdict |
|---|---|
| Cut each shell into steps that a model calls | It had been done for `syncstate.Caller`, `Life` and `stagetwo.Worker`. The order of writes and syncs, where the bugs are, stays outside |
| `testing/synctest` | One clock for all machines, and goroutines that wake together run in an order that no seed fixes |
| Each goroutine as a coroutine, behind `pace.Clock`, on `disktest.Memory` | Built. The code keeps its blocking form, and those three types went |

| A copy of | Now |
|---|---|
| The spill, the journal, recovery, a grant's answer, the readout's load | `buffer.Buffer`, `readout.Sender` and `readout.Buffers`, with real rings and records |
| Group commit, sealing, salvage, room, deletion, repair, scrub, manifests and the mirror's files | `store.Serve`, on connections that carry the real bytes |
| The builder's writer, and the choice of two stores for a result | `storeclient` |
| Stage two's lease, renewal and commit | `stagetwo.Runner` |

The checker is no longer told what is synced: it reads what a power cut would leave. A file's sync takes time, but a folder's does not, since a store
holds a lock across it. A fault that kills the process before its Nth next change to the disk makes up for that. A dead process's waits and writes all fail, so its
coroutines return as at a shutdown. Chores oversleep by up to 300 ms, and the mirror is no longer read into 8 MB at a time; a thousand schedules cost 47 s of CPU, from 24.

| Bug found | Fix |
|---|---|
| A store whose disk failed as it recorded its ledger, and refused to remove that file, took no orders until it restarted (3 of the first 1,000 schedules) | The next attempt removes the file. The mirror's mark had the same flaw |
| Other files that could not be removed stayed, uncounted (3 in 3,000) | They are tried again. A copy whose name cannot be synced is salvaged, since it may have replaced acknowledged parcels |
| A readout was killed before it synced its spill. The next process took those records for durable, and lost them with the power (3 in 4,000) | A restart syncs them, and a failed write is cut off |
| A damaged segment's salvage found no room in the buffer. It held up the store's round of offers, so the ledger freed none, and a block stayed open (1 in 55,000) | It may pass the buffer's limit, like the copy of an unclaimed segment. A test of `segfiles` has this |
| By reading: a record that a power cut tore kept a feeder from sending its events again | A restart checks the newest file's last 16 MB. Simulated records fit a sector, so a test of the buffer has this |

A torn write could be reported as damage, if the synced bytes ended within 32 of a sector's end (1 in 4,000), and the checker excused that. A shorter run of zeros would excuse real damage.
So the store now holds back those few bytes of an unfinished parcel, and salvage also accepts a record that is zero from its start. A directed test then found a third form, an index torn in the file's last, short sector. The model had faults too: it lacked TCP's keep-alive, so a Put from a dead node stayed open, and it called unreadable files garbage.

With the first three fixed, batches from seed 97,015,001 on had no failure in 15,000, that of the salvage in 40,000, and none in 30,000.

Eleven planted bugs in the order of writes and syncs, which the models could not have shown, each fail within 20 seeds.

What is still a copy holds little but the passing of messages:

| In | A copy of | Why |
|---|---|---|
| `readout.go` | `duty`'s loops for steps, calls, saves and reports, and `intake.take` | Their JSON on real connections would by estimate cost another 20 ms a schedule, and an interface in its place is as long as the copy |
| `builder.go`, `attempt.go` | The dispatcher's connection, the stages' loop, and the fetcher's sources | They are bound to sockets' windows, shared memory and child processes |
| `boards.go` | The end of a run at its stop, in `feed` | The way in has sessions, lanes and a clock of its own |

800 schedules cover 99% of the statements in `placement`, 98% in `syncstate`, 97% in `term`, 95% in `succession` and `eventindex`, 94% in `dispatch`, 93% in `segfiles` and `mirror`,
88% in `store`, 85% in `buffer`, 83% in `ledger`, 79% in `storeclient`, 74% in `stagetwo`, 46% in `builder`, 25% in `fetch`, 19% in `readout` and none in `feed`.

## Two schedules that never finished

Both replay at `04d1582`.

| Seed | What happened | Fix |
|---|---|---|
| 106230 | A recovery forgot a result's lease and the late run that it belonged to. The result lay past the run's end, so the ledger kept it. A late run then archived the same IDs, but only a new leader would have looked at that result again | A kept segment carries the reason for keeping it, which is checked every 5 s (`ledger/custody/kept.go`) |
| 119943 | Stage two was held, so the buffer filled and a stopped fill could not end. The operator's `run start` was refused until it did, and the resume was queued behind that command | The model was at fault. Its operator now resumes stage two ahead of its turn |

The first flaw had three more forms, found by reading: a result on record, a leftover and a late attempt all stayed after the destroyed archive of their block had come back.
A lapsed reason deletes nothing by itself. It has the segment judged again by the usual rules, and only once the archive is on two racks.
The first version lacked that condition for late attempts, and deleted one while the returned archive had one copy.
Not accepting such segments was the other option. It was not built, since the stores would offer them in every call for ever.

The second looked like a dispatcher that had stopped giving out its backlog, and the ladder and the bounds on work in flight were suspected.
Its state showed the ladder at rest, no builder with credit, and a full buffer. Waiting is right there: the events are safe in the spill, and an alarm names the hold.

## With commands and fed beam

These schedules cost about 0.1 s of processor time each. Two batches of about 88,000 had three failures each, and a third of 174,000 had eight.

| Seed | What happened | Fix |
|---|---|---|
| 600111766 | With one readout masked and a second down, the last no longer counted as outnumbered, and gave up on the second. Without the mask it waited, and the feeders sent again | A masked readout's silence counts, unless control is heard |
| 600205417 | At 3 events a second the measured rate lacked a third, and a mask was put an event early | The count is rounded up |
| 600001870 | A stop ended the wait of the operator's unmask, so its `node absent` came earlier and cost 8 events | The comparison leaves out what that order costs |
| 611122707 | A dispatcher that had been paused took the readouts for heard, and chose a stop from marks that were 7 s old. The fill ended 0.8 s before the command | It needs a recent answer |
| 611040315 | A result's first block was reopened while its second was open. Neither deleted it on closing, so it stayed until the next leader | It joins the reopened block |
| 610812756 | The checker took the end of a leftover for the fill's end | It no longer does |
| 621409865 | A readout that was cut off had told its own dispatcher of its marks. On its return a punctual mask and unmask were recorded as late, and the mask came back for two events | Only a dispatcher with builders counts, and a dispatcher reports only its own delays. The winning results show any other's |
| 620608701 | A late run began with the empty rest of a block, which the previous fix no longer excused by accident | The checker allows it |
| Six seeds | A sole readout lost its end with its disk, and took the fill up again. The stricter comparison blamed the stop for the dead time after it | Those IDs are left out again |
| 630006177, in 12,000 more | With two of three readouts masked, the dispatcher named the oldest events as dead time. The twin overflowed and lost more, but past the IDs that were compared | The twin's losses count for as long as the beam went on |

Seeds 700,000,000 to 700,099,999 at `7ca02f0` had one failure. In 700094537 a readout's machine was replaced in 177 ms, just after the stop was chosen. The dispatcher's call to the old machine took 750 ms to time out,
and the new process waits only 500 ms for a call. So it took one block past the stop, and those 20 events were incomplete. A process with an empty disk now waits for 1 s. One that holds a fill still waits 500 ms, since its ring may be half full already.

Seeds 810,000,000 to 810,099,999 at `aa12e9b` had five failures, which are not explained. All five also fail without that longer wait.
In 810005709, 810026446, 810043107 and 810048760, a schedule lost 3 to 48 more events with its commands than without them. In 810009217, a readout that crashed twice at a write, under a mask, no longer had an event that was not released.

The checker's seed 130017 found that a second dispatcher's report moved a mask's recorded beginning by three IDs, after the run had drained. The ledger now ignores such a report for blocks before the first open one. A block that closes ahead of an earlier one is not covered, and a change that is late in an empty or dead block may miss its entry in the history.
Of 32,000 more schedules, seed 820114000 lost 30 more events with its commands, before that change and after it.

## With the excuses past the stop taken out

The checker used to skip all dead time past a stop, and let a damaged block there change at will. Now every ID of a run needs a decision.
Dead time there may stand in only for an ID that has no stored verdict, and a closed block never changes. Two stops need a readout that was out of reach, where any trouble in the farm used to do.

| Seed | What happened | Outcome |
|---|---|---|
| 200943 | A mask flipped back | [Fixed](bugs/a-change-that-had-begun-was-lifted.md) |
| 113106, 116254, 121544 | An `incomplete` event ended as dead time with one rack lost. A store in another rack had restarted before it ever got the ledger's ID, and a new leader must take that for a lost disk | [Fixed](bugs/verdicts-in-doubt.md). The store's record says that it never got the ID (`TestANewLeaderKnowsWhichStoreNeverLearntItsLedger`) |
| 900015204 and three more | A power cut left no trace of a fill's first IDs, so its run began later | The checker demands only IDs with a stored verdict before a run's first |
| 900036160 | A repeated switch let a withheld change into the orders | The checker's mistake |
| 900014093, 900022588 and four more | A readout held IDs past the reported end, and control did not hear that in time. Their block closed as dead time, and opened again for their verdicts | [Fixed](bugs/a-block-past-the-stop-opens-again.md), and the checker no longer lets dead time yield |
| 810005709, 810026446 | On a site of two readouts, one is masked and the other is then declared absent. No board is left, and the events are lost | [Fixed](bugs/no-board-is-left.md) |

The scripts were played with 500 further seeds each, and four failed: [two of a late menu](bugs/a-late-mask-after-a-power-cut.md), and these.

| Script and seed | What happened |
|---|---|
| `a-mask-is-ordered-before-it-is-mirrored`, 1283 | A readout that had just been masked ended one block after the other. [Fixed](bugs/a-stop-behind-a-masked-readout.md) |
| `a-stop-does-not-wait-for-a-readout-that-is-cut-off`, 1081 | Two events were given up, with a slow farm and a readout cut off, though the spill had room. [Fixed](bugs/a-silent-readouts-last-word.md) |

## While the last fixes landed

The goal was 100,000 new schedules with no failure, and it was missed. About 88,000 ran on six states of the code, and 40 failed. None of those was traced to the dispatcher. At `8ae4543`, every script also passed 200 further seeds.

| Code | Schedules | Failed | How |
|---|---|---|---|
| Three states up to `e2b3440` | About 33,000 | 6 | A released verdict that lacks boards ended as dead time, or was deleted for it |
| `8ae4543` | 19,200 | 20 | The same; a whole result from a later attempt was kept for ever; a damaged block changed |
| `ddbd3ca` | 21,600 | 10 | The same three. In 1100306371 some blocks could not be listed two minutes after a rack was wiped, which is not explained |
| `aebd129` | 14,400 | 4 | Dead time for a released `incomplete` (1100406710, 1100408320), a damaged block that opened again (1100401942), and a mask that differed from its record (1100407501) |

## Wrong turns

- The first batch hung in 230 of 2,000 schedules, and the model was at fault. It told the store's account of a segment when the file
  was made. The real store does so at the first byte, so an idle writer holds up no round of offers.
- One planted bug was "caught" by a seed that failed anyway, from the seventh bug above. The test now replays the seed without the bug.
- The batch of 400 in `go test` is too small for the rarer bugs in either table. Run 100,000 after any change to the plan or the claims.

## Three old failures, explained (K65)

All three still fail at the commits named, and we read their stories there.

| Seed | Commit | What happened |
|---|---|---|
| 810048760 | `3e716cd0` | The shifter had masked two of the three readouts when the third lost its machine. The lost events had no board left. Without the commands the other two supply them, so the comparison was wrong, and the product was right |
| 810043107 | `3e716cd0` | A readout was down, and a fault of the schedule masked it and then unmasked it. At 3 events a second the mask waited for a measured rate. A `run stop` ends that wait, so with the command both changes came 0.9 s sooner, and more events fell after the unmask. The loss is that of unmasking a dead readout |
| 1100306371 | `ddbd3ca` | The message was misleading. The blocks could be listed, but the site had more manifests than the ledger keeps in memory, so a listing took several looks and the deadline fell inside one. Every whole listing ended with `store-1 keeps garbage`. A power cut had brought back a judged segment that the store had deleted, and the ledger never deleted it again. It had both whole and lesser verdicts on some IDs, so this is probably the result that was "kept for ever" in the same batch. No event was lost |
