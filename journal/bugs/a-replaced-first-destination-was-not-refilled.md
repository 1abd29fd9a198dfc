# A replaced first destination was not refilled

**Found by** a comparison of the manual with the code. After `transfer trust URL` a destination is to get every run again, but the first one got no freed block, although the second had them all.

**Cause.** The site reads a freed block from the folder into which it was freed, and knew no other source.

**Fix.** A transfer that misses an only copy at one of the site's destinations tries the others. It takes a file only if that has the checksum in the ledger. The loss is still recorded first, so freeing stays stopped until an operator trusts the storage.

**Test.** `TestAReplacedFirstDestinationIsRefilledFromTheSecond`.
