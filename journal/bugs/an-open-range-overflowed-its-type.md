# An open range overflowed its type in the API

For a payload that applies to the end of a run, the API gave 2⁶⁴−1 as the range's end, although its description says `int64` (U6). A client that is generated from the description cannot hold that number.

**Found by** the tester who compared Kestrel with other systems, and by the tester of the movers.

**Cause.** The ledger's own mark for an open range went into the reply unchanged.

**Fix.** From site version 2 on, the API gives 2⁶³−1, and takes that number back as an open end.

**Test.** `TestAnOpenRangeFitsTheAPIsSignedIntegers`.

**Cost.** A client that tests for 2⁶⁴−1 must change, as the changelog says.
