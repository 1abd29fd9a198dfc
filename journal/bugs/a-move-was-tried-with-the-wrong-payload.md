# A move was tried with the wrong payload

**Found by** the tester of the clients.

**How it showed.** A run had the right gain for each range of its blocks. A move that tightened a cut passed with no warning, and the line saved 276 events in place of 1,097. A move that changed `fallback` from `previous` to `default` passed too, and saved none of about 900.

**Cause.** The trial gave every parked event the run's last payload, under both menus. But its sample is the run's first events, and a block's payload can depend on the menu.

**Fix.** Each event is tried with the payload that its block would get under each menu: its own, the default if that menu has fallen back to it by now, or else the previous one. The previous one also stands in for a payload that is still awaited. A change of fallback counts as a change to every line, so a rare line needs `--accept-rare`.

**Tests.** `TestAMoveIsTriedWithThePayloadThatEachBlockWouldGet`, `TestASampleSaysWhichBlockEachEventIsOf` and a case of `TestOnlyALineWithANewRequirementOrOtherCodeMayNarrow`. The first two cannot be built against the old code, so it was the tester's two scripts that showed the failure.

**What the first fix missed.** A change of fallback passed if it was given before the wait had run out. Each menu's own fallback is now tried then, as `TestAChangeOfFallbackIsTriedOnBlocksThatStillWait` shows. The sample is still the first 10,000 events, so a job that died after those hides the loss. That is open. A sample spread over the blocks would cure it, but no such reader has been written.

**Cost.** Three more calls to control for each sample, and the algorithms are set up once for each payload in it.
