# A reference run's histograms were deleted (Z3)

**Found by** the tester of the limits, with `full_book_deletes_the_reference_run.py`. Once control's 256 MiB were full, the next fill's start deleted the run that a line's histogram named as its `reference`.

**Cause.** Control spared only the references of histograms that had counts in a run which was being saved. A new run's first save has only stage one's histograms.

**Fix.** Any report of a run records all the references that its menu declares. The record outlasts a leader, and a spell under another menu. If the references take over half the room, those that were named last are spared, or a site that names each run in the next would never delete any.

**Tests.** `TestAReferenceIsKeptWhileItsHistogramHasNoCounts` and `TestAChainOfReferencesCannotFillTheRoom`.

**Cost.** One small record more. A run is spared only once a menu that names it has counted an event.
