# Checking summaries, and showing their cost

## The problem

A summary is all that is left of its event, so nothing can judge it again later. The checks were therefore written beside the feature, by someone else, from a description of its formats.

## What each check knows

| Check | How it knows the right summary | Planted errors caught |
|---|---|---|
| The checker | It works out the bytes from what it sent: one cluster's four values, the trap's empty or failed table, and four boards. It computes the whole share's hash too | 18, in the record of a real check |
| The audit | With a seed, it judges the event again and compares the bytes. Without one, it can do that only for saved events, and checks the tables, boards, beam time and copies of the rest | 20 |
| The simulation | A function of the event and the menu. The product's stage two cuts the boards | 6, in the product's source |

None of them found a fault in the feature on its first runs, and the checker's hashes matched at the first try.

## The choices

- **Further checks, or summaries in all of them.** Changing the menus of the existing seeds would have changed every schedule's course, and made the recorded seeds of all planted bugs useless. So every seventh seed is played again, which costs about 35 s of one core for 2,400 seeds, and two drills are added, at about 40 s each.
- **The whole share by statistics, or exactly.** A check has some 300 summaries, so five standard deviations would hide the loss of half the share. The checker computes the hash, which the manual now gives.
- **Comparing contents in the audit.** Keeping a hash of every summary of a block until its event is judged again would make the two passes wait for each other. The audit instead reads a stretch's summaries once more, and hands each to the replay with its event. So `replay` checks the summaries of saved events too.
- **The scouting stream's priority.** If it were protected, or had no prescales, it would keep every event that passes stage one from being shed, and the ladder would do nothing. It has the prescales of `charm`. Each stream draws its own lot, so under overload about twice as many charm events survive a level as without it.

A wrong guess: the simulation was expected to need its own planted bug for a summary on one rack. No code that places or repairs a segment looks at summaries, so there is no such line to break, and the rule for all segments covers them.

## The cost beforehand

`menu try` used to count a whole event for every stream. It now measures each table and board of a summary, and weighs each by the chance that some line which wants it samples the event. Weighing the whole summary by the chance of any line would have been simpler, but counts a calibration stream with `sample: 1000` a thousand times over wherever it overlaps a common line.

For the scouting stream at 1,000 events a second, `menu try` gave 39.7 ± 1.7 kB/s, and `/metrics` showed 40.2 kB/s under beam. That is 400 bytes a summary, which `plan` takes for a scenario.
