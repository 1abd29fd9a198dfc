# What three excuses in the overload tests hid

**Found by** the review of the third release's tests (G4, G5 and G7).

| Excuse | What it hides today | Now |
|---|---|---|
| The yield test allowed 4,000 dead events of 9,600 (G5) | Nothing. Its readouts hold two minutes, and its beam lasts 16 s | Removed. It passed three runs of three |
| The short farm's test allows any dead time and `incomplete` (G4) | Nothing on four free cores: its scenario lost no event in three runs of three | Kept, since the farm's share depends on how busy the machine is. The scheduler's rig and `short_farm.py` allow no loss |
| The checker's `short-farm` drill allows dead time and shedding (G4) | By reading, only near a fault, and with one fault no more than twice the shortfall | Kept, for the same reason |
| The widest menu's test has three minutes (G7) | Stage two reads the menu on spare processor time. The beam's part is [fixed](a-wide-menu-holds-up-the-beam.md) | Kept |
| The scale model has 96 readouts, not 480 (G7) | Unknown on real processes, where 480 need 18 cores. The rig has 480, and showed [one fault](slow-stores-taken-for-a-short-farm.md) of that size | Kept |
