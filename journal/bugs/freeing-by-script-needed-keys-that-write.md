# `blocks/free` needed keys that write, with no step in the changelog

**Found by** the tester of the buckets and disks. Control's keys could only read a bucket on SeaweedFS, which was enough for `52283076`. `blocks/free` was now refused, safely and with a clear error.

**Cause.** Control must [write a file again](../evidence-that-a-file-will-last.md) before it becomes an only copy on such a server, and the change did not say so.

**Fix.** The changelog has the step, and the API's manual names the keys. The refusal stays, since reading alone gives no evidence that a file will last. Only documents changed, so there is no new test.
