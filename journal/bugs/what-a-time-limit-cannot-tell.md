# Three limits on algorithms that no fix removes

A protected line that hangs often can overload the farm, the 2 s limit depends on the processor, and a fingerprint can miss a change.

**Found by** developers, who had written them into the manual. They stay open, for these reasons.

**A protected line that hangs often.** Until an event has had its 2 s, a hang cannot be told from a slow event that the line will select. So each costs that time, on two nodes, and at some rate that is more than any farm has. The ways to spend less all break a promise:

| Way | Loses |
|---|---|
| Switch the line off | Every event that it would have selected. A menu allows that with `switchable: true` |
| Send an event to `debug` after 100 ms | Slow events, and by the load, so replay would differ |
| Park all events unjudged | Nothing at first, and the ladder does it. The buffer is finite |

The trials already wait on one core a node, behind the beam. What the beam pays is 100 ms and a new process for each hang. `algorithm_failing` is then critical, and names the line.

**The 2 s limit.** Whether native code will ever return cannot be decided, so some limit must end it. One that is the same on every machine must count steps, and a loop that hangs is just one that does not count them. The processor's instruction counter differs between models and compilers, and many virtual machines hide it. The harm is bounded: the event is saved either way, and the lines that do not need the algorithm judge it as usual. Time in Kestrel's own formulas [no longer counts](an-event-that-is-never-decided.md).

**A fingerprint.** Whether two programs agree on every event cannot be decided either, and any fixed sample misses a change made outside it. A hash of the machine code misses nothing, but refuses every stored menu after any rebuild. Two gaps that could be closed have been: [algorithms that exit on the fixed events](the-fingerprint-fatal.md), and [columns that change places](columns-that-change-places.md). For the rest, each sheet names the programs that judged it, and `replay` shows a change on real events.

## Changed code under a menu with no release (W11)

A new menu with algorithms of a site's own always has a release, so two kinds are left.

**Menus that `f2fe9f4` stored: no fix exists for their backlog.** Their record has a hash of the executable, and fingerprints. Upgrading Kestrel makes a new executable, so the hash differs whether or not an algorithm has changed. Take two upgrades, one with the same algorithm and one that differs only on an event outside the sample. The record and all checks against it are alike for both, and neither the old code nor its model was stored. So a rule accepts both, or refuses both and leaves the parked events undecided for ever. `TestAFingerprintIsTheSameAfterAChangeOutsideItsSample` shows the gap.

**New runs are cured.** A reviewer noted that this proof covers only the backlog. `upgrade finish` is now refused while such a menu is in force, and at site version 2 no start or switch accepts one. Switching to the menu's file gives it a release, so the cost is one command. We tied the rule to the finish, since a start that an upgraded node suddenly refused would cost beam. `TestAMenuWhoseOwnCodeIsInNoReleaseEndsWithTheUpgrade` failed without the fix, and also checks that a menu with no code of its own is still accepted.

**The built-in algorithms.** They judge only the synthetic detector, read no file, and are part of Kestrel like the evaluator of cuts. A rolling upgrade needs two builds of Kestrel to judge under one version, so a hash of the build cannot be demanded, and whether two builds agree on every event cannot be decided. A hash of the algorithms' source would notice an edit there, though not one in the compiler or in the code that they call. It would also refuse every stored menu after a harmless edit, so it was not added.
