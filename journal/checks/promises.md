# What Kestrel promises

This lists what the brief and the manual promise, one testable promise to a line. It does not judge whether a promise is kept, which [the last record](the-last-record.md) does.

A reader who did not write the code drew up P1 to P499 at `b2c413b`. Another compared them with the manual at `3e4a6c70`, reworded 19 that are marked as changed, and added P500 to P542. P25, P74 and P132 had been dropped before.
That comparison covered the README, the changelog and the pages on promises, operations, overload, storage, maintenance, menus, releases, calibration, reading, transfer and upgrades. It did not cover the pages on alarms, the API, installation, scenarios and the formats, so the promises about those are as they were.

The manual has since been shortened, and the pages that gave some details no longer do. Examples are the figures in P249, P260, P277, P280, P364, P404 and P456, and the cases in P281 and P346 to P348. **A promise that is no longer spelt out still counts.**

[Promises and limits](../../docs/promises.md) and [its appendix](../../docs/multiple-faults.md) say where the manual promises less than the brief, and [the known issues](../../README.md#known-issues) list the bugs.

## The brief

- P1. Every event accepted by the first level gets exactly one final decision: rejected or saved.
- P2. A saved event is complete, fully built, and durably written on two storage nodes.
- P3. No saved event vanishes or appears twice.
- P4. Each decision is made under one menu version, and records it.
- P5. Replaying an event under its version gives the same decision.
- P6. Readout is never refused because of farm trouble.
- P7. Under overload only pre-declared prescales on named low-priority streams drop events, and every drop is counted.
- P8. A block is complete only when every ID in it has a decision. Order within a block is not promised.
- P9. The rate is cut about 10,000-fold, in fixed latency and with no dead time, while farm nodes die mid-event.
- P10. Traffic is scheduled, so that 480 sources do not overflow one builder's switch port.
- P11. Events of 50 times the median cost, or a hung node, cause no dead time with 2 s of readout buffer.
- P12. The disk buffer absorbs hours of stage-two lag in a 12-hour fill, and drains without losing its place.
- P13. It is built for 480 boards, 120 KB events, 30 MHz and 2,000 farm nodes, and tested near 200,000 events/s on up to 1,000 small machines.
- P14. The system itself is written in Go.

## Decisions and blocks

- P15. Every event that enters a readout gets one final decision, which can be looked up by ID with its reason and menu version.
- P16. A decision once shown never changes in any field, and never becomes undecided or dead time, even after every node is killed.
- P17. A decision follows from the event's bytes and its recorded setting alone, also when it is retried or parked unjudged.
- P18. Blocks tile the run; each has exactly the IDs between its boundary marks, and its counts, and its run's, equal its decisions.
- P19. (Changed.) A `complete` block's decisions and counts never change, though it can still be flagged for a bad board.
- P20. Every block closes without further beam: when empty, at a trickle, and after the dump.
- P21. A block is `damaged`, never complete, exactly if it has dead time or destroyed data.
- P22. Dead time is recorded by exact ID, and only for events that no readout has any of, that found no room after the whole ladder, that are too large, or whose results are destroyed or on lost stores.
- P23. An event with a missing, damaged or out-of-step fragment is rejected as `incomplete`, naming exactly those boards.
- P24. Until a decision is recorded, a whole result wins, then one that is whole by a mask that reached back, then the one that lacks the fewest boards; anything less than whole, and dead time, counts only once every store has offered all that it holds.
- P26. A stopped run has every event from before `run stop`, and a run's number is never used twice, even after `recover --lose-data` or `--new-site`.
- P27. A loss is never larger than its cause: one dead board costs only the physics that needed that board.
- P217. A finished run never grows, its state never goes back, and after its drain only a revision changes it.
- P218. Every whole block that any readout marked is in some run. (The manual now excepts blocks past a stop whose only readout lost its disk unheard.)
- P219. An open block never counts more decisions than it ends with.
- P220. A farm node with an outdated site file rejects no event for that reason; `site_file_outdated` names it.
- P221. Under faults that are to be survived, `ledger_inconsistent` and `stage_one_disputed` are never raised.

## Late results and revisions

- P222. A result that is on two racks fills dead time in any block that is not freed. A closed block then opens again, its `revision` rises by one, and it closes with less dead time, as `complete` if none is left.
- P223. A `damaged` block changes only by filling dead time; each change raises its revision, and `history` lists it as `block reopened`.
- P224. Freeing seals a block: its dead time is final and its revision never rises.
- P225. A late result never changes a decision. It is kept if it is for dead time in a freed block, has more boards than the decision, or has other boards and selects an event that the decision did not.
- P226. A kept result is judged by stage two, stays on two racks for good and is repaired; it is in no stream, count or live time, and `transfer` neither copies nor frees it.
- P227. `blocks` gives `kept_events`, `history` has `results kept`, and `events --kept` and `export --kept` read them.
- P228. `blocks`, `lumi`, every exported file and the transfer's manifest carry the block's revision; a repeated `export` replaces earlier revisions under `OUTDATED`, and `transfer` copies them again under `REVISED`.
- P229. `lumi --exported FOLDER` fails unless the folder has a file of each closed block at the revision that it describes.
- P230. `--from` gives the revision that was transferred, and `export --from` refuses to replace a file of a later one.
- P231. In the API, `reopenable` is true of every block with dead time that is not freed; `awaits_results` marks those that wait for known results.
- P232. A run does not wait for a masked or absent readout. Blocks of events that only it may hold close as `damaged`, and take those events if they turn up.
- P233. If two lost racks may have had an event's only whole result, the event is dead time and gets that result if the disks return. A verdict that lacks boards is kept on two racks, listed as `verdicts deferred`, and counts only once the stores are back or after `block close`.
- P234. Results that old disks in two racks lack are dead time, and count again once the newer disks are back and their stores restarted. Events that a readout's own disk records as freed are never built again from fewer boards.

## Saved data and stores

- P28. A saved event has a verified fragment of one collision from every unmasked board, synced on two racks before anyone is told.
- P29. Its `sha256` covers the sent fragments in board order, whatever repeats, order or foreign fragments came with them.
- P30. Once announced, a saved event is in every later listing and export, once, even if it is in several streams.
- P31. Readout memory is released only when the event's result is on two racks.
- P32. A lost or damaged copy is made again, if two racks remain.
- P33. A file is deleted only if the ledger can name what replaces it, or enough copies that their stores have verified since they started. A file that the ledger does not know stays.
- P34. Quarantine keeps on two racks each incomplete event that the menu selects on the other boards, or that an algorithm fails on.
- P35. Other incomplete events are kept only up to the bytes of the whole events saved with them.
- P36. `scrub` verifies every stored byte and waits for repairs; like `node retire`, it fails with the cause once repair has stood still for 50 s.
- P37. Once `scrub` or `node retire` has succeeded, or `under_replicated` has cleared, another rack may be lost with nothing lost; that covers released results not yet claimed.
- P38. Bad sectors, damaged inodes, full disks, sectors over 4 KiB and silent name servers are survived, and the faults are named.
- P39. A store with another ledger's data is shut out under `store_foreign`, and its files are neither read nor deleted.
- P40. Segments and sheets are laid out as documented; copies of one file name have the same bytes after the header, a misplaced record fails its check, and a sheet is written in the oldest version that can hold it.
- P235. Each commit is on the stores' mirrors before any user is told of it, and before anything is deleted because of it.
- P236. A losing result is deleted only when its winner is on record. A damaged file that no block needs is renamed `*.damaged`, named in `history`, and may be removed.
- P237. A bad record in a segment's last copy costs only its event, and a power cut during a write is not reported as damage.
- P238. Stores are drawn by their free room, so uneven disks fill at the same pace and a new one catches up; none gets over about twice an even share, and nothing stored is moved for balance.

## Third copies, repair and the scrub

- P239. Every copy of a file is in a different rack, and so on a different machine.
- P240. With three or more racks, a finished block's decisions and saved events get a third copy a moment after the first two; `archive_copies: 2` keeps two.
- P241. Raising `archive_copies` to 3, or adding a third rack, gives the blocks already stored their third copy.
- P242. `scrub` waits for the third copies of all that was saved when it was given, in open blocks too, and for the ledger's third mirror.
- P243. After such a scrub, any two stores and all of control's disks can be destroyed together with no loss of those saved events or of finished blocks' decisions. Parked events that were on just those two stores become dead time.
- P244. While only two racks can take copies, `scrub` does not wait for a third and its last line speaks only of two; the missing copies are made when a third rack is back.
- P245. `status --json` gives the number of copies as `storage.archive_racks`, and the files that wait for a third as `storage.short_of_third`.
- P246. The ledger has a mirror on one store in each of up to five racks.
- P247. Repair begins when a store has been silent for 5 s, fails a write or has a damaged file, and copies saved events and decisions before the backlog.
- P248. A disk that fails a write, other than for lack of room, counts for no copy from that moment. After a failed read, or when it works again, its store verifies every file.
- P249. Repair has at least a quarter of each disk's speed; once the beam's writes take over 40 ms that shrinks, to 8 MiB/s at 75 ms. The beam's writes wait behind at most one 2 MiB step of a copy or archive.
- P250. Repair's copies of parked events go beside the buffer and bring no prescale on, except in the three listed cases. If no store has room for a copy, stage two takes those events first.
- P251. A surplus copy is deleted only after the copies that stay have been read and verified.
- P252. Each store reads back all its files once in every `scrub_period`, at 8 MiB/s or more, has damaged ones repaired, goes on from its place after a restart, and raises `scrub_overdue` if it cannot keep up.

## Disks and their identities

- P253. Each disk is a store, and one process serves all of a machine's disks. One that fails, hangs or goes missing costs only itself, and `run start` does not wait for it.
- P254. Disks may differ in size; a smaller one gives the buffer what it can hold.
- P255. `disk format` only writes a label with a random ID, and deletes nothing.
- P256. A store formats a place by itself only once control has confirmed that no disk has been there. Where it has had a disk, it raises `store_disk_missing`, takes no data, and uses the disk at once if it is mounted again.
- P257. A store without `disks`, whose ordinary folder on the file system of `dir` is found emptied at its start, formats it again by itself.
- P258. A bind mount does not pass for a store's missing disk.
- P259. A replaced disk runs under the old store's name about a second after `disk format`, under beam and with no restart; the alarm ends and `history` has `disk replaced`.
- P260. Calls that hang on an unmounted disk are given up after about 6 s, and its replacement is then used with no restart, if the store has `disks`.
- P261. A disk mounted in any listed place, on any machine, keeps its name and data and takes its new machine's rack; if its name has been taken, it runs under that of its new place. A last copy on it counts again.
- P262. A store's name follows its disk, and not the site file's order or the machine's address; `status` and `disk show` have the true names.
- P263. Disks added to the end of `disks` join as soon as their process has restarted.
- P264. A clone of a disk never shuts out the original: the running one keeps the name, and within a few seconds the other gets a new ID and runs as its own store. The files on both count.
- P265. An old snapshot of a store's disk is accepted, counts only for the files that it has, and is repaired.
- P266. A disk of an earlier version gets a label when it is first served, if its folder has the store's name.
- P267. A place with two labels, or with a label of a later version, is neither served nor formatted.
- P268. A store's folder has one process at a time, and a store refuses writes meant for another number, rack or ledger. One whose rack differs from control's record counts for no copy.

## The paged backlog

- P269. The backlog can last for days; from about 20,000 waiting segments control files their records in pages of `page_segments`, each on twelve stores spread over the racks, or on every store of a smaller site.
- P270. A page never changes, and is loaded in one commit. Stage two takes the oldest page that has work, after those of a run that was put first.
- P271. Segments that wait for a payload, are on hold, or have a menu that no node can run do not keep stage two from the rest.
- P272. `decisions` and `export --parked` see the paged events of an open block, and leave the pages as they are.
- P273. `backlog.segments` counts all waiting segments, paged or not, and `backlog.pages` the pages.
- P274. Paged segments are repaired when their store loses files, is retired, fails or stays silent, or a scrub finds damage; a store that has lost its lists of pages gets them again.
- P275. The all-clear covers pages that control has not read: copies on a store that stops counting are `under_replicated` at once, unconfirmed pages are `unchecked`, and `scrub` and `node retire` wait for both.
- P276. While stores in two racks are silent, `node absent` refuses until control has seen all their pages.
- P277. For a store that is merely silent, repair of paged segments and closed blocks waits 2 ms a record and at most five minutes, and nothing is written again if it returns with its files. There is no wait for ordinary records, or for a store that is wiped, faulty, retired or written off.
- P278. (Changed.) A paged segment is proved by any one copy of its record, or from site version 3 on by checksums on control's disks. Otherwise control raises `data_destroyed`, keeps the segment, and judges it if a disk returns with the record.
- P279. A change of leader takes seconds however much the site holds, and reads no page.

## Faults that are survived

- P41. Any number of farm nodes may be killed, hung or destroyed; while enough are left it costs only repeated work.
- P42. One rack's stores may be destroyed, wiped, rolled back, full or corrupted with nothing lost.
- P43. Losing a minority of control nodes costs only an election.
- P44. With all of control down the beam goes on into the buffer; stage two, readers and commands wait.
- P45. A readout's process that is back within half of `readout_buffer` loses nothing, even while it is spilling, if its ring lasts 1.15 times `readout_buffer` or its TCP feeder sends again.
- P46. A board or readout that is slow, paused, cut off or restarting is waited for as long as that loses nothing, by a new dispatcher too.
- P47. A lost readout machine costs only what it alone held, and nothing if its feeder sends that again to a spare.
- P48. (Changed.) With a readout away, new events turn `incomplete` once another's spill is 80% full or its memory 75%, or 55% with no spill. Spilled ones wait until 95%, even after a stop.
- P49. After power is lost everywhere, nothing is lost that a readout had freed or a user had been told.
- P50. Any node may return with an empty or old disk, but a store's new disk must first be formatted.
- P51. The next in line takes over dispatch within 1 s, with control down too; two dispatchers at once cost only work.
- P52. A wiped dispatcher is back in 3 to 4 s.
- P53. With stores in only one rack, readouts spill, no run, menu or mask begins, and no command is confirmed; a stop still reaches the readouts.
- P54. A silent rack that may hold an only result makes its blocks wait under `store_awaited`, and causes no dead time.
- P55. A slice or stage-two task that stops advancing is taken over, and a stalled stage two, block, lease or scrub is reported.
- P56. Setting a clock during a fill does no harm while any readout that the dispatcher hears has run since the fill began.
- P57. No node exits unless it is killed or has the wrong program, and no command panics; `up` and systemd restart a node that dies.
- P280. A dispatcher is replaced if it is silent for 0.3 s, falls behind, has no builders or does not hear most readouts, or if it cannot reach a readout, much of the farm or control and one of the first three in line can.
- P281. Control's leader hands over to a follower if only that one can be reached by an unmasked readout, a store or half of the live farm; a leader whose disk hangs is replaced within about 5 s.
- P282. While the faults are survivable, readout memory is freed within 4 s, and within 1.5 s of the dispatcher's loss; a readout takes each mark within 3 s; reads and commands succeed; and no block stays open for 12 s.
- P283. A minority of the readouts goes on with `incomplete` events only if it reaches control or most of the farm, and the farm cannot reach the others either.
- P284. After a step of the clocks and a reboot of every readout's machine, a stopped run still ends by the marks, and a command begins at most 30 s late unless the feeders are away.
- P285. A node whose log hangs goes on, and what an algorithm prints can neither block it nor count as a hang. `node.log` and `boards.log` are rotated at 16 MiB.

## Control's quorum

- P159. A control node that starts never votes on the word of its own disk: it copies the quorum's records, or compares logs with all members, and the newest log wins in about a second.
- P286. (Changed.) If only a majority answers, it refounds control without the others: 5 to 15 s without a leader, or about 30 s if the missing machines are off or hung.
- P287. A refounding happens only if stores in all racks but one answer and none knows of a later record. The other nodes' disks may be old, empty or damaged.
- P288. A control node that missed a refounding rejoins by itself, and moves its folder to `etcd.aside-DATE`.
- P289. A control node never overwrites a folder of another founding; if control was started on empty folders by mistake, the real ones may be put back in any order.
- P290. A control node checks its database before it uses it or lets it be copied, and replaces a damaged one by itself.
- P291. A control node whose disk is full leaves the quorum and returns by itself when there is room.
- P292. With no leader, commands fail with `no control leader answers`, the nodes' logs give the cause, and none of the documented remedies loses an event or a decision.

## Overload

- P58. Farm, store or control trouble gives no feeder an error, and no dead time until the ladder is used up.
- P59. An event that a protected stream selects is never dropped.
- P60. The ladder needs no control node. Its order is: put stage two off, spill, fetch slow readouts last, park busy events, park all events, prescale, prescale early and build in two steps, park again, dead time.
- P61. Nothing is shed or partly built while lossless steps will do, and there is no dead time while a higher level would help.
- P62. (Changed.) A slice is given out again if its builder disconnects, or is silent for 140 ms plus 0.3 ms a readout. While the site has room, that takes about 0.1 s for a builder that stops reporting or fetches at under half of the others' speed. A stage-two task that lags goes to a quicker node within 3 s.
- P63. (Changed.) With a 2 s buffer, an event is spilled at 1.1 s. The rest of a slice that takes twice the usual time and is over 0.5 s old is parked unjudged while the buffer is under 85%, with nothing lost.
- P64. In a small buffer, prescales rise when it is over 60% and filling, steer it towards 70%, and are 0 below 57%.
- P65. (Changed.) Early prescales begin when the site has delivered less than the beam for 0.25 s, the backlog would pass 1 s of beam (1.15 s if no cause is known), and the spill is absent, nearly full or too slow. No step is taken before an event has waited 0.4 s.
- P66. Under early prescales and two-step building, protected streams save exactly what they would have.
- P67. `blocks` and `decisions` give every ID's setting, and exact counts by stream of dropped and unexamined events.
- P68. (Changed.) Prescales hash fill, ID and stream; what one level keeps all lower ones keep; an event is `prescaled` only if every selecting stream drops it.
- P69. Dead time begins at 90% of a readout's memory, falls on the same oldest events everywhere, and is about the shortfall.
- P70. On a short farm, as in `bench/sites/short-farm.yaml`, the protected streams save the same events as on a whole one, up to the `farm loss` that `plan` gives.
- P71. Hedges, trials and backlog use what the beam leaves; stage two and readers keep a tenth of each store's speed, and repair a quarter unless the beam needs it.
- P72. Nothing is shed or dead 10 s after an overload's last fault; an added slow builder or spill causes no loss, and an outage that the spill covers sheds nothing.
- P73. A readout sends only on a grant, within a builder's window that starts at 80 TCP segments and shrinks on loss.
- P75. A stopped farm or stores are absorbed for `readout_buffer` plus `spill_bytes` over the busiest readout's byte rate, if its disk keeps up.
- P293. Prescales begin when the buffer's room would hold the protected streams for only `protected_reserve`: never below 60% full, and always by 91%. The ladder's marks and the buffer's alarms move with that mark, which is `buffer.prescales_at`.
- P294. The prescale level is the lowest at which the beam fits and the backlog shrinks; under a steady load it stays within two adjacent levels.
- P295. A prescale of N keeps one event in N, within five standard deviations.
- P296. A readout that only answers late holds nothing back, and a bottleneck past its limit goes on delivering.
- P297. (Changed.) A dispatcher that takes over goes on from the last one's step of the ladder, with little work in flight until it has results, and tries whole events.
- P298. The ladder comes down when whole events would fit; if nothing explains the shortage, they are tried after 1, 3, 9 and 27 s, and then once a minute.
- P299. An overload does not shrink slices, and a builder sets aside at most 1.1 GB for them.

## Slow readouts fetched last

- P300. While a few readout machines are the bottleneck, builders fetch their boards last, and only for events that need them. That comes before any prescale, and begins once an event has waited 0.4 s.
- P301. With boards fetched last, every line sees every event, and the same events are saved as in health.
- P302. With the reference menu, a tracker readout's port can fall to a third of its need at no cost in physics.
- P303. `blocks` and `decisions` list `boards_fetched_last`, the alarm `fetching_last` names the readouts, and an event rejected before it is whole counts as `partly_built`.
- P304. The step lasts through pauses, bursts and changes of dispatcher, and ends with its alarm within 5 s of the readouts' recovery.
- P305. The site goes on without a slow readout only if builders cannot reach it, if it sends under 3% of the beam, or if it sends under a quarter and dead time has lasted 2 s.
- P306. Prescales are used instead if the slow machines have over a quarter of the boards, half of their boards start protected lines, the menu has no `StartBoards`, they are still too slow or too often needed, or the farm is short too.

## Runs, commands and masks

- P76. `run start` waits for every readout that is not masked or absent, and for enough farm nodes and stores; with `--all`, for every node; with `--partial`, for one farm node and two racks. A site's first run needs every store, or `--new-site`.
- P77. `run next` begins a run at the next block boundary of the same fill and loses no beam; the boards notice nothing, and IDs go on.
- P78. `run stop` fixes the block boundary at which the run ends, after the command and within 2 s and a block of its entry in the history; the next fill may start while stage two drains.
- P79. A command is confirmed only once it is on stores in two racks.
- P80. A command costs no event and never acts in the past, except that a mask also covers events still waiting for the masked readout. One that failed but may act says "the outcome is unknown".
- P81. `menu switch` acts from a coming block boundary, within 2 s and a block unless `history` says that it was late; no older menu comes back, and parked events keep theirs.
- P82. A closed block with several settings lists the IDs of each under `shares`, and its decisions have those settings.
- P83. `menu switch` and `run start` wait until the farm has set the menu up, and refuse one that too many nodes cannot run; a node that cannot run it gets none of its events.
- P84. `menu off` and `menu on` are recorded menu changes; what an off line misses counts as `unexamined`.
- P85. A mask begins at a recorded ID just ahead of the beam, at most 4 s; from there events are whole without the board and carry `masked_boards`. It also covers earlier events that still wait for the board, unless a result with the board turns up.
- P86. Masking a dead readout's boards makes events whole; that or `node absent` lets the run end. `node absent` is refused while the readout takes events, and neither command may leave no board.
- P87. `stage2 hold` lasts until `stage2 resume`, through restarts, and stage two decides no new event meanwhile.
- P88. `stage2 move` decides a run's parked events, present and future, and no other run's, under a menu with an identical stage one, or names the difference; earlier decisions keep their version.
- P89. `history` has one entry for each confirmed change, with its user's name, and any data destroyed and past alarms; no control node gives a history that is outdated or later taken back.
- P307. A command whose effect already holds says "Nothing to do" and exits 0.
- P308. Blocks that a readout takes past a stop, and events that turn up after their fill has finished, go into a further run that is marked `late`. It raises `late_run`, is read only by its number, and has no good blocks.
- P309. The beam ends within 6 s of a stop, even with two racks away.
- P310. (Changed.) A run that ends before its feeders reached the stop is said to be cut short by `run stop` and `history`. Feeders that return before the next fill put their events in the tail.
- P311. A new leader refuses masks, menus and `run next` during a fill until a dispatcher reports from a running readout, and accepts `run stop` after at most 6 s.
- P312. `run start` does not succeed while an outage keeps the nodes from hearing of it; beam that the readouts can no longer get is counted as dead time.
- P313. A run's `masks`, `began_id` and `mask_exceptions` give every decision exactly the mask that it has; `history` reports `mask late` and `mask covered`, and where a late menu began.
- P314. (Changed.) A late menu or mask never applies before the place that was ordered. It begins in one place, unless the dispatcher dies and no readout that has saved what it knew answers the successor. A late unmask begins after the fragments that were dropped.
- P315. No event is judged under another menu for lack of a node that can run its own: it waits under `menu_unrunnable`, and its run does not end meanwhile.
- P316. (Changed.) `stage2 move` is first tried on a sample of each menu that it reaches, and needs `--force` or `--accept-rare` as its help says. A move ends where a `menu switch` begins.
- P317. Outside boards never run under the reference menu unasked, and `up` never replaces a menu that someone chose.

## Automatic masks

- P318. Nothing is masked by itself unless `auto_mask` is given; `{}` or no value takes the defaults (`after` 1 s, `unmask_after` 5 s, `at_most` 8). The policy can be changed under beam by restarting control nodes in turn.
- P319. A board is masked once at least half of each slice's events have lacked its fragment for the time `after`. A dead board costs about `after` of incomplete events, and one out of step a second more.
- P320. One builder cannot cause a mask, unless it is the only farm node, and one sound slice starts the time again.
- P321. Neither a gap in the beam, nor a backlog, nor all feeders stopping together causes a mask.
- P322. The policy never masks a board listed under `never`, nor more than `at_most` at a time, not counting operators' masks. If the sick boards do not all fit it masks none, and raises the critical `auto_mask_refused`.
- P323. The policy's masks count like any other: `masked_boards`, no good blocks, `boards_masked`. `history` names `auto_mask` with the reason, `status` has `auto_mask.masked`, and `run list` marks them `auto`.
- P324. A silent readout is masked only after `after`, when no builder gets anything from it and another readout's memory or spill is about 70% full: at 1.3 s with no spill and the default buffer. One that only control or the dispatcher cannot reach is not masked.
- P325. That mask covers the events that were waiting, which are judged and saved without the readout, unless it is over about 0.4 s late.
- P326. A readout whose feeder has stopped marking is masked once the site has given up waiting for it.
- P327. A fill can start with a readout that has been silent for 20 s, if the policy may mask it.
- P328. A board is put back once every probe has passed for `unmask_after`, in the next fill if need be; no event waits for a probe.
- P329. A board that is masked again within ten times its wait has the wait doubled, up to 256 times `unmask_after`.
- P330. An operator's mask stays until an operator unmasks it, even if the policy masked the board first. An operator's unmask acts now and forgets the flapping. Removing `auto_mask` unmasks nothing.
- P331. A new leader knows the policy's masks and waits; a new dispatcher starts the times again; with control down or stores in one rack, no mask changes.
- P332. `fill` reports the policy's commands under `auto_masks`, and fails if no step explains a mask, one comes or goes too soon, or the bounds are broken.

## Dead hardware

- P333. Fills start and end with some farm nodes and stores dead, with no command, and a node that comes up later joins by itself.
- P334. A start needs what `start_needs` states; shares leave out retired and absent nodes, and a drained node is not ready. With too few, it tries for `--wait` and says what is missing.
- P335. By default a start needs the last measured load, scaled to the rate, plus a tenth: never over 90% of the nodes, and half before any measurement. It waits up to 20 s for a node that was lately ready.
- P336. A store that is silent or failing when a fill starts gets no writes until it works again, and the fill does not wait for it.
- P337. Control writes off a store that has been out of order for `write_off_after`, or for 10 s if a fill's or block's end waits for it. Its alarm ends, and `history` has the reason. With `never`, only a person does.
- P338. A write-off by control never gives up data: every file, paged ones too, is on two racks without the store, all others have offered what they held, and no farm node can still be writing to it.
- P339. Control never writes off a store that is drained, may hold a last copy, is needed to leave two racks, or did not return from a power cut of the whole site.
- P340. A store that control wrote off is taken back by itself when it calls with a working disk; one that an operator wrote off needs `node present`.
- P341. `node forget` forgets all the nodes named or none, and only farm nodes and stores that are not running or listed; a store must be written off or emptied by `node retire`.
- P342. A forgotten node that starts again is listed again, and a forgotten store's number is not given to a disk at another address.
- P343. Each wait that needs a person has a runbook, whose steps end it.

## Drain, resume and ok-to-stop

- P344. A store, farm or control machine, or a whole rack of three, can be drained, rebooted and resumed under beam with no event lost and no repair started.
- P345. `node ok-to-stop` exits 0 only if the site can spare the nodes now, and otherwise says why. It changes nothing, and needs only a reader's credentials.
- P346. The answer is no if stores in two racks would be down, the store has an only readable copy, copies are unrepaired or unchecked, or farm nodes may be writing to a store that control cannot hear.
- P347. The answer is also no if the rest could not take the beam on two racks, would be over 100% loaded or past the prescales' mark, or if control would have too few nodes, as it always would with one.
- P348. Drained nodes count as stopped, a node that is down is always ok to stop, and control relies only on nodes that it has heard since the question.
- P349. `drain` makes the same check, and returns only once the nodes can be stopped: a farm node has handed on slices, tasks and dispatch, a store's segments are sealed and on record, and a control node has given up the lead.
- P350. Stores of a second rack are refused until those of the first are resumed and checked, which takes seconds; no `scrub` is needed between racks.
- P351. Nodes are chosen by name, `--host` or `--rack`, narrowed by `--role`; `--rack` leaves out readouts and names them.
- P352. A readout is refused during a fill unless all its boards are masked, and between fills until the last fill's events are on the stores. No fill starts while a readout that it needs is drained.
- P353. A drained store gets no new events, can still be read, and is neither repaired nor written off while down; `under_replicated` is raised, and `scrub` waits for it.
- P354. If a disk in another rack dies while drained stores are down, blocks wait, and nothing is lost as long as the drained stores return with their disks.
- P355. A drain outlasts restarts of the node and of control, shows in `status` and `history`, and the nodes' silence raises no alarm.
- P356. Drained nodes that still run are a reserve: stores take writes if the others fail or fill, and farm nodes take the beam about a second after the last other has died.
- P357. A drain lasts `--for` (30 minutes; at most 24 hours), counted afresh when repeated. It then ends with `drain expired`, a node still down raises its alarm and is repaired, and a waiting `resume --restarted` fails.
- P358. `resume` waits until the nodes run, or with `--restarted` until each has started again since the drain; `--force` waits for none. A node with `node_mismatch` never counts as back.
- P359. Repair does not wait for a drained store that returns with a missing, failing, empty or old disk, nor for one that was already silent when its rack or machine was drained.
- P360. When a drained rack returns, blocks get the third copies and stores the pages that they missed, and nothing else is copied.
- P361. `drain --force` drains in spite of obstacles, and prints what stopping will cost.

## Spare readouts

- P362. One machine at a time holds a readout's place, and stays the holder through restarts and power cuts, whatever the order of booting.
- P363. With control up, a spare gets the place within a few seconds of the holder's silence; `history` has `readout moved`. One that stands by raises no alarm, and hangs up on TCP feeders.
- P364. A spare that stood by only borrows the place until it has a fragment, a TCP feeder or `node move`. Until then the old machine gets it back if heard within 30 s, or if the spare has had nothing for 2 s of beam.
- P365. A machine that has lost the place is refused under `node_mismatch`, even while the spare is down, until a TCP feeder or `node move` gives it back.
- P366. During a fill, `node move` is refused while the spare that holds the place is running.

## Boards and feeders (ring, TCP protocol)

- P90. The fragment, ring, handshake and board protocol (versions 1 and 2) are as documented, so a feeder can be written from the docs alone.
- P91. Damage to one fragment costs no other; identical repeats are harmless, and two differing fragments make the board absent.
- P92. The commonest beam time wins, or the earliest in a tie; a board with another is absent.
- P93. Every ID that a mark covers is an event, from any first ID; nothing is built until a mark covers it, unless unmarked packets fill half of the readout's memory.
- P94. A mark beyond the last event sent is corrected if the next message, within 250 ms, goes back; one whose time leaps ahead is left out if the next is earlier. Both count in `wrong_marks`.
- P95. Readouts whose counters stand still, lag or jump are outvoted as the table says, even with only two readouts, and named by `marks_outvoted`; a counter that ran ahead is refused, and the readout takes the run afresh after the next boundary.
- P96. A backlog may be sent as fast as TCP takes it, in packets of any size; events are given up only when memory and spill are both full.
- P97. A changed `status` comes about ten times a second, or as seldom as once for a ring on a large site; every ID below `released_below` has a result on two stores and survives any kill or power cut.
- P98. Feeders may share a readout by board range and lane; a new `hello` replaces the connection that it clashes with.
- P99. A connection's mark is awaited for at least half of `readout_buffer`, and up to 30 s while that loses nothing, so a feeder that lags its neighbours keeps its fragments.
- P100. After a stop the run ends at the first boundary mark from `stop_block` on, and a feeder that lags or is away is awaited without limit. It ends at the last mark only after `--force`, when the rest of the site has ended the fill, when no feeder joined (5 s), or after the readout's restart (30 s).
- P101. If readouts end apart, the run has every event that two marked or any has a fragment of, and every whole block that any marked.
- P102. Feeders never hear of `run next`; they get one `welcome` for each fill.
- P103. A restarted or spare readout waits for its feeder and takes what is sent again; repeats, even of the whole run, are passed over.
- P104. A lost event that has a result keeps it; any other is `incomplete`, or dead time if no readout has any of it.
- P105. A refused message gets error code 1 to 6 as documented, is not taken, and the run goes on; no limit counts time that the readout was paused.
- P106. Damage in a ring, a bad packet or mark, or an oversized event costs only itself; a bad message is refused at most once, and then passed over with a `notice`.
- P107. A ring's tail passes a packet only once it is released or spilled; a ring three quarters full is spilled at once.
- P108. A ring's packets of another run are passed over; an ID in no packet is `incomplete`, or dead time if overload had filled the ring.
- P109. A readout starts `board_program` whenever it is not running, with the documented environment, and replaces an outdated one only once no run is open; `none` starts nothing.
- P110. `kestrel detector` ends 2 s after its readout is gone; in a run, after half of `readout_buffer` plus 60 s (10 s with control down).
- P367. A run is refused, with the cause, while a board program fails or attaches only some unmasked boards, or while control and a readout disagree about the boards.
- P368. A masked feeder or readout has no say in IDs, dead time or a fill's end, and is waited for only while that loses nothing.
- P369. With no stop, a fill ends once every readout with unmasked boards has had its `end`.
- P370. The readout takes a ring's newest posted mark when the connection ends or a mark is 50 ms overdue, so a Go feeder that crashes or hangs loses only its last 4 ms of events.
- P371. With package `feeder` or `kestrel_feeder.h`, writing never waits for the readout, and the library connects again after any break. The Go package sends again what a restarted readout lacks, and counts each event that finds the ring full.
- P372. In package `feeder`, a nil payload makes the event incomplete, and an empty one is a board that saw nothing. One wrong ID or time costs only its own event, and a mark that is too late costs none.
- P373. After an outage of all feeders that use the libraries, each block of the outage gets one lost ID, and so is `damaged` and not good.
- P374. A program that uses `FromEnvironment` gives up when its readout's folder is deleted, or the readout has been away for 2 s between runs or 31 minutes in one.
- P375. If the counter of a site's only readout jumps, the skipped IDs are dead time; a small jump at a fill's end loses no whole event.

## Menus, algorithms and replay

- P111. An event is parked if any line passes stage one, and saved once, to the streams of all that pass stage two. A menu with only a `name` rejects everything.
- P112. Formulas mean what the table says: chained comparisons, NaN fails all, an empty list gives 0, −∞ and +∞; requirements run in order until one fails.
- P113. A menu is refused if it prescales a protected stream, uses `debug` or `quarantine` as a name, has a line with neither `stage1` nor `sample`, or has names that clash in an export.
- P114. What users write is understood whole or refused: a flag with no effect, a repeated flag with two values, a YAML tag, a constant out of range and a formula that would be misread are errors.
- P115. A version is a hash of the menu's meaning: name, owners, comments and order of cuts do not count; cuts, prescales, constants, algorithm versions, each release's bytes and the `conditions` keys do.
- P116. A stored menu is kept forever, and a later program gives it the same meaning or refuses it; it goes on working if the program drops an unused algorithm or one gains a constant.
- P117. Decisions are the same on any machine (x86-64 v1, v3, arm64), with any number of workers or size of batch, apart from lines that reach the time limit.
- P118. `replay` rejudges saved events under their recorded setting, release and payloads, and fails on any other reason, line or stream; raw files need no site. With a destroyed block, it and `events` read the rest, name the block and fail.
- P119. Each run is judged and read with its own detector, even after boards or cabling change.
- P120. `stage2_calibration` applies to stage two and exports alone.
- P121. An event on which an algorithm panics, crashes, hangs or runs out of steps is saved to `debug`; the other lines judge it as usual.
- P122. (Changed.) A panic, crash or hang counts only after happening alone on two farm nodes, or twice on one if no other can try the event.
- P123. An event that kills its process or holds stage one for 100 ms waits as `suspect`, while other events go on.
- P124. After 10 panics in about 20 s on 1 in 500 events, or two crashes or hangs a farm node, low-priority and `switchable` lines go off by a recorded change; no other protected line does.
- P125. Running out of steps, slowness, failures on incomplete or partly built events, and one farm node's failures while another lives, switch no line off.
- P126. An algorithm sees only its own event's fragments, in read-only memory, and no earlier event's rows; it meets the farm's conditions in `menu try`.
- P127. `menu try` gives rates with their errors, overlaps, efficiency, CPU time and each stream's bytes, needs no cluster for generated events or files, and fails if an algorithm does.
- P128. A module that calls `trigger.Register` and `cli.Main` is a whole Kestrel; a malformed or repeated spec panics; several versions may coexist.
- P129. An algorithm gets a nil payload for a missing or masked board; if it asks for an unfetched one, it is run again on the whole event.
- P130. Hits and boards follow the documented layout; the documented Z pair is saved to `muons`, fails stage two at a `pt` of 10, and empty payloads fail stage one.
- P376. An event on which an algorithm reaches the time limit is saved to `debug` and marked `not_judged` for its lines; `replay` and `audit` compare only its other lines, also if the limit is reached only on replay, and `replay` says how many.
- P377. An event whose stage one gives another answer in stage two is saved to `debug` as `disputed`; `stage_one_disputed` names both nodes for ten minutes, and `replay` and `audit` fail.
- P378. A menu is refused if one of its algorithms cannot start, with either stage's constants, or on a site with its own boards gives no rows on its whole sample.
- P379. On a run's sample, or with `--against`, `menu try` lists what each line and stream gains and loses against the other menu.
- P380. `menu vet` finds Go source that depends on processor, clock, map order or chance; `trigger.Int`, `Bin` and `Sign` give the same on every processor.
- P381. `recording.Events` returns the events of all `.raw` files in order of path and ID, as algorithms saw them, and fails if there are none.
- P382. `Spec.Plot` takes every row of each saved event, zeros included, except negative values and NaNs.

## Sealed releases and their sandbox

- P383. A release is identified by the SHA-256 of its list of files, and a menu's version covers that hash, so a changed program or model cannot decide under an unchanged version.
- P384. A new release is stored and put in force under beam with no restart; the farm sets it up while the old menu judges, so a slow set-up costs no beam.
- P385. Parked events are decided under the release that parked them. After `stage2 move` to a mended release, stage one keeps the old one, and the decisions record both.
- P386. A release can read only its own folder and its events. It cannot read other files, write any file, open a socket or signal another process, and other system calls fail with `EPERM`.
- P387. A release is confined alike on the farm and in `release put`, `replay` and `export`.
- P388. A release inherits no environment variable, and gets only the `environment` and `devices` of its `release.yaml`, whose limits on memory, set-up and time for an event are enforced.
- P389. On a kernel that cannot confine it (before 6.2, or without Landlock) a release is refused, unless `unconfined_releases` or `--unconfined` is given; neither has any effect on a kernel that can.
- P390. `release put` adds every shared library that the folder's programs link to, and refuses a symbolic link that leaves the folder. If a set-up fails, it shows the message and stores nothing.
- P391. `release put` refuses an algorithm that gives no rows or only zeros on the sample, whose rows differ in batches, singly or shuffled, or that crashes only in batches.
- P392. A farm node gets a release's events only after reproducing its sample bit for bit; otherwise `menu_unrunnable` names it.
- P393. A set-up may take ten minutes, and one that fails counts against the node and sends no event to `debug`.
- P394. A crash, uncaught exception or hang in a batch costs only the event that causes it; `kestrel_fail` and `kestrel_exhausted` send just that event to `debug`.
- P395. Rows from a call that met a board not yet fetched are thrown away and the algorithm is run again, so code that ignores `KESTREL_NOT_FETCHED` is still right.
- P396. A program built with `kestrel.h` version 1 runs under every later Kestrel.
- P397. A program with one thread and no open file after set-up is set up once on a node and forked; its workers share its models, and one that crashes is replaced within milliseconds.
- P398. A change of cuts sets nothing up again, and a node ends a release's processes within a minute of last needing them, and drops its files after about two.
- P399. Only an operator can store a release, and any reader can fetch one; a store's TLS port takes no other kind of segment. Control records a release only once the stores have reported every part on two racks.
- P400. `release put` sends only what the stores lack, and carries on when it is repeated after an interruption.
- P401. Giving a name to another release changes no stored menu. A menu may name a release by its hash, or its first 8 or more digits.
- P402. (Changed.) A menu takes effect once enough nodes are ready: 90% without beam; under beam over half, and enough for at most 80% load, but never over 98%. The rest get up to 30 s more.
- P403. If a waiting `menu switch` is interrupted, the old menu stays in force; if another command changes the menu meanwhile, the waiting one fails.
- P404. Fetching and checking a release yield to the beam, and take at most a quarter of a node's spare processor time.
- P405. A Go program that registers algorithms stores itself as `program-HASH`, and the farm runs the algorithms of the program that gave the command. Restarting or upgrading nodes changes no menu.
- P406. Releases are kept forever, with as many copies as archives, are repaired and scrubbed, and come back with `recover`. No command deletes one, and freeing never does.
- P407. A farm node checks every byte of its copy before use and watches it afterwards; it stops using a damaged copy, replaces it, and raises `release_copy_damaged`.
- P408. A farm node needs only the stores to fetch a release or payload, so it can start on an empty disk while control is down.
- P409. A destroyed release raises `release_lost`, and its runs are not freed; `release put` of its folder or its `release-HASH.tar` restores it, or copies it to another site.
- P410. The stock `kestrel` replays, exports and audits with each decision's release, from the site, a transfer or beside raw files.
- P411. `release check` lists the lines that would gain or lose events under a new release, and stores nothing.
- P412. `release-HASH.tar` and `payload-HASH.tar` can be checked with `tar` and `sha256sum` as documented.

## Conditions and calibration

- P413. With `stage2: wait`, stage two judges a block only once it has a payload or has fallen back, and works on other runs meanwhile.
- P414. With `no_wait`, or for a condition that the menu does not list, a block without a payload uses the one given for the nearest earlier block, or else the default.
- P415. `conditions put` returns once the payload is on two racks, enough of the farm has set it up and control has recorded it. It is always safe to repeat.
- P416. If an algorithm refuses a payload, `conditions put` fails with its message and nothing takes effect. A name that no stored menu reads needs `--force`.
- P417. A payload may be given for a run, a range of blocks not yet taken, or the next run before it starts.
- P418. A payload never reaches back to a decision: a block in which stage two has decided any event keeps its payload, so each block has one in stage two. The command warns of the blocks that it came too late for, and fails if that is all of them.
- P419. A replaced payload is not used for blocks with no decision yet: work under way with the wrong one is done again.
- P420. `conditions list` shows each range as `given`, `waiting`, `fallback` or `carried_over`; a fill's tail takes the payload of the last block before it.
- P421. Stage one never waits. It takes a new payload at a block's boundary, a few seconds after the command or the range's start, at most every 5 s, recorded as `conditions switch`. A new fill has its payloads from the first block.
- P422. Stage two repeats stage one with the payloads that stage one really had, and its own requirements see its own payload.
- P423. If too many nodes cannot set stage one up with a new payload, it goes on with the older ones under `payload_not_taken`.
- P424. Waiting for a payload never causes dead time: `payload_late` comes at half of `fallback_after` or with a high buffer, then prescales, then a fallback.
- P425. A block falls back, to the `previous` or `default` payload, only when stage two reaches it after `fallback_after`, or with the buffer 86% full under beam, and then only as many of the oldest as make room. A late payload still gets every block not begun.
- P426. A fallback raises `payload_fallback`, and is marked under `fell_back` in `blocks`, exports and transfers; `lumi --good` leaves the block out without `--allow fallback`.
- P427. After `stage2 hold --run N` returns, stage two decides no event of that run, and goes on with the others. A held run never falls back, and N may be the next run.
- P428. `resume --run N` lets that run go on even under a general hold, but ends no wait for a payload; a plain `resume` leaves a run held by number held.
- P429. `stage2 first --run N` puts that run ahead until it has drained or another is put first. All this works on a paged backlog too.
- P430. A decision's version is `MENU.SET1.SET2`, with set IDs computed as documented, and no third part for an event that stage one rejected; `blocks --json` and `menu show` give the payloads.
- P431. `replay`, `export` and `audit` fetch the recorded payloads by themselves; `audit` checks that they are those on record for each block, and are on two racks.
- P432. Payloads are kept, repaired, recovered and transferred like releases. A destroyed one raises `payload_lost`, and repeating its `conditions put` after a scrub restores it.
- P433. A calibrator's credentials can read and store payloads, and change nothing else.
- P434. `export --parked --line` gives the first parked events that passed that line's stage one, computed with stage one's payloads, and leaves out those parked unjudged.
- P435. A payload's bytes are read-only; the farm's memory does not grow with the number of payloads, and control's by about 10 KB each.
- P436. A run's last blocks complete at most 30 s after its others, although a stored file also has events of a run that must wait.

## Reading and export

- P131. Readers get only committed results, of the newest run that is not late by default; `--json` prints the documented keys, one object a line.
- P133. A block's `events` is the sum of `rejected`, `saved`, `undecided` and `dead_time_events`; an open block is all undecided without `--count-open`.
- P134. `decisions` lists undecided and dead-time ranges only with `--all`.
- P135. `events` verifies every copy and names the stores with a good one; an event with none is an error.
- P136. `export` writes a ROOT, Parquet or raw file for each closed block, even an empty one, and names the open or destroyed ones that it leaves out.
- P137. An exported file appears only when whole; running the command again resumes, and rewrites altered or outdated files. An outdated file is deleted only once its replacement has as many events.
- P138. Tables have the documented columns for all the run's menus so far, with the menus' texts and the blocks' records: in ROOT as the tree `blocks`, which `hadd` joins, and in Parquet as metadata.
- P139. Export can choose columns, add boards' bytes, join files to a size, follow a run, and write quarantined, parked or kept events.
- P140. A raw file holds a block's events byte for byte with verdicts and menu, one file for each setting.
- P141. `weight_LINE` is exact, also where streams overlap: its sum over good blocks, divided by their `live_events`, is the line's yield.
- P142. (Changed.) `lumi --good` lists exactly the blocks with none of the documented flaws, which now include `outage`, `bad_boards` and `unchecked`. `--allow` never admits one that is open, destroyed or `lost_in_recovery`.
- P143. `audit` fails unless blocks tile the IDs, counts match, exactly the kept events are whole on two racks and rejudge alike, quarantine is in budget, no protected stream was prescaled and dead time shows as `damaged`. It counts open blocks in `blocks_open`, and fails as unfinished if a store or destination does not answer.
- P144. For a generated run `audit` also compares bytes with the seed's, rejudges all stage-one passes and 1 in 100 others, and expects exactly the injected `incomplete` and `debug` events.
- P437. `ALGORITHM_fired_LINE` marks the candidates that pass the line in both stages, and `failed_ALGORITHM` the events on which the export's algorithm failed, which the export reports.
- P438. `blocks`, `decisions`, `events`, `lumi`, `export` and `replay` read a transferred run with `--from` and no site; blocks that the copy lacks show as open, with a warning.

## Transfer by command

- P145. `transfer` copies a `done` run to a folder or S3; with `--follow`, blocks as they complete.
- P146. Each block is read back and listed in the manifest before it is freed; freeing needs an operator, and none happens after the command has ended.
- P147. The same command resumes after any interruption; once finished it verifies every file, and copies a bad one again, or fails if that block is freed.
- P148. (Changed.) Nothing is freed into a place that may answer from memory, may not outlast a restart, is set to delete its files, or is found to have lost or altered one. Each batch checks only a part of the earlier files.
- P149. After `--free`, `blocks`, `decisions` and `lumi` work without the destination, and other commands read from it.
- P150. (Changed.) A block whose results may yet return from lost stores, an absent readout or feeders is copied and named but not freed, until they are back or `block close` is given. The command frees any other block with dead time.
- P151. A freed run can be moved by `--free` with a new `--to`; of two such at once, one that is not the place of all its blocks fails.
- P152. `manifest.json` lists every block with its file, size, SHA-256 and revision, and the menus and releases; `complete` is true only when the whole finished run is listed. Readers refuse one that fails its `checksum`.
- P153. An export's folder, or a run's folder at a destination, has one writer at a time, and a second is refused; in a bucket a dead writer is replaced after 30 s.
- P439. A transfer writes and reads back each release and payload in the run's own folder. If one cannot be copied, the blocks are copied, none is freed, and it ends with an error.
- P440. A transfer never lists less than the destination has: a file stays listed if the site has lost its results, an intact archive that the manifest lost is listed again, and a folder with blocks lost in a recovery is refused and stays readable.
- P441. A transfer removes an archive only if this site's manifest listed it and its replacement has all its decisions and events. Any other unlisted archive stays, and the transfer fails until it is moved.
- P442. A 503 from S3 is repeated; versioning and Object Lock work; a file that was read back and has moved to tape is accepted by its size.
- P443. New files follow the umask, so with `umask 002` another member of the group can resume a transfer or export.
- P444. A freed block stays `complete` if the stores lose its decisions; `decisions_off_site` is raised, and readers get them from the destination.

## The transfer service

- P445. With a `transfer` policy, the site copies each block of every run from `from_run` on to every destination, a few seconds after it closes; a new policy or destination gets earlier runs too, and can be added under beam.
- P446. `run list` counts as `COPIED` the blocks that every destination has, and as `FREED` those whose events have left the stores; `transfer status` and the metrics show each destination's lag.
- P447. A destination with a `format` gets one table for each block, with the chosen streams and columns, so an event is in a folder exactly once; a revised block's table is replaced under the same name.
- P448. `free` frees never, at once, by age, or oldest first while a store is over `or_above`, as the table says.
- P449. However full the stores are, the site frees only a `complete` block that every destination has, with every stream's table, after reading those files and the run's releases and payloads back once more.
- P450. A policy that frees needs a destination with archives, and commands then read freed events from the first such.
- P451. If a verified file is found gone or changed, `destination_lost_files` is raised, the file is copied again if the stores have it, and nothing is freed until `transfer trust`. That does not excuse a lost block that was already freed.
- P452. The hook runs at least once for each finished file, only after it is read back and listed, with the documented argument and JSON; the manifest's call comes last.
- P453. A hook that fails or takes over a minute raises `transfer_failing` and is tried until it succeeds, while copying and freeing go on.
- P454. One mover works at a time, and keeps nothing that matters on its disk. If it dies, is paused or is cut off, another takes over after 5 s under `mover_silent`; the old one can then neither change files nor free a block.
- P455. A mover that makes no progress for 30 s loses the turn; `history` lists each change of turn.
- P456. While one destination is down the others go on and nothing new is freed; it is tried again within 10 minutes. In a backlog the newest run goes first.
- P457. No node waits for a mover, and a run starts without one; a slow or dead destination only keeps events on the stores longer.
- P458. A mover whose policy differs from the leader's gets no work, under `transfer_policy_differs`. `transfer_behind` comes after `alarm_after`, and `transfer_stream_unknown` for a stream that the menu lacks.
- P459. With no key `mover`, two run on the last farm machines; a site of several machines with a `file://` destination must list them.

## Recovery, retiring and backup

- P154. Only the site file and credentials need a backup.
- P155. An old or lost ledger stops under `ledger_stale`, and deletes nothing.
- P156. (Changed.) `recover` rebuilds the ledger with one rack of stores missing too. A run being taken goes on, and only trends, past alarms and the histograms' counts are lost.
- P157. `recover` takes seconds, and says truly whether it had anything to do; with `look_only` the call changes nothing.
- P158. With more stores missing it names them and waits, and it refuses to forget a run that a readout or the old ledger knows. After `--lose-data` such a run is listed as `lost` under `run_lost`, reading it fails, and its files stay and count for no other run.
- P160. `node absent` needs `--lose-data` for a store that may hold a last copy; `node present` undoes it, and a returning store brings its results back.
- P161. When `node retire` succeeds, the node may be switched off with nothing lost. It is refused for a store that is written off, or unless two other racks take writes.
- P162. Blocks whose results lost both copies end as `damaged` with the run at the latest, or on `block close`; if the disks return, they open again and take the results.
- P163. Farm nodes and stores can be added to a running site, and a machine replaced under its name with new disks once they are formatted.
- P164. Control nodes can move one at a time under beam, and run on IPv6.
- P460. (Changed.) Run numbers skip ahead to the seconds since the start of 2026 whenever lost or silent disks may know of runs that the ledger does not.

## Upgrades and going back

- P165. A site of `f2fe9f4` or earlier is upgraded with one stop: stored data opens as it is, the backlog is kept and judged, stored menus go on running, and the site is at version 1.
- P166. Each change of format gets a new version, and every earlier stored version is still read, as is version 1 of the board protocol.
- P167. A menu stored without fingerprints replays under its old rules; its backlog cannot move, and putting it in force gives a new version.
- P461. If power fails or nodes are killed during that upgrade, starting them again with the new program is enough. A node with the old program is refused and named, and its files are kept.
- P462. From this version on, a site is upgraded one machine at a time, in any order, under beam and with a full buffer, and saves the same events as an undisturbed twin. Feeders need no upgrade.
- P463. Until `upgrade finish`, the new program writes and sends only the old formats, either program may give commands, and any number of nodes can go back at any time.
- P464. `upgrade check` changes nothing, needs only a reader, and fails with the reason if the program does not speak the site's version, cannot read the site file, or cannot run a menu that is in force or has undecided events.
- P465. `upgrade finish` costs no beam, restarts nothing, and is in `history`. It is refused, with no change, while any node has an old program, a node not named by `--without` is silent, or the newest records are not on two racks.
- P466. A program speaks its own site version and the one before, so none can be skipped; before the finish, a command that needs the new version fails and says so.
- P467. A node whose program does not speak the site's version exits with status 1 and keeps its data; `node_mismatch` names it for a minute, and it rejoins with the right program.
- P468. That holds with control down: an older program does not start on a folder with a newer note, and readouts and farm nodes refuse one that has no note.
- P469. A segment, sheet or mirror in a newer format is kept and never taken for damage; an old reader is told that only a newer Kestrel can read it. After the finish, control refuses the old program's commands.
- P470. `recover` restores the site's version with the ledger.

## Control room, status and metrics

- P168. Within 10 s of a loss the control room gives its amount and the board, node or line at fault, or says that control does not answer; status and metrics show each fault as soon.
- P169. The banner tells taking data, losing it, data at risk and data lost apart; after 5 s without status the page turns grey and links to the other control nodes.
- P170. Rates cover the last 2 to 4 s; live time counts dead time and incomplete events, and a run's also masked ones; the last status has the exact losses.
- P171. Trends go back 12 hours, and the history 2,000 alarms; a line is hot at three times its usual share, or a tenth of all events.
- P172. Each listed alarm is raised on its condition, names the parties, says what to do, and ends when its cause has gone; `acknowledge` holds until it ends or worsens.
- P173. Alarm times: no heartbeat 5 s; hung write 5 s; no mark 2 s; no dispatcher's call 4 s; stage two stalled 6 s; block stalled 30 s; three restarts in two minutes; clock off by 250 ms; certificate ending in 30 days.
- P174. Alarm levels: a resource over 90%; prescales due in ten minutes; buffer past the prescales' mark, and three quarters of the rest; spill half full; 0.1% incomplete; a bad board in 1% of events; `debug` over 0.1% and five a second; disk with 12 hours or 2% left, or at its 256 MiB reserve; ledger over 4 GiB.
- P175. `dead_time` ends with the loss, and `events_lost` then stays for the run, with the totals of dead time, incomplete events and prescales.
- P176. On the page an operator can start and stop runs, switch stored menus, mask boards and acknowledge alarms; Stop ends only the run that its question names.
- P177. `/healthz` answers while the node runs, and `/readyz` while a leader answers it.
- P178. `/metrics` on any control node has the whole site, with each series described; unknown rates are left out, and with no leader there is only `kestrel_control_up`.
- P179. The shipped Prometheus rules fire on a critical alarm, a warning unacknowledged for 2 min, damaged files, live time under 99%, no leader for 30 s, high residence, and a buffer full within an hour.
- P471. A node that has been down for 8 s is named, and no node or data is said to be missing 14 s after the last fault. A cut of a few seconds from control is no alarm.
- P472. Events that only some farm nodes find incomplete are blamed on those nodes, under `farm_spoils_events`, and not on the boards.
- P473. `status` gives each resource's load, which can exceed 100% and tells how much to add; the buffer's is 100% where prescales begin, and the page says when they will and when parking will stop.
- P474. A dead line is found even while events are parked unjudged and stage two is held.
- P475. `status` and the metrics name the algorithms, lines and owners that cost most, and `kestrel profile` profiles a running node.

## The control room's loss accounting

- P476. The page, `status` and the metrics give each fill's recorded share, summed over its runs: the events that were not dead time, incomplete or masked.
- P477. Dead counts events given up or with destroyed decisions; incomplete those that lacked an unmasked board; masked all others judged under any mask, including those that it reached back to.
- P478. Prescaled and unexamined events are listed by stream, with lines that are off counted apart, and do not lower the share.
- P479. The share reads "at most" if any event was rejected partly built.
- P480. A row is `exact` once the fill has ended and all its blocks have closed, and every figure then equals the recorded decisions; until then it is marked estimated.
- P481. A silent readout's loss is estimated and shown as "not yet counted", until the true count replaces it.
- P482. A fill that was cut short stays estimated, and counts the missing beam time as lost, unless feeders fill that time in the tail.
- P483. A loss while all control nodes are down is entered in the history when they return, under its blocks' time; a change of leader misses at most about a second of estimates.

## The API and run control

- P180. Any API call may be repeated, an empty body is `{}`, and no answer comes before its state is durable; a repeated `token` returns the same run.
- P181. A refusal has a `code`, names its cause, and has `outcome_unknown` if it may still act: 400 `invalid`, 403 `forbidden`, 404 `not_found` or `no_such_call`, 409 `conflict`, `not_ready` or `site_version`, 503 `not_leader`.
- P484. A repeat with the same `Kestrel-Command` header acts once: it undoes no later command, stops no later run and acknowledges no worse alarm. Only `notes/put` and `recover` act at every call.
- P485. An unknown or repeated key, one with no effect, a null in a list, or a missing `masked`, `on`, `held`, `revoked`, `block` or menu is refused; an empty list changes nothing.
- P486. A reply has `Kestrel-Unchanged` if the effect held already, and the history names the certificate and any `Kestrel-User`.
- P487. Until `menus/prepare` says `enough`, a start, switch or move with that menu answers `not_ready`; preparing changes nothing. A move between menus with releases needs `force`.
- P488. A scrub through the API is over when `storage.scrubbed` reaches its number, with `under_replicated`, `unchecked`, `scrub_awaits` and `chores` at 0.
- P489. `nodes/drain` has drained the nodes only if its reply has `drained_until`; they can be stopped once `nodes/ok-to-stop` is `ok` with no `duties`.
- P490. A caller may give a run's number, at a start or `run next`. One not above every number used is refused with `conflict` and the lowest free number, and a refused call uses none up. Later runs count on from it, and 0 means none.
- P491. A given number may be at most 30,000,000, or the seconds since the start of 2026 if that is more; a fill's tail takes the next number.
- P492. `openapi.json` describes every call and field that users may use, and `follow_accelerator.py` drives two fills with only HTTPS and JSON, through elections too.

## Security

- P182. Every data link and TCP board feed proves a shared key within 10 s; a wrong magic, version or proof closes it.
- P183. The other ports use TLS 1.3 with certificates at both ends; a node listens only on its host's address.
- P184. Changes need an operator's credentials; a reader's only read, a calibrator's also store payloads, and a feeder needs only `board.key`.
- P185. The page is read-only to anyone on loopback, and needs a user's certificate elsewhere; `kestrel room` gives the user's rights only with the secret in its address.
- P186. `site user` makes a named reader for a year; `site revoke` shuts out every certificate of that name, and succeeds only once no store can serve it, within 30 s.
- P187. Secrets must not be world-readable; nodes run without `authority.key`; browsers' trust in `authority.pem` holds only for the control hosts.
- P188. `web.pem` lasts 820 days, and `site init` renews it with no restart; making all credentials anew leaves the data unaffected.
- P189. A ring's `boards.sock` is for its owner and group.
- P493. A revocation outlasts the loss of control's disks, old disks in stores and a new certificate, until `--undo`; a node that has just started serves no user before the leader has confirmed its list.
- P494. A user's rights end with her certificate, also on an open connection.

## Install, command line and rehearsals

- P190. It is one static Linux program for amd64 or arm64, built with Go 1.26; two cores will do, without root.
- P191. `deploy/release` makes reproducible archives with checksums, licence notices, docs, units and examples, from tracked files only.
- P192. A bare `fill` takes about 25 s, prints its control room's address, and ends with `PASSED: every promise and expectation held.`
- P193. `fill` exits 0 only if every promise and expectation held, leaves no process or firewall rule, and without `--dir` keeps its folder only on failure.
- P194. `fill` also fails on a failed audit, a step that is not applied or hits nothing, a stalled drain, prescales that rise without cause or stay up, or shares over 20% from the scenario's.
- P195. A scenario's keys have the documented defaults, and its steps the documented effects; the seed fixes events and victims; `scenario random` gives only faults that are survived.
- P196. An unknown key in a scenario or site file, an empty scenario and a site file's second document are refused; `010` is ten.
- P197. The report has the documented keys, exact counts, and quantiles within 3.2%.
- P198. On many machines, nodes and fills start in any order, a restarted machine rejoins, and all exit with the verdict.
- P199. `up` starts a site as it was left, does not wait for absent or retired nodes, and keeps its other nodes running when one does not start, unless the cluster is new.
- P200. `--dir` or `--site` outranks `KESTREL_DIR` and `KESTREL_SITE`; every command has `--help`; there is completion for bash, zsh and fish.
- P201. The tour works as written, in five minutes on one machine.
- P202. The systemd units wait up to 30 s for the clock, restart a readout or a whole machine's nodes after 100 ms and others after 1 s, outlive a worker's lack of memory, and keep board programs through a restart.
- P203. `plan` sizes a site to at most 70% load, for stores with a rack lost, and gives the outages absorbed, disk sizes, repair times and the yearly chance of a loss; `search` gives the highest rate that passes three times.
- P204. Signal files (CSV, HepMC 2 and 3, LHE, gzipped too) are drawn by nominal weight; negative weights are refused without `ignore_weights`, and so is any unknown, undeclared particle.
- P205. The checker exits 0 only if every promise held; its watcher exits 0, 1 on a breach, or 2 if the cluster went away.
- P495. `fill --play` loops a raw export under new IDs; `fill` is refused on a site that is taking a real run or holds its backlog.
- P496. The examples work as their pages say: your own detector, the C++ release, conditions, automatic masks, and the CMS muons, whose peaks are within 0.5% and read alike in uproot and pyarrow.
- P497. `go test -timeout 1h ./...` runs on two cores without root, and a test that lacks a program or privilege skips itself and says why.

## Stated limits of size

- P206. A site has up to 4,096 boards (11 or more for a menu), 1, 3 or 5 control nodes, and stores in two racks or more; site and scenario files may have 4 MiB.
- P207. A fragment has 32 bytes to 8 MiB, in multiples of 8; an event over 8 MiB or half of `buffer_bytes` is dead time, under `event_too_large`.
- P208. A packet has 1 to 65,536 events and under 1 GiB; a board range has up to 64 lanes; `hello` is due in 10 s.
- P209. IDs and times stay below 2^63, an ID within 2^32 of the last mark, and a packet's arrival within half of `readout_buffer`; else error 6.
- P210. In protocol version 1, 256 MiB of messages may wait for a mark, which may cover 2^22 events.
- P211. A menu has up to 2 MiB, 4,096 lines, 256 streams, 16 requirements a stage, 512 terms a formula and a million in all.
- P212. A formula fails after 4 million steps (enough to pair 250 candidates); a search after 10^8 steps, 8,192 tracks, or 256 muons, clusters or cluster tracks.
- P213. API requests have up to 4 KiB for readers and 32 MiB for others, a note 1 MiB; replies up to 2,048 blocks or about 16 MiB, or 4,096 changes; a run's `rate` is at most ten times the site's.
- P214. A raw file's header has up to 1 MiB, its menu 2 MiB, its sheet 64 MiB and an event 16 MiB + 8; a segment's record 256 MiB.
- P215. Signal files give up to 100,000 collisions; the generator's library takes 490 MB for 480 boards.
- P216. With three days of production's backlog, control's leader takes about 0.7 GB, a new leader works within about 3 s and `recover` about 6 s; control grows by about 160 MB a day.
- P498. A release has up to 100,000 files and 16 GiB, its sample 256 MiB, a payload 1 GiB, a batch 1,024 events and a table 16,777,216 values.
- P499. A store process serves up to 150 disks.

## Summaries

- P500. An event that only streams with `keep` select is rejected as `summarised`, and has one summary with all the tables and boards that those streams keep.
- P501. A summary is as safe as a saved event: it is on two racks before its block is complete, is listed once, and is repaired, transferred and freed with its block.
- P502. A stream's whole share is exactly the events that the documented hash chooses. Those, and events that another stream saves, are kept whole and have their summary too.
- P503. An event on which a kept table's algorithm fails, or whose kept tables pass 8 MiB, is saved to `debug`, with that table marked as failed.
- P504. Quarantine keeps only the summary of an incomplete event that would only have been summarised. A masked board is left out of a summary.
- P505. `events --summaries` verifies each summary, and its hash covers the summary and the kept fragments. `saved` and `streams` count only whole events, and `replay` counts the others as `not_replayable`.
- P506. `export --stream` gives a row for each summary, with weights, and runs no algorithm. In other exports the weights make the whole share stand for all of the stream's events.
- P507. A menu with `keep` needs site version 3, and is refused if a block could have over 800 million summaries.

## Parts and flags

- P508. A part's name may stand wherever boards are given. Masks and menus are stored with numbers, so a change of parts changes nothing that was stored.
- P509. A stuck board is found after about 30 of its usual changes, and is flagged from the block of its last change to that of its next, within the stated limits.
- P510. A block is not good until it has been checked for stuck boards, which takes up to 30 s. It stays `unchecked` only if the samples of over 2 s of beam were lost.
- P511. `block flag` sets and takes back flags in any run, also a freed one, and for blocks yet to come. A flag never passes to the next run, changes no decision, state or revision, and is in `history`.
- P512. `lumi --good` leaves out flagged blocks. With `--needs`, flags and masks of other boards spoil no block.
- P513. Movers bring flags to the site's destinations, and `lumi --good --from` obeys them and says how new they are.

## Histograms, and the alarm on contents

- P514. Histograms change no decision and no menu version, even if their algorithm fails. They can be edited under beam, and need site version 3.
- P515. Only a command that succeeds edits the histograms. The edit is in `history`, and outlasts a recovery.
- P516. A histogram has the rows that its keys choose, and its counts reach control within 2 s, or 15 s on the largest sites, in the run of their event.
- P517. The counts are estimates: repeated work counts twice, and a dead node's unreported counts are lost. `eligible` also counts the events that were left out. They are lost with control's disks.
- P518. A histogram whose bins, cuts or line change starts afresh, and its earlier counts stay as `NAME~1`.
- P519. `histograms --out` writes ROOT or the Unified Histogram Interface's JSON.
- P520. `board_changed` names a board whose gain or size is halved in about 15 s, or within minutes if it is quiet or its values vary widely. It masks nothing and flags nothing.
- P521. A burst, or a change that over a quarter of the boards share, raises no such alarm, except in `board_amplitudes`. `histogram_changed` follows the documented thresholds.
- P522. Only `acknowledge --usual` makes a change usual, and what was learnt at an earlier luminosity counts again when that returns.

## The handover, and feeders that return

- P523. From site version 3 on, a new dispatcher keeps the builders' work in flight, and no decision depends on which dispatcher gave a slice out.
- P524. A site with room sheds nothing for a readout that pauses for 300 ms now and then, or a farm that carries half of the beam for one second.
- P525. If all readouts gave up on their feeders, the `incomplete` verdicts on their last events are held back as dead time under `feeders_awaited`, and those blocks are not freed.
- P526. If all those feeders return before the next fill, however far apart, the held events are decided whole. A mask, a forced stop, `block close` or the next fill ends the wait.
- P527. A readout that could not save its orders cannot bring a lifted mask back.
- P528. A masked feeder has no say in its readout's IDs or dead time, and an event that is too large only with its fragments is still judged.
- P529. A driver that sends `end` while the beam goes on may connect again, and only the events in between are `incomplete`.

## Recoveries beyond the promised faults, and other additions

- P530. After a recovery that may have lost commits, the earlier open blocks are held under `recovery_hold`, until `stage2 resume --recovered`. No recovery within the promised faults holds them.
- P531. A block that returned disks show as decided before is decided again only with `--decide-again`, and the earlier files are kept.
- P532. An event whose outcome a recovery may have lost has the reason `lost_in_recovery`, and its block is never good and never freed. Its run is `partly lost` or `end unknown`.
- P533. A reader of a block that has lost results gives all that is left, names the block, and fails.
- P534. If stores return with a run that `--lose-data` gave up, control takes back what it can, and `history` says so.
- P535. A destination is known by its mark. While the mark or a file is missing, nothing is freed there, even after a command has mended the loss.
- P536. A bucket's lifecycle rules stop neither copying nor freeing, but such a bucket never gets an only copy.
- P537. `node retire`, `node absent`, `node drain` and `run start` count only on nodes that are known to work.
- P538. Several payloads in one `conditions put` take effect together or not at all. Payloads and holds for a run that has not begun follow it if it is renumbered.
- P539. Farm nodes judge a small sample again, and raise `release_unrepeatable` if an answer differs.
- P540. Parked events are packed once the buffer is a tenth full, and come back byte for byte.
- P541. `menu try --out` gives each line's answer on every event of a raw export.
- P542. A site of `e605018` is upgraded under beam with its backlog, can go back until `upgrade finish`, and all that it stored opens.
