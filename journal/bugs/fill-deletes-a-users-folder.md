# `fill --dir` deleted a user's folder named `rollback`

**Found by** the testers of the operator's tools, by reading the code.

**Cause.** A fill keeps its copies for rollbacks in a folder of that name, and deletes it at the end, whoever made it.

**Fix.** The folder's name has a random part.

**Test.** `TestFillDeletesNoFolderOfTheUsers`.

**Cost.** If the machine loses power in a fill, the next fill no longer removes the copies.
