# When an answer depends on the machine

## Problem

Stage two judges a parked event from the start, and took its own answer for stage one without comparing. After a change in a rare branch, it rejected 8 of 120 protected events as "no line passed stage one", and `stage1_passed` fell to 112. No alarm was raised, and `replay` and `audit` passed.

Separately, an event on which the 2 s watchdog ended an algorithm was recorded like any failure. A faster processor then replayed it as a difference, and a slower one failed events that were sound.

## Disputes

| Option (only the last was built) | Why not |
|---|---|
| Trust the builder's answer | Nothing says that the builder is the sound node |
| Fail the task, and ask a third node | If the whole farm has the new build there is no third opinion, and the block never closes |
| **Save the event to `debug`, and name both nodes** | Chosen. The same trial now saves 120 of 120 |

The lines that differ are recorded as failed. So `lumi --line` and the exports treat them rightly with no new code. A line that passes only the second time is a dispute too, since it shows that the builder may be rejecting good events.

A line that *failed* on the builder is not compared. A sick node's panic is already overruled by a sound node, and that must stay so.

Naming the builder needed a new version of the sheet, since nothing recorded who wrote a buffer segment. The name is dropped once a sheet is decided, so archives do not depend on who built them. A suspect now keeps the lines that it passed, which setting it aside used to erase.

`replay` and `audit` fail on a disputed event. Excusing it was considered, since the record is true. But one menu version has given two answers, and events that were rejected by the same fault cannot be seen. That is what an audit is for.

## The watchdog

[No limit that ends a hang is the same on every machine](bugs/what-a-time-limit-cannot-tell.md). So the record now says that the watchdog acted, and replay compares only the lines that judged both times. A crash or panic still must repeat.

## Dead lines while everything is parked

While the farm parks events unjudged and stage two is held, no node runs a line on them, so `line_dead` could not be raised.

The first plan was to exempt a hashed sample from parking. But a slice is parked because its deadline has passed, so the sample would hold up readout memory just when the farm is short. It was not built.
Instead the builder copies one parked event in 16 to a process of its own, which takes at most 1% of the workers' time and decides nothing. That process costs one more copy of the models while it lives, and ends a minute after the last event.

The monitor already weighed late passes, but only against other lines' passes, which says nothing if every line is dead. A fair sample can be weighed by its size, so it does that too.

## The rate of the spot checks

This detail comes from [the manual](../docs/control-room.md), which keeps what a user must know.

While the farm parks many events unjudged, a line's passes may be among those. So farm nodes judge one in 16 of those events on the side, with at most 1% of their workers' time. A dead line is then still found while stage two is held, though it takes longer.
