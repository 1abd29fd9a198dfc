# `scrub` passed an archive with bytes appended

Kestrel reads a segment by the length in its name, so it lost nothing. A program that follows the format looks for the trailer at the file's end, and could not read that copy.

**Found by** the tester of the operator's tools, once.

**Cause.** No check looked past the named length.

**Fix.** A store counts a longer archive as damaged, and writes it afresh from its own records.

**Test.** `TestAnArchiveWithBytesAppendedIsMended`.

**Cost.** One more read of 4 KiB for each archive that is checked.
