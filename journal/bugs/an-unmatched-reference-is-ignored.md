# A reference that does not match is ignored (open)

**Found by** the tester of the clients. A menu halved a constant, renamed a line, and named the run before as its histogram's `reference`. No alarm came, and only the control room's drawing says that there is no reference.

**Cause.** The reference run has no counts of that form, and the histogram is then watched as if it named none. So it learns the faulty counts as usual.

**Still open.** No fix was tried. It needs an alarm of its own, since a refusal of the menu could stop a start once the reference run has been deleted.

**Test.** `TestOpenBugAReferenceThatDoesNotMatchIsIgnored`.
