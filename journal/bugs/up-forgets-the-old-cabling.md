# Under `up`, the guard against recabling used the default scenario

A site of the first two releases with its own `hot_boards` was recabled by `board_program: none`, and 400 of 400 events were incomplete.

**Found by** the third tester of the operator's tools: `up_forgets_old_cabling.py`.

**Cause.** The copy of the site file that `up` gives its nodes had no scenario if the site had its own boards. Control then worked out the old cabling from the default one.

**Fix.** The copy keeps the scenario as the file gave it. The scenario as adjusted to the site could not be used, since it may have sizes that a scenario may not.

**Test.** `TestASavedSiteKeepsTheCablingOfItsScenario`.

**Cost.** None.
