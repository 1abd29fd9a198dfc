# The recipe gave a yield from an export that lacked the line's events

**Found by** the tester who worked as a new trigger group, and by the tester of readers.

**How it showed.** A switch moved a line to another stream, and the new stream's export gave 0.16 where the truth was 0.5. In another case one stream had files of 4 blocks of 22, beside another's whole export, and the yield was five times too low. `lumi --good --line z --exported FOLDER` passed both times.

**Cause.** The check asked only whether the folder had some file of each block. It joined all streams and formats, and never asked which streams the line fed. The recipe did not say which export to add up.

**Fix.** `lumi` follows each line through the menus of every share of the chosen blocks. A stream's export gives a line's yield in a block if the line fed that stream throughout. The export of all saved events does if some stream saved at least a share of the line's events whole.

- `--exported` checks each stream and format by itself. It refuses an export that has a line's events in only some of the blocks, and names the blocks and the streams.
- `--stream` names the export that the user will add up. The blocks in which the line fed others get the flaw `other_stream`, so that the live time fits.
- With neither flag, `lumi --line` warns of a line that has changed its streams.
- A block that closes between the check of the folder and the listing counts as open. It used to be listed as good, with no file.

Dropping the blocks without being asked was set aside. A folder can hold two streams, each of which is right for other blocks, and only the user knows which will be added up.

**Tests.** `TestTheRecipeGivesTheTrueYieldOrARefusal` compares three exports with the truth, through changes of stream, whole share and prescale, and a block with two menus. The others are `TestOneStreamsFilesDoNotHideThatAnothersAreMissing` and `TestABlockThatClosesAfterTheCheckOfAFolderIsNotGood`.

A real site also took a run through three switches, a mask and a move that removed the whole share, with a true yield of 0.5. The exports of two streams and of all saved events were refused without `--stream`, and gave 0.497, 0.499 and 0.512 with it. Its destination gave the same.

**Cost.** `lumi --line` lists the blocks once more. A folder in which one of several exports is partial no longer passes without `--line` or `--stream`.
