# Four ways in which ordinary files were misread or refused

| What happened | Cause | Fix |
|---|---|---|
| A CSV row that began with `#NUM!` was dropped without a word. | Any row that began with `#` was a note. | A first cell that looks like a spreadsheet's error makes the row data. A row that somebody has commented out stays a note. |
| A CSV header that ended with `pt` was not found. | The pattern wanted a delimiter after that name. | It also takes one before it. Such a line is passed over if it is no whole header, since it may be a title. |
| `TRUE` was refused in a menu and in `free`. | Those two compared the text themselves. | `yamlfile.Plain` knows YAML 1.2's spellings, also of hexadecimal and octal numbers. A menu that uses one is stored only at site version 3, since the previous program could not read it. |
| The errors of `menu try --json` differed in their last digit. | The sums were added in the order in which workers finished. | Outcomes are kept, and added in the order of their IDs. |

**Tests.** `TestARowThatBeginsWithASpreadsheetsErrorIsNoNote`, `TestTheMomentumMayBeTheLastColumn`, `TestEverySpellingOfAValueGivesTheSameMenu` and `TestATrialGivesTheSameBitsEachTime`.
