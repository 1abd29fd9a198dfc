# A replaced readout machine ousted its spare

Once the old machine had booted again, it took its place back at the spare's first missed heartbeat, and nothing more was built.

**Found by** the testers of the live path and of clients' records: after a 3 s pause of the spare, 9,325 events were incomplete, though the spare had them all.

**Cause.** Any process under the readout's name took over when the holder had been silent for about a second. The refused one tried four times a second, for ever.

**Fix.** A process that control has heard beside the holder remembers that, and silence no longer gives it the place. Only a spare that has never had the place may wait for it.
A TCP feeder moves the place, since only an operator points one. So a spare also gets its place back if the old machine won it by booting first. `node_mismatch` is raised while two processes run.

**Test.** `TestAReplacedMachineTakesItsPlaceBackOnlyByAnOperatorsDoing`.

**Cost.** With rings, moving back means stopping the spare before starting the old readout. If the old machine boots while such a spare is down, it does get the place, and the alarm then names the two.

## The old machine boots first

With rings, control hears the same heartbeats in that case as when an operator moves back by the manual and the spare later boots: one process falls silent, the other starts, and the first returns. Both machines run the board program, so an attached ring proves nothing. After a power cut every event of the next fill was `incomplete` (`old_machine_boots_first.py`).

**Fix.** The beam shows where the cables are. If the process with the place has never had a fragment and has no spill, while other readouts get fragments or its own marks stand still, a machine that had the place before gets it after 3 s. It has one such trial in a fill, and gives the place back if it gets no fragment in 5 s. Both keep that fill's orders, so the place still follows fragments that come later. A readout that is masked, absent or has a TCP feeder is left alone.

**Tests.** `TestTheBeamShowsWhichOfTwoMachinesHasAReadoutsCables`, and the script, which now loses none of its 7,500 events.

**Cost.** The fill's first 4 s reach the right machine late, and are `incomplete` unless its driver still has them. If a sound readout's driver is that late while the other machine runs, the place moves there and back, and the events until then are `incomplete` if the other's driver marks.

**A bug of the fix.** Its tester saw that a trial which showed nothing left the place with the uncabled machine, as after a fill in which the readout was masked (`spare_loses_its_place.py`). Nor did a spare get a trial once it had taken an earlier fill. Hence the way back, and the exceptions.
A spare whose process restarted under beam also looked as if it had never had a fragment, and the old machine's marks then spoiled 3,115 events that its feeder still held (`spare_restarts_beside_the_old.py`). The leader now remembers the address that has had fragments. A new leader does not, so a readout also says if it has resumed a fill from its disk.

**Still open.** Between fills nothing shows the cables, so the old machine keeps the place until the beam comes (`TestAReplacedMachineThatBootsWhileItsSpareIsDownLeavesItThePlace`). It keeps it for good if its uncabled card makes fragments, or if it is the site's only readout and goes on marking.
