# Why full runs of CI failed

A test that fails now and then can block all work, so every failure of a full run gets its cause here.

| Commit | Test | Cause |
|---|---|---|
| `469e6dbe` | `TestMovers`, with the race detector | Most likely [timers that were already due](bugs/due-timers-crashed-the-race-detector.md). The run's output names only the test |
| `922453c2` | `TestARecoveryThatFollowsAnInterruptedOneSaysWhatItDid` | The new message for commits that may be lost had displaced the one that says who recovered the ledger |
| `922453c2` | `TestWhatAReadoutIsFedPastTheEndIsDecidedInALateRun` | Its payloads are empty, so [the new rule](good-only-on-evidence.md) rightly leaves its blocks unchecked. The test copied the run before that verdict, and now waits for it |
| `922453c2` | `TestScripts`, at seed 44 of `a-late-menu-ignores-kept-slices` | An old bug that other timing brought out: [a postponement overruled a kept slice](bugs/a-late-result-flipped-a-change-back.md#a-postponement-that-overruled-a-kept-slice) |
| `922453c2` | `TestOnlyTheOperatorsWordMakesASiteNewWhileAStoreIsSilent`, with the race detector | An old race: [a store took its folder for a mounted disk](bugs/a-folder-was-noted-as-a-mounted-disk.md) |
| `0be9b871` | `TestScripts`, at seed 21 of `a-late-menu-begins-unannounced` | An old bug that other timing brought out: [a returning dispatcher flipped a menu back](bugs/a-returning-dispatcher-flipped-a-menu-back.md) |
| `0be9b871` | `TestTheFormatsAreThoseOfTheNewestSiteVersion` | A change to how a readout's state is encoded ("Write a readout's state without scanning its orders again") hid a field from that test. It was taken back |

## At `d642a499`

| Test | Cause | Fix |
|---|---|---|
| `TestSchedules`, seed 1427 | [A new bug in the fix for a menu that flipped back](bugs/a-returning-dispatcher-flipped-a-menu-back.md#a-bug-in-the-first-fix) | In the readout |
| `TestEventMarksOnlyAsOftenAsTheReadoutAsks`, with and without the race detector | A mark now covers twice as many events, and the test's count was for the old number | Its events come twice as fast, with the same limits |
| `TestAProgramWithAnEarlierHeaderIsStillForked` | An old race: [the launcher's own signal passed for an interruption](bugs/the-launchers-signal-passed-for-an-interruption.md) | In the launcher. The test is unchanged |

## At `788cec12`

| Test | Cause | Fix |
|---|---|---|
| `TestANodeWithADamagedCopyOrOtherArithmeticIsNamedAndDecidesNothingWrong`, with the race detector | A new guard [distrusted the load for far too long](bugs/a-first-reading-of-the-load-was-trusted.md) on a site with a buffer of two minutes | In the guard. The test is unchanged |

## At `d42ac52e`

| Test | Cause | Fix |
|---|---|---|
| `static` | An import in a new test was out of order | `gofmt` |
