# A tab hid a cut that was indented too far

**Found by** the second tester of decisions, with `indented_cut_with_a_tab.py`.

**Cause.** The check for [joined items](a-cut-indented-too-far.md) knew only a space before a comment and after a dash.

**Fix.** It takes a tab for a space.

**Test.** `TestAnItemThatIsIndentedTooFarIsRefused`.
