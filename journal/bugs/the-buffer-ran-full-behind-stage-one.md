# The buffer ran full although early prescales would have held it (Y3)

**Found by** the tester of the live path. A low-priority line took 80% of the farm in stage one, and stage two needed another quarter for the protected stream. The buffer stayed between 86 and 94%, and a hold of 4 s then made 2,814 to 3,510 events dead time.

**Cause.** The buffer's prescales acted after stage one, so they freed no processor time. Only an overloaded site took early ones, and stage one was keeping up. The level also fell whenever the fill did, however high that was.

**Fix.** The fill [sets a floor under the level](../the-buffers-floor.md). Once the top level has failed to hold the buffer, prescales act early. The same case now peaks at 77%, and settles at 62% with early level 1 or 2.

**Tests.** `TestPrescalesActEarlyToGiveStageTwoTheTimeThatTheProtectedStreamsNeed` replaces the expected failure. The tester's script is `buffer_runs_full_although_early_prescales_would_hold_it.py`.

**Cost.** The dispatcher cannot tell a starved stage two from one that is held. So on a busy farm, a long hold now has events partly built. A rehearsal's check allows that above 70% if the beam needs over 15% of the farm, and above 85% on any farm.
