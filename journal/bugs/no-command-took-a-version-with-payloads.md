# `menu show` refused the version that a decision records

`menu show` and `menu diff` said that `MENU.SET1.SET2` was no menu's version.

**Found by** the tester of releases and calibration.

**Cause.** The commands' pattern for a version allowed no dot, although control takes such versions.

**Fix.** The pattern allows the sets. A command that puts a menu in force refuses them, and names the plain version.

**Test.** `TestMenuCommands`.

**Cost.** None.
