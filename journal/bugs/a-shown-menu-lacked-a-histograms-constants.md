# `menu show` lacked the constants of an edited histogram

**Found by** the tester of the clients. A histogram of an algorithm that no line uses was added to the menu in force, with that algorithm's constant. The copy from `menu show` had the histogram but not the constant, so a switch to the unchanged copy halved its values. And after a script had given a menu the histograms `{}`, `menu show` panicked.

**Cause.** The copy took only the key `histograms` from the present edit, and took it for granted. Constants and versions stayed those of the text that was first stored.

**Fix.** The copy takes those from the edit too, unless that would change its version. Histograms that lack the key count as none.

**Tests.** `TestAShownMenuHasTheConstantsOfItsPresentHistograms` and `TestAWatchWithNoHistogramsIsShownAsNone`.

**Cost.** `menu show` parses an edited menu twice more, and writes its short aliases out.
