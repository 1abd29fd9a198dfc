# `hadd` crashed on a calibrated run, or cut its versions short

The column `menu` grew when a run got its first payload. `hadd` then corrupted its heap, and with `-ff` it showed the wrong version for most events.

**Found by** the tester of the kernel's and other systems' behaviour.

**Cause.** Each file stated the length of its own longest version, and `hadd` keeps the first file's.

**Fix.** Every file, even an empty one, states the longest length that a version can have.

**Test.** `TestEvenAnEmptyROOTFileHasRoomForTheLongestVersion`.

**Cost.** Files that the released program wrote keep the fault until they are removed and exported again.
