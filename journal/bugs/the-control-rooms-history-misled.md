# The control room's history misled

**Found by** the tester of the control room, in a real browser (row Z5).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A run whose every block was flagged had a green row, and its fill read "100%, exact" | Neither row looked at the flags | Both count the flagged blocks and stand out, and the run is among the losses | `TestARunOfStuckBoardsStandsOut` |
| "At its worst" gave 72 to 75% for a gain of 50% | The alarm's size was its number of boards, and a tie took the later message. The last window that shows a fault is partly sound | The size also has the strength of the change that the message describes | `TestTheHistoryGivesAFaultAtItsWorst` |
| Three boards that failed 25 s apart were all dated by the first | The message had one date | It dates each later board, up to eight dates | `TestTheHistoryDatesEachBoardsFault` |
| A board was charged with the 8,000 events that another had cost just before | An alarm that returns within 10 s continues its record | A record ends when its alarm names a new board and no longer names an old one. Losses from after it was last seen go to the new record | `TestEachBoardsLossHasARecordOfItsOwn` |
| `transfer_behind` named one of two destinations | It named only the worst | It names the others too | `TestEveryDestinationThatIsBehindIsNamed` |
| A note lost its backticks | The page set all such text as code | Only Kestrel's own messages are set so | `TestTheHistoryShowsAUsersNoteAsTyped` |
| Find missed a name in another case or with a space after it. A map's bins could not be read. A reference with no counts gave no cause | | Find ignores both. A map's tip gives the bin under the pointer, and its key says if an axis is uneven. The caption names the run | `TestAHistogramIsFoundAsTypedAndItsBinsCanBeRead` |
| Next run could be pressed during a stop | | It is disabled | `TestAnOperatorWorksByKeyboardAlone` |

The first four tests were seen to fail. The others were written with their fixes.

A record is not ended in its first 10 s, or boards that take turns would push everything else out of the history's 2,000 records.

**Cost.** One more key in a fill's figures, and more records when several boards fail in turn.

**Left.** A histogram for which no event of the run was eligible is not listed. Three things were seen once or twice and not traced: `payload_fallback` named 13 blocks where five fell back, a loss while control was away named no board, and a stop during a readout's outage took the loss out of the banner. They were traced later: [the fallback](a-fallback-named-blocks-with-nothing-to-judge.md), [the board](a-loss-while-control-was-away-named-no-board.md) and [the stop](a-stop-took-a-loss-out-of-the-banner.md).
