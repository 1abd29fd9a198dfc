# A script caught its planted bug only by luck

**Found by** CI, where the script `a-new-leader-trusts-its-own-clock` passed with its bug switched on. The product was right.

**Cause.** The script has to make a new leader place a mask before it has heard the dispatcher. Its cut of 3.5 s was too short to force that order, and only 1 of the first 105 seeds caught the bug. Any change to the source gives the seeds other delays, so its 40 seeds could all miss.

**Fix.** The cut lasts 6 s. The seeds and the checker are the same.

**Tests.** `TestPlantedBugsAreCaught`. With the bug, 21 of the 40 seeds now fail, and without it none does.

**Cost.** None. Cutting off only the farm, or setting the clock further back, caught it with no seed.
