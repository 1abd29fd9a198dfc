# `menu show` printed a menu that was too long to switch to (Z3)

**Found by** the tester of the limits, with `shown_menu_is_too_long_to_switch_to.py`. A file of 47 KB shared its edges by an anchor. After it was stored as an edit, `menu show` printed 2.4 MB, which `menu switch` refused.

**Cause.** The histograms are stored apart from their menu, and every alias was written out so that they could stand alone.

**Fix.** A repeated value of 256 bytes or more is written once, with an anchor that is named by its content. Keeping the file's own anchors would not have helped the texts that are already stored in full, and would have changed the text of every small menu with an alias.

**Test.** `TestSharedEdgesStaySharedInAShownMenu`.

**Cost.** The shown anchors have other names than the file's.
