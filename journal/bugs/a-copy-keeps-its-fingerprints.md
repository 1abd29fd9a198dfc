# `menu try` refused an edited copy of a stored menu

A copy from `menu show` with one constant changed was refused, because its algorithm "gives other rows in this program".

**Found by** the developer of the fingerprint's fixes, by reading, and then seen with `menu try`. The third release tries such a file.

**Cause.** The copy carries the stored menu's fingerprints, which hold for its old constants and algorithms. Control replaces them when it stores a menu, but `menu try` checked them.

**Fix.** A menu that is read as a new one loses any fingerprints in its text. A stored menu, named by its version, is checked as before.

**Test.** `TestAnEditedCopyIsNotHeldToTheStoredMenusFingerprints`.
