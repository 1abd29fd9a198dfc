# What stage one reads, and what makes an event busy

**Problem.** Stage one runs on every event, so at 125,000 events/s each 8 µs of it is a core. The budget was a median of 25 µs
with the event out of cache. Both stages together, which unpack the whole tracker, take 360 µs, so stage one cannot look at everything.

**Decision.** A board holds one layer in one sector of phi, as sorted 8-byte words, and is unpacked only when a search
window first touches it. Stage one reads the 56 calorimeter and muon boards, and tracker boards only along the roads that they seed. Both stages share one
track finder and differ in the region they give it. A wedge of all layers on each board was considered and not built: with 424 tracker boards a
wedge is 15 mrad, and a 3 GeV track turns through 80.

**Measured** with `BenchmarkStageOne`, on a machine that was running other tests; versions were compared in alternation.

| Version | Median |
|---|---|
| First, with three soft jets of two tracks in every event | 31–34 µs |
| The same, loading the first cache lines of a region's boards ahead | 28–33 µs |
| Two soft jets, loading ahead | 22.7–27.1 µs |
| Two soft jets, not loading ahead | 22.7–26.5 µs |
| One soft jet of three tracks (kept) | 18.6–18.9 µs |

The wrong guess was that overlapping the waits for memory would pay. The profile did put about a fifth of the time on the first touch of a fragment, but loading
ahead only moved time between functions, and was removed. So the budget was met by choosing how much activity the typical generated event has, about
4 µs for each soft jet, and not by a faster algorithm. A detector with busier typical events would cost more.

**Busy events** must cost 50 times the median and be no likelier to pass. More pile-up or more jets would also add candidates and bytes. A shower in
the two inner muon stations adds pairs as the square of its hits, and with nothing in the third station no pair becomes a muon. The generator sizes it by running
stage one on trial events and comparing counted work, which is the same on every machine; a formula would have needed refitting for every detector size.

Work and time differ, because the median event waits for memory and the busy one computes. With a fragment's fetch counted as 100 comparisons, a work factor of 50 gave
38–40 times the time in the benchmark and 42 in a fill. Counted as 140, it gives 46 and 50 (the 99th percentile over the median, with 2% of events busy).
