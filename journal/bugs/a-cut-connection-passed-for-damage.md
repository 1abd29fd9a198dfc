# One cut connection passed for a damaged only copy

An answer of the bucket ended half way, and the audit reported the file as cut short.

**Found by** the tester of the kernel's and other systems' behaviour.

**Cause.** Go's HTTP client gives the same error for a broken body as a reader does at a file's end.

**Fix.** A file is short only if the storage states such a size. Otherwise the read is repeated once, and then counts as unanswered.

**Test.** `TestOnlyItsStatedSizeShowsThatAFileIsShort`.

**Cost.** None.
