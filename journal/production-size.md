# A production block, and an idle farm node

One dimension of production was run at a time, with the others made small. This entry has what broke first.
All figures are from eight cores of an AMD EPYC whose load average from other work was mostly 50 to 100, so memory and counts are firmer than times.
The old and new programs ran in turn, and a range covers three runs unless the text says otherwise.

## Readiness and open files

At 2,000 farm nodes, 35 builders stayed "not ready" for good, because an old connection cleared a flag that the new one had set.
Control's leader also held five files for each farm node, where the check at start allowed two.
Readiness now belongs to the connection (`a8e64ad`), and the check allows six. Neither was run again at 2,000 nodes.
Eighteen starts with 10, 30 and 100 farm nodes all became ready, and the leader held 92–99, 194–204 and 546–564 files, which is five for each further node.

## The block

One second of production has 30 million IDs and two million verdicts. A verdict takes under two bytes in its sheet, and 136 decoded.
Archiving and listing each decoded the whole block, and then copied it to restrict it and again to merge it.
With 2,000 builders a result spans 17 blocks, and the archive task of each decoded all 17.

### Archiving

`go test ./internal/farm/stagetwo -run - -bench Archive` archives a production block from 2,000 such results, in memory.

| Option | Live heap while writing, MB | Allocated, GB | Seconds |
|---|---|---|---|
| Decode every input whole | 270 | 8.7 | 2.6–5.0 |
| Decode only the verdicts on this block | 270 | 4.9 | 3.1–5.1 |
| Keep sheets encoded behind cursors, and decode the block as one stretch (two runs) | 1,874 | 2.6 | 2.1–6.5 |
| The same in stretches of 2²⁰ IDs (two runs) | 69 | 1.1 | 0.8–1.1 |
| **In stretches of 2¹⁷** | 12 | 1.1 | 0.8–1.1 |
| In stretches of 2¹⁴ | 7 | 1.1 | 0.6–3.0 |

The second looked like the cure, being a change of one line. It saves neither memory nor time that could be measured: the copies of the block's own verdicts cost more than its neighbours did.
A stretch is written as a parcel of its own, which the format already allowed, so no format changed. 2¹⁴ would give a block 1,800 parcels in place of 230, to save 5 MB.
At a tenth, three tenths and all of a block, with the results in proportion, the chosen option holds 7.5, 8.6 and 12.4 MB. The first held 27, 81 and 270.

A task still fetches each result's whole list of sheets, and passes over those of earlier blocks without building them. By arithmetic that list is 25 KB, and so comes
with the 32 KB that are read for the trailer anyway. Fetching one block's sheet alone would need ranges in the index and a second round trip, and was not tried.

### Listing

The same 313,000 rows were listed in three ways, with the same output, at a load average near 400.

| Option | CPU seconds | Peak MB |
|---|---|---|
| Decode the block, and print each row through `tabwriter` | 1.5–1.7 | 289–298 |
| Decode by stretches, and print as before | 0.9–1.8 | 175–303 |
| **Decode by stretches, and format each outcome once for a page** | 0.13–0.22 | 44–45 |

So the time went on printing, and not on decoding. A verdict that a stretch cuts in two is joined again, which keeps the rows as they were.
`events` now keeps only the verdicts that a stream can list.

### Real processes

`bench/size/block.py --runs 3 OLD NEW` fills one block with four farm nodes and the reference menu. All 18 fills passed their audits, with no dead time.

| IDs | Program | Largest farm node, MB | Largest store, MB | Drain, s | `decisions`, s | Its MB | With `--json`, s | `events`, s |
|---|---|---|---|---|---|---|---|---|
| 3 million | old | 275–323 | 84–85 | 1.0–1.4 | 0.85–1.04 | 218–220 | 0.51–0.82 | 0.36–0.48 |
| | new | 180–184 | 64–67 | 0.6–0.7 | 0.13–0.15 | 42–43 | 0.12–0.28 | 0.11–0.22 |
| 9 million | old | 513–665 | 138–142 | 2.0–3.0 | 2.5–3.0 | 563–705 | 1.7–2.2 | 1.0–1.5 |
| | new | 185–189 | 68–71 | 1.2–1.5 | 0.24–0.40 | 45–173 | 0.22–0.38 | 0.16–0.27 |
| 30 million | old | 1,526–1,586 | 323–330 | 5.5–21 | 8.9–11.7 | 1,412–1,539 | 6.2–7.2 | 4.3–5.3 |
| | new | 187–188 | 72–81 | 2.6–3.1 | 0.60–0.76 | 54–149 | 0.55–0.64 | 0.31–0.37 |

The stores gain because they decode each sheet that they are sent, which was the whole block's. Listings went to `/dev/null`.
A first scenario of a million events a second lost 9% of them on this loaded machine, so the block is made at 750,000.

`export`, `replay`, `audit` and the counts of an open block still decode a block whole.

## The idle farm node

A profile of two idle farm nodes had 64% of their time in Go's scheduler, going to sleep and waking. The store writer ticked 100 times a second, the two judging pools' watchdogs
40 times each, and the builder's session 54 times. The writer and the watchdogs now rest while they have no work (`pace.Chore`), and whatever brings work rouses them, so no timeout is longer.

`bench/size/idle.py --runs 3 OLD NEW` gives the median farm node, without its judging processes:

| Option | Farm nodes | Cores | Threads scheduled a second | Threads |
|---|---|---|---|---|
| Every timer always runs | 10 | 0.037–0.057 | 845–860 | 12–13 |
| | 30 | 0.038–0.054 | 817–862 | 12–13 |
| | 100 | 0.033–0.038 | 889–902 | 12 |
| The writer rests (run afterwards, alone) | 10 | 0.025–0.029 | 597–626 | 12–13 |
| **The watchdogs rest too** | 10 | 0.023–0.029 | 386–409 | 12–13 |
| | 30 | 0.020–0.024 | 411–424 | 12 |
| | 100 | 0.019–0.026 | 418–443 | 12 |

The guess was a cut of more than three times, in proportion to the timers. It is about two, and the threads are as many as before. Each judging process has five more.
The session's tick was left alone: a builder whose dispatcher has died is idle too, so a slower tick would lengthen every takeover.
