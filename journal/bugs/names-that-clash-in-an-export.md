# Control took names that clash in an export

Only `menu check` refused lines such as `mu-1` and `mu_1`, so an export gave one of them the other's column.

**Found by** the testers of decisions and of the guards, with `menu switch` and `run start --menu`.

**Cause.** The check lives with the export's columns, above control, and only the command that reads a menu by itself called it.

**Fix.** The program hands the check to control, which applies it to every new text, whichever client sends it. A menu that is already stored still runs.

**Test.** `TestControlRefusesNamesThatClashInAnExport`.

The same tester found that a new algorithm named like a definition blocked `menu off`. That went when edits of a stored menu began to be read as stored; `TestWhatIsMisreadIsRefusedWhenNewAndKeptWhenStored` switches a line off in such menus.
