# How much of the tail is Kestrel's own?

## The question

This was written before any machine was borrowed. [The brief's test](the-briefs-test.md) has failed 13 fills of 13 on many machines, mostly because their hosts starve some readout machine. Another plain repeat would teach nothing. So we ask, for each fill:

1. What is the least residence that its starved machines allowed, and what was Kestrel's?
2. Did each spell of shedding begin with a starved machine, and end within 3 s of its recovery?
3. Was there dead time, and did the dispatcher's death stay under 1 s?
4. What breaks first above 200,000 events/s?

One machine cannot answer this, since it has neither a network nor hosts that starve single readouts, and it does not carry that rate. A quarter of the site did not foretell the whole. So the smallest cluster that answers it is the whole site: 250 machines of four cores, placed by [the first rule](the-briefs-test.md#the-rule-for-placing-the-nodes), with their clocks set from one of them. The new program takes up to five fills, or three if they all fail alike. `52283076` takes one between them, and the new program one more at a higher rate.

[`starvation.py`](../bench/sites/starvation.py) computes the least residence from each readout machine's processor time, which is read ten times a second.

## The answer

**No fill passed, and none had dead time.** The typical event now takes 1.6 times the limit of 175 ms, where `52283076` took 2.6 times on the same machines. Starved readout machines explain every spell of shedding, and the worst residence of one fill in three. The rest of the tail is Kestrel's own: slices that wait on a starved *builder*, above all just after a change of dispatcher. That alone would have failed two of the three fills.

The new program is `c500e625`. The machines had AMD EPYC processors with AVX-512, and moved 51 to 353 MB/s in the probe. They were held for 17 minutes. The fills ran in the order of the columns, and stopped after three that failed alike. Every fault hit a node, and no audit found a violation.

These hosts were kinder than the last: a readout machine waited for its host for 4 to 8% of its time, against 10 to 16%. So compare only within this table. That wait was also longest in the old program's fill, which may be chance, or come of its higher need.

| Times in ms | New | New | `52283076` | New | New |
|---|---|---|---|---|---|
| Events/s | 200,000 | 200,000 | 200,000 | 200,000 | 270,000 |
| Dead time | None | None | None | None | None |
| Partly built | 11% | 2.4% | 19% | 2.3% | 14% |
| Not examined by the low-priority line | None | None | 3.1% | None | 1.3% |
| **Residence:** the median; 99% | 270; 999 | 270; 639 | 451; 1,081 | 287; 705 | 434; 1,212 |
| **The worst** | **2,370** | **1,247** | **1,941** | **1,609** | **2,045** |
| **The least worst that the readout machines allowed,** as measured; by share | 2,411; 2,518 | 1,121; 851 | 2,830; 4,283 | 758; 313 | 1,370; 986 |
| The same for the 99th percentile | 2,328; 2,476 | 968; 809 | 2,693; 4,166 | 682; 283 | 1,193; 906 |
| Slices over 1 s old at their end, of about 25,000 | 157 | 2 | Not counted | 10 | 559 |
| The oldest slice within 3 s of a change of dispatcher | 1,067 | 892 | About 2,000 | 1,006 | 1,798 |
| The least that the readout machines allowed then, as measured | 190 | 285 | 499 | 273 | 490 |
| Spells of shedding, and their seconds | 2; 10.5 | 1; 2.0 | 4; 15.6 | 1; 3.1 | 3; 11.2 |
| Those that began with a starved machine, as measured; by share | 2; 2 | 1; 1 | 4; 2 | 1; 1 | 3; 3 |
| The longest shedding after a recovery, s, by the same two | 2.0; 2.0 | 0.1; 0.1 | 0.4; 3.9 | 0.1; 3.1 | 0.1; 0.1 |
| Cores that the median readout machine needs | 0.86 | 0.87 | 1.04 | 0.89 | 1.06 |

**How the least is counted.** Each readout machine is a queue that the beam fills, and that the processor time which its host allowed empties. Its need is what it used in its own calm seconds. The least residence of whole events is the longest queue plus 175 ms. What a host *would* have allowed is unknown, so the script makes two estimates, and they differ by up to a factor of 2.4. Neither is a proof. Kestrel can come in under them, since it sheds and so spares the machine. A machine counts as starved once it is 100 ms behind. That was so for 1 to 33 s of a new fill, depending on the fill and the estimate, so "began with a starved machine" is a weak test. The slices' own waits agree with it for the first and third fills' main spells.

In the second fill the step that kills the dispatcher hit the one that had just been paused, so it had one change of dispatcher. The others had four: two pauses, the kill, and the handing back from a readout. A slice's age at its end is less than its residence by the time of the release, which was 70 to 120 ms for the worst ones at 200,000. The old program dates a backlog too early after a takeover, so its age there is rough.

## Where the time goes

These are the slices with one step, from 12 s to 75 s, in the same form as [the earlier tables](where-the-time-goes.md), which say how the limit is counted. The best tenth of the slices came at 480 MB/s, so that limit still holds. The old program has no such trace.

| Times in ms are the median and the 99th percentile | The limit | First | Second | Third | 270,000 |
|---|---|---|---|---|---|
| Events in a slice | 543 | 585 | 585 | 585 | 682 |
| **From the first collision to the stores** | 165 | 248; 732 | 245; 591 | 267; 689 | 378; 1,041 |
| Waiting for a mark and a builder | 8 | 47; 349 | 42; 243 | 45; 386 | 32; 431 |
| Half of the readouts have sent | 70 | 85; 176 | 83; 165 | 87; 226 | 119; 511 |
| 90% have sent | 122 | 148; 283 | 146; 268 | 151; 341 | 192; 619 |
| The last has sent | 135 | 167; 525 | 166; 404 | 180; 465 | 267; 885 |
| *The long tail* | 13 | 15; 352 | 15; 247 | 20; 276 | 35; 523 |
| Judging | 6 | 5; 26 | 5; 25 | 6; 29 | 9; 37 |
| Writing to two stores | 16 | 20; 97 | 23; 129 | 22; 130 | 32; 147 |
| A readout machine: computing, sending, disk, host, idle, % | | 8, 14, 0, 4, 74 | 9, 14, 0, 5, 72 | 9, 14, 0, 7, 70 | 11, 16, 0, 7, 66 |
| A farm machine: the same | | 10, 25, 0, 9, 56 | 10, 25, 0, 10, 56 | 10, 25, 0, 10, 55 | 13, 31, 0, 9, 47 |
| A store: the same | | 5, 15, 2, 5, 74 | 5, 15, 2, 9, 69 | 5, 15, 2, 6, 73 | 5, 18, 2, 6, 69 |
| A builder: up to the 90%, the tail, further steps, judging and writing, no slice, % | | 54, 9, 1, 9, 27 | 55, 9, 1, 10, 25 | 55, 11, 1, 9, 24 | 71, 9, 1, 7, 12 |
| Of the tails: the last readout's host took a core or more | | 46% | 52% | 70% | 78% |
| It was asked late, or a hot board's further piece was | | 27% | 25% | 17% | 14% |
| It has a hot board; the builder was held up; none of these | | 3, 1, 22% | 2, 1, 19% | 1, 1, 11% | 2, 2, 5% |
| The worst machine of 120 had | | 31% | 45% | 37% | 43% |

The typical slice is now bound by the builder's tunnel, at 400 MB/s. Its largest avoidable part is the wait for a mark and a builder.

**A readout machine has less to do.** It used 0.91 of a core against the old program's 1.02, although it sent a fifth more pieces and 4% more bytes. The network's part fell from 0.66 to 0.57, and the generators' from 0.07 to 0.05. The readouts themselves stayed at 0.29. The machines [received a fifth fewer packets](a-readouts-packets.md). Nearly all pieces were packed by both programs, and 1.3 to 1.6 segments were sent again for each hundred pieces, against 1.3. One fill of the old program cannot say how much of this is the hosts' drift. It is not enough: the machine that stalled the first fill needed 1.0 cores, and its host took about three of its four for most of 8 s.

## What the limits showed

None of these is fixed yet. The first is the one that stands between these machines and a pass.

1. **A slice whose events are already old is hedged no sooner than a fresh one.** A hedge waits until the attempt has taken twice the usual time, and longer if it is nearly fetched. A starved builder takes twice as long in the median and up to five times, and speaks on time throughout. In the worst cases it got a slice at an age of 250 to 550 ms, the hedge began 350 to 820 ms later, and the events ended at up to 1,486 ms. Of the slices over 800 ms, those on a starved builder or hedged after one were 15 of 21 in the second fill, 34 of 58 in the third, and 113 of 643 in the first. `TestStarvedBuildersAfterAHandover` shows it in the model.
2. **Old slices go to builders that are known to be slow.** A few farm machines were starved in every fill, and still got from a tenth to two thirds of a usual share. After a change of dispatcher, the backlog goes to whoever has room.
3. **A change of dispatcher leaves no margin.** Its oldest slices ended at 735 to 1,067 ms, while the readouts allowed 200 to 460. Every case that we looked into also had a slow builder, so the first two faults may be all of it. The planned handing back from a readout costs as much as a death.
4. **Fetching a starved machine last does not free the slices from it.** In the first fill, slices still waited up to 800 ms for that machine, 5 s after shedding had begun, since each has events that need its boards.
5. **At 270,000 events/s residence breaks first.** It was over 1 s from 33 to 36 s and from 57 to 62 s with nothing shed, and builders had no slice for only 12% of their time. The double change of dispatcher then started 11 s of shedding. That rate was too low to find where dead time begins.
6. **A starved builder parks events unjudged while the farm has room.** At 270,000, 51 events were parked so in two slices, which were over a second old when their judging began.
7. **A builder does not notice that it is starved.** Its measure of standing still was 0 in nearly all such slices, since the host takes its time in short pieces. So it may charge its own delay to a readout. We did not show that this caused any shedding.

## Wrong guesses

- We took the readouts' starvation for nearly all of the tail, as it was on worse hosts. On these, a starved builder made the worst slice of two fills in three.
- The second estimate was meant as a best case. It is sometimes the worse one, when a processor that seldom runs waits long each time.
- The first version of the script counted a paused builder's slice, which ended 5 s late and long after others had finished its events.
