# A data race inside etcd failed a test

`TestRaftSendsOnlyASoundDatabase/damaged` failed under the race detector in CI, at `218e7d63`. Both accesses were in etcd 3.7.4, and the code is the same in 3.7.5.

**Cause.** A leader that finds its database damaged stops, possibly while it sends that database. etcd's sender then returns without waiting for the HTTP transport, and closes the body. `Close` reads the count of bytes to which `Read` is still adding.

**Harm.** None. Raft has been told the outcome before the body is closed, and the count changes only the error of `Close`.

**What we did.** This is an excuse in the test, and no fix. Until etcd mends it, the only fix is a fork, and a `replace` line in `go.mod` would break `go install`. So CI tells the race detector to pass over races in which that one function makes an access itself, and only in the tests of package `quorum`. A small program showed that this race is then passed over, while one in the reader beneath it, and one in other code, are still reported. A plain `go test -race` can still report it. A second reader checked that the excuse hides nothing in Kestrel.
