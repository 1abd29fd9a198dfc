# A full buffer refused the next fill

**Found by** the tester of the record, with no fault. Stage two was held until parking stopped. `run stop` returned and said that the next fill may start, but every start was refused for lack of ready farm nodes, although the spills were almost empty.

**Cause.** A farm node is ready while it offers credit, and it offers none while a write waits for room. The stopped fill's last parcels wait for as long as the buffer is full.

**Fix.** While parking has stopped, a farm node that runs counts as ready for a start. The new fill's beam goes to the spills, as the old one's did. In the tester's case the start took 1 s, and both runs had no dead time and no incomplete event once stage two was resumed.

**Test.** `TestAFarmThatWaitsForRoomInTheBufferHoldsUpNoStart`.

**Cost.** In that state a start does not notice a farm node that is unready for another reason. If nobody makes room, the fill has dead time once the spills are full, where all of it would have been missed.
