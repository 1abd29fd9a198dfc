# Spares and new stores were not found

Farm nodes learnt addresses only from a dispatcher, and readers only as they began.

**Found by** the testers of the stores, the readers, the feeders and the live path. With the readouts off, restarted farm nodes could not read stores that had joined, and blocks stayed open.
`export --follow` and `transfer --follow` ended at the first block on a new store. The spare of a site's only readout was never called; that had gone since, as farm nodes now host the dispatcher.

**Fix.** A farm node also takes stores and spares from control's orders, unless a dispatcher has had later ones. A reader asks control again when it needs a store that it does not know, or cannot reach.

**Tests.** `TestControlsOrdersLocateSparesAndStores`, `TestAReaderLooksUpAStoreThatItDoesNotKnow`.

**Cost.** With a store and control both down, a reader waits a further second in every ten.
