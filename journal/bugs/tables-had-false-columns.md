# Tables had columns that were false because nothing was kept for them

**Found by** the tester who worked as a new trigger group, and by the tester of readers. The third case below came from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| In quarantine, every pair that had fired a line had `dimuons_fired_z` false | Summaries have no marks, and only the tables of streams with `keep` left those columns out | Quarantine leaves them out too, if a menu keeps summaries |
| A mover's tables said that Z events had no muons | It met a menu without the stream before any that had it, and gave that menu's algorithms columns for good | Such menus lose their algorithms when the first menu with `keep` is met |
| A table that only some of a run's menus keep had no candidates in the others' rows, and had not failed | A table that a row lacks was given as empty | `failed_ALGORITHM` is set wherever the row's summary or menu lacks the table |
| A kept result's event had a weight of 0 and no stream | It was weighed as an event outside its stream's whole share, but a kept result has all its events whole | Its rows are weighed and marked as summaries are |
| The audit spoke of 400 saved events where there were 12 | It printed the number of all held events | It counts the summarised ones apart |

**Tests.** Those in `internal/offline/export/unkept_test.go`, and the audit's test of a sound run with summaries.

**Cost.** A script that takes any `failed_ALGORITHM` for a fault now also sees it in the rows of menus without that algorithm.
