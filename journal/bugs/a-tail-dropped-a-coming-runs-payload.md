# A tail's renumbering dropped a coming run's payload (W2)

**Found by** the tester of the record, on the first fixes of the payloads. Runs 2 and 4 had payloads. The tail became run 3, and the next run had run 4's payload, although the history said that run 2's had moved to it.

**Cause.** Commands were handed on to numbers that could be spoken for themselves.

**Fix.** The tail passes over numbers until neither its own nor the new ones are spoken for.

**Tests.** `TestATailHandsNothingOnToANumberThatIsSpokenFor`.

**Cost.** A few more numbers can go unused.
