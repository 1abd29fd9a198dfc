# A replaced readout machine ousted its spare

Once the old machine had booted again, it took its place back at the spare's first missed heartbeat, and nothing more was built.

**Found by** the testers of the live path and of clients' records: after a 3 s pause of the spare, 9,325 events were incomplete, though the spare had them all.

**Cause.** Any process under the readout's name took over when the holder had been silent for about a second. The refused one tried four times a second, for ever.

**Fix.** A process that control has heard beside the holder remembers that, and silence no longer gives it the place. Only a spare that has never had the place may wait for it.
A TCP feeder moves the place, since only an operator points one. So a spare also gets its place back if the old machine won it by booting first. `node_mismatch` is raised while two processes run.

**Test.** `TestAReplacedMachineTakesItsPlaceBackOnlyByAnOperatorsDoing`.

**Cost.** With rings, moving back means stopping the spare before starting the old readout. If the old machine boots while such a spare is down, it does get the place, and the alarm then names the two.

**Why that case stays open.** With rings, control hears the same heartbeats in it as when an operator moves back by the manual and the spare later boots: one process falls silent, the other starts, and the first returns. Any rule that mends one breaks the other. Both machines run the board program, so an attached ring proves nothing. It needs an operator's explicit word, and then a repaired machine would no longer take over from a dead spare just by being started. `TestAReplacedMachineThatBootsWhileItsSpareIsDownLeavesItThePlace` shows it.
