# Edited histograms were misnamed or dropped (Z3)

**Found by** the testers of decisions and of the limits, with `rolled_back_histogram_shows_stale_counts.py`, `rolled_back_histogram_is_never_counted.py` and `fifth_edit_drops_earlier_counts.py`. After a rollback, the withdrawn histogram kept the plain name. After four edits of a large one, the run's first counts were gone, and a rollback to it was never counted again.

**Cause.** A run ordered its forms by when their files were stored, and a switch by version stores none. It kept only four menus' worth, by that order, because all of them were in memory and in every save.

**Fix.** Reports name their blocks, and forms are ordered by the last block that was counted under their menu. So a late backlog does not take the name either. A form that is no longer filled stays in [a page of its own](saved-histograms-filled-controls-memory.md), which costs no memory. A run may now use half of control's room, and never drops a form that is being filled.

**Tests.** `TestTheFormOfTheLatestBlocksHasThePlainName`, `TestEveryFormOfALargeHistogramIsKeptAndFewAreInMemory` and `TestARunThatOutgrowsItsRoomKeepsTheFormThatIsFilled`.

**Cost.** A run can now have more than fits in one answer, so a query for over 4 million bins and edges is refused, and must name fewer histograms. At site version 3 the old bound holds, under the new order.
