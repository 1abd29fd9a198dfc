# A prescale that relieved nothing

**Found** by replaying [the measured stalls](../riding-out-a-stall.md) in the site's model. A machine that sent 0.7 of the beam for 2 s left 8 to 14% of a short fill shed, although the memory could hold its backlog.

**Cause.** Every event needs that machine's boards, so a prescale saves it only messages. But when no step carries the beam, the ladder takes the one that is estimated to carry most.

**Fix.** The estimates begin no prescale for such a machine until [the floor](../a-floor-under-the-ladder.md) has had to rise (`planner/stall.go`).

**Test.** `TestStarvedMachines/one_that_every_event_needs` in `internal/harness/sitemodel`.

**Cost.** If such a machine stays short of time for messages, its backlog reaches 65% of the memory once before prescales begin.
