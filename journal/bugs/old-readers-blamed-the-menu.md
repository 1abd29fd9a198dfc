# An old reader blamed a sound menu

**Found by** the tester of the operator's tools (row Z6). With `e605018`, seven reading commands failed on a run whose menu had a histogram, with `unknown key "histograms" in the menu`. The manual promises a message that names a newer version.

**Cause.** Control gave every program the stored text.

**Fix.** One function names the newest feature of a menu. It already decided whether a site may store the menu, and now also whether a program that states its site versions can read it. If not, control refuses with the promised message.

**Test.** `TestAProgramThatIsTooOldForAMenuIsToldSo`.

**Cost.** None. The old `audit` still calls a sheet with summaries a violation, although its text says that only a newer version can read it. That is the old program's own wording.
