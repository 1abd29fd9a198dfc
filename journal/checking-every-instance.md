# Fingerprints that say something

## Problem

A trial with a 16-board detector of its own lost protected events in silence in two ways, and `replay` and `audit` passed both times.

| Cause | Saved |
|---|---|
| Only stage one's constants had a fingerprint, and one node had a wrong copy of the file that `stage2_calibration` named | 70 of 160 |
| A real decoder gives no rows on the toy's 33 fixed events, so a build that halved every energy had the same fingerprint | 0 of 120 |

In the same trial `menu switch` accepted a menu whose `Spec.New` always panicked.

Sampling can never prove two programs equal. The aim here was the least work that makes the sample mean something.

## Decisions

**Each instance has a fingerprint.** An instance is an algorithm with one stage's constants. The new entries are further keys in the stored text, which is no part of the version.

**An empty fingerprint is refused.** These were considered, and only the last was built:

| Option | Why not |
|---|---|
| Warn | The default would stay unsafe |
| Pin the executable's hash for such an algorithm | It misses a wrong model file, and strands the backlog at every rebuild |
| Take examples from the first events of the beam | The first run would be unchecked, and the events would have to travel with the menu |
| **Refuse, and make examples easy to give** | Chosen. It needs no new storage |

Rows of only zeros count as no rows, since a sum over hits gives one such row for any foreign event. Rows that are the same on every event only get a warning, since they do show a changed model.
The refusal applies only to a site with its own boards. At a synthetic site the fixed events are of the right detector, and nothing irreplaceable is lost.

Of 19 older fault cases near this change, the refusal stopped two, whose algorithms give no rows.

**An algorithm borrows the examples of those that it needs.** Without that, every algorithm above a decoder would have been refused until it repeated the decoder's examples. Borrowing changes the hash, so such a fingerprint is stored with `events: all`, and one stored without that is compared as before.

**Control tries each set-up with the site's number of boards.** The first idea was to refuse a fingerprint that failed on every event. But `Spec.New` may rightly panic for the fixed events' 24 boards, and may work for those and fail for the site's. The trial has a process of its own, because some algorithms keep their first `Setup` for good. It covers only instances that judge: a stage-two algorithm's instance with stage one's default constants may name a file that does not exist.

## Fewer set-ups

Each algorithm's check set up all that it needs, and then repeated their true set-ups. A chain of four took 3 + 5 + 7 + 9 = 24 set-ups. The checks of one event now share their instances, which makes it 12. If that gives another hash, the check starts afresh, so the short cut can only confirm.

That was not enough on real processes: with four set-ups of 0.3 s and a spill of 3 s, 3,066 of 19,000 events were still dead time, in one run on a busy machine. A batch was given up during the second algorithm's set-up. The first algorithm had run on that event, so it was discarded as one that might have read overwritten memory, and the chain began again. An instance that finished before the batch was given up is now kept, and the same case lost nothing.

A change of menu now keeps each instance whose constants and fingerprint are unchanged, so a change of cuts takes no set-up at all.

## What remains

A change that leaves the sample's rows alone is still missed. [Running stage one twice](two-answers-for-one-event.md) catches those that affect parked events. An instance has no `Close`, so memory that C code holds still leaks at each change of constants.
