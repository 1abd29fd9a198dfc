# Reading menus whole

**Problem.** Two libraries dropped text without a word. YAML takes a leading `!` for a tag, which inverted a veto. The formula parser takes `//` for a comment, and YAML folds lines into one, so the rest of the formula went too. Trying 24 more spellings found that a leading `&&` is lost as an anchor. A cut on a name that is both a column and a definition ignored the definition.

**Choice.** All are refused, tags and odd anchors in every YAML file. Giving `! x` its intended meaning would have changed the version of stored texts. So the parser has two modes: what is an error in a new menu is a *doubt* in a stored one, which judges as before. Commands that read such a menu warn of it, and an alarm stands while it is in force. A run that the third release took under both faults replayed identically, 1,556 events of 1,556.

I first assumed that the YAML library kept no trace of a lone `!`, and parsed a marked copy of the text to find it. The third release's `menu show` printed the `!` back, which proved that wrong: it is the node's tag. Stored texts therefore still show the fault.

Some 30 variants each of two menus, a scenario and a site file (line ends, encodings, pasted fences, tabs) gave the right result or a message with the cause.

## Bounds

| File within the size limit | Cause | Remedy |
|---|---|---|
| 350,000 keys; no answer in 10 s | The library's check for repeated keys is quadratic | Our own merge of `<<`, with a map |
| 500,000 aliases; all memory | Each was decoded in full | The limit applies with aliases written out |
| 340,000 beam phases; `plan` took over 20 s and 3 GB | The planner wrote the scenario out for each number of readouts that it tried | It no longer does, and a list has at most 65,536 items |
| Four million brackets; 2 GB | Not their depth, as I guessed: a limit of 32 changed nothing. The library seems to queue all the tokens of a list that could be a key | At most 500,000 brackets and commas |
| 4,096 formulas of 400 terms; 2.1 GB | Each term kept the text of all below it | The text is made when it is asked for, and a menu has at most a million terms |

## Caches

Control gained 700 MiB over fifty calibrations of a menu with 1,000 lines, since every parsed menu was kept. With the eight most recent, a farm node still gained up to 82 MiB from the tenth switch to the sixtieth. With four it gained at most 59 in five runs, and levelled off. Control's resident memory gained 52 to 92 MiB. Its live heap ended at 77 MB: 28 in the cache, 9 in the ledger's texts, and 15 in the commits that etcd still held.
