# Cost by algorithm

**Problem.** An algorithm of 3 ms overloaded a farm, and its name was in no status, metric or profile. Profiles covered the node's process, where no algorithm runs.

I first timed every algorithm on every event. The table has stage one's processor time against no timing, as the median of 400 alternating passes over 2,000 events, on a busy machine. The quartiles lie about 3.5% to each side for the small ratios, so those medians are good to about 0.3%.

| | Reference menu, 11 µs | 1,001 lines, 19 µs |
|---|---|---|
| Time every algorithm and formula | +2.3% | +13% |
| And divide each event among the lines | +6.4% | +370% |
| Sample, as built | +0.2% | +0.8% |

Stage one is only a part of a farm node's work, so the rate pays less than that.

**Choice.** An event is timed once 200 µs have been spent since the last, and stands for all events between. It is chosen before it is judged, so the sample is unbiased, and a slow menu has every event timed. Dividing among lines is rarer, and is chosen by cost, so that a line which is dear on one event in a hundred still shows. Work that lines share is split equally. Each line's cost alone, as `menu try` gives it, would count an owner's shared algorithms many times.

A node reports its 24 dearest of each kind by name, so control needs no menu, and a backlog's old menus count too. Carrying the rest over to later reports would make small lines look dear in lumps. In a run, `status` gave an algorithm of 3.5 ms 99% of 3.5 cores after 8 s.

Weighed and not built: letting the watchdog note what each child is in. That costs nothing, but gives 40 samples a second from a busy child, almost none from an idle one, and no lines.

## Profiles

Each child has a socket to its parent, and profiles itself on request; the parent merges the parts. A running node is asked through an abstract Unix socket, which only its own user and root may use. That opens no port and works with control down, but the command must run on the node's machine.

A test that spun for 60 µs by the process's CPU clock took about ten times as long while it was being profiled. I take it that the kernel then advances that clock only by ticks, so stage times are coarse during a profile.

## Since algorithms run in rounds

A worker now times every call, because an event's calls are spread over [several rounds](running-a-release.md), and the evaluator times each formula that gets past its gate. Only the division among lines is still sampled. Profiles cover the built-in algorithms, and not a release's processes.
