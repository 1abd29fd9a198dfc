# Two ordinary spellings were mishandled

**Found by** the tester of the field's tools (row Z6).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The line `di-mu` was `line_di_mu` in an export, and `line_di-mu` in the answers of `menu try`, where ROOT read it as a subtraction | The answers named their columns themselves | They go through the exports' schema | `TestAnswersSpellALineAsExportsDo` |
| `laser: 0x0b` was refused, although other numbers in YAML may be hexadecimal | Lists of boards have their own parser | It takes `0x`. A leading zero is still decimal | `TestBoardsMayBeWrittenInHexadecimal` |
| A mistake in one part was laid on another that named it | Parts were checked in alphabetical order | A part is checked after those that it names | `TestAMistakeIsLaidOnThePartThatHasIt` |

**Cost.** A script that reads such a column of the answers must use the new name.
