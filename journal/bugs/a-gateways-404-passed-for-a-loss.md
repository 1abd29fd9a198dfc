# A gateway's 404 passed for lost files

A gateway answered `404 page not found` for 8 s. The site stopped freeing until it was trusted, and an audit reported violations.

**Found by** the tester of the kernel's and other systems' behaviour.

**Cause.** The S3 library makes up the code `NoSuchKey` for any 404.

**Fix.** A file is gone only if the answer's body says so. A `HEAD` has no body, so its 404 is confirmed with a `GET`. A bare 404 no longer passes for a bucket without lifecycle rules either.

**Test.** `TestAGatewaysOwn404IsNoLoss`. The tests' S3 server sent a bare 404 for a missing key, and now sends the body that real ones do.

**Cost.** Looking for a file that is not there takes two requests.
