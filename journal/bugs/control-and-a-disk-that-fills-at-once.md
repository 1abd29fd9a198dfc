# Control and a disk that fills at once

**Defragmenting.** etcd defragmented at each start once 256 MiB of its file were unused. That writes a second copy, and a failure is fatal. With 300 MiB in use and 256 MiB free, a member could never start again,
although stores on the same disk can be emptied only through control. A member now defragments, at its start or as a follower, only if the copy fits.

**A refused write.** A member looks at its disk every 50 ms, and leaves the quorum before it is full. A disk that filled between two looks made etcd end the process.
`control-runs-out-of-disk-or-descriptors.md` rejected catching that error, because etcd's goroutines keep the database open.

The process now replaces itself with a fresh copy of the program, from the hook that etcd's logger calls before it exits. That frees the database, keeps the process ID, and takes the path of any restart after a crash.
The fresh copy waits until a trial write succeeds, which also covers quotas, and raises `control_disk` meanwhile. A test refuses all writes three times, and no confirmed commit is lost.

Running etcd in a child process would also work, but every commit would cross a pipe. We did not build it. Other fatal errors of etcd still end the process.

At first every member could restart its process. A member inside a test then restarted the test's own program without end, and each start mounted another small disk. A member now does so only if its owner allows it.
