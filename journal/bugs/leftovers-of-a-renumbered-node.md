# What a change of numbers left behind

Taking an entry out of the site file shifts the numbers of the rest, and three things went on following the old ones.

**Found by** the second tester of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A removed readout's `absent` passed to the next machine, and 1,500 of 1,500 events were incomplete | A readout's standing went by its name alone | It ends when the listed address changes | `TestAReadoutsAbsenceDoesNotPassToTheNextMachine` |
| A readout's old board program kept its card, and no run started | Only the new number's folder was searched for it | The readout also ends the program in the folder that its address had before | `TestAReadoutWithAnotherNumberEndsItsFormerBoardProgram` |
| One failed start with an obsolete `--index` locked a store out of its folder | The machine recorded another's address as its own before trying to listen on it | An address is recorded only if it can be bound | `TestAStartOnTheWrongMachineRecordsNothing` |

**Cost.** An absent readout that is given a new host in the site file is present again, and a run waits for it.
