# A doubled block passed the check of exports, and a debug event had the wrong weight

**Found by** the tester of the fixes of yields.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a joined file copied in beside the single ones, `lumi --exported` passed, and the recipe gave twice the yield | The check asked only whether each block had a file | A block in two files of different spans is refused | `TestABlockThatIsInTwoFilesDoesNotPass` |
| `menu try` gave 7% for a line that selects 25%, if stage two had failed on prescaled events | Every event that is only in `debug` had the weight 1 | That holds only for a failure in stage one. The others have passed their prescale | `TestAnEventThatFailedInStageTwoHasPassedItsPrescale` |

**Cost.** None.
