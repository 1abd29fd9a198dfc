# A feeder stayed at a spare that stood by

**Found by** the tester of the feeders. After a restart of 0.2 s nothing more was built (`feeder_stays_at_a_refused_spare.py`).

**Cause.** The first address that answered was kept, welcome or not.

**Fix.** In a run, any address but the first is given up after a second with no welcome, and the list is tried again. Between runs there is no welcome to wait for, and going back could give the place to a replaced machine, so nothing changes there.

**Tests.** `TestInARunASpareThatGivesNoWelcomeIsGivenUp`.

**Cost.** Such a restart costs the feeder a second more. A feeder can still stay at a refused readout that is first in its list. [Between runs](a-feeder-waits-at-a-standby.md) the spare sends it away.
