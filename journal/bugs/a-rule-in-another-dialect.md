# A lifecycle rule that was not understood passed for none (M1, X10)

**Found by** the tester of outside programs. A stand-in server gave a rule in the form of Google's XML API, which deleted every file after 30 days. `transfer --free` freed every block. The reader of the promises also noticed that rules which the keys may not read passed for none, if the server gave no date.

**Cause.** The S3 library drops the elements that it does not know, and any status but `Enabled` counted as off. A missing date counted as good news, although only some servers give dates.

**Fix.** Kestrel now checks the server's own text. An unknown element, status or time, or a rule with no known action, refuses freeing. Hidden rules refuse it too, unless the server is one that is known to give dates.

**Test.** `TestOnlyRulesThatAreUnderstoodAndCanBeBelievedAllowAnOnlyCopy` failed in 13 of its cases without the fix. The stand-ins of the older tests imitate Amazon's server, and now name themselves so.

**Cost.** A bucket whose server adds elements of its own to the rules gets no only copy, even if those are harmless. On servers that are not known, the keys must be allowed to read the rules.
