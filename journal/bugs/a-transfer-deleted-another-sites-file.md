# A transfer deleted another site's only copy

**Problem.** A transfer removed an unlisted file if the listed one had all its events and more. With the manifest garbled or moved away, a second site with the same generated beam removed a file into which the first had freed a damaged block.
The first site finds events by the file's name, so it lost 28 saved events.

**Fix.** Contents never show ownership. A transfer removes only a file that its ledger, or a sound manifest of the same run and start, has named. The manifest keeps those names under `replaced`, so a transfer that is killed
before the removal can finish it later. A file that was only found in the folder can still be listed, as a last copy, and is then marked `adopted`. Without that mark it would count as the site's own in the next transfer.

**Options that we did not build.** Renaming in place of deleting breaks the other site's reads just the same. Putting the ledger's ID in each archive would not protect the files that are already transferred.

**Cost.** If a site loses its own manifest while the folder has an outdated file, that file stays.

**A bug of the fix.** At first such a file also made the transfer fail until someone moved it out, so a mover never finished the run. The failure protected nothing, since readers go by the manifest and the listed file has all the same events. Its advice was even harmful, since moving the file breaks the other site's reads. It is now a warning. `TestAnEqualFileIsRemovedOnlyIfThisSitesManifestListedIt` and `TestAnotherSitesFileStaysThoughThisSiteHasMore` demand that the transfer succeeds and the file stays.
