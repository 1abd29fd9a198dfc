package rig

import (
	"os"
	"testing"
)

// CI's queue (test/queue) runs each site as a job of its own. To find the sites, it first runs all the tests with
// KESTREL_TEST_LIST set. Each test then stops at [New], and the queue reads the messages below.

func listing() bool { return os.Getenv("KESTREL_TEST_LIST") != "" }

func stopIfListing(t *testing.T) {
	if listing() {
		t.Skipf("%s starts a site", t.Name())
	}
}

// NeedsCores asks CI to give the test, or each of its subtests, at least so many cores. Call it before [New].
func NeedsCores(t *testing.T, cores int) {
	if listing() {
		t.Logf("%s needs %d cores", t.Name(), cores)
	}
}

// AlsoOnDisk asks CI, which keeps sites in memory, to run the test once more on a real disk. A sync there can take
// seconds, so the test must have no tight limit on time. Call it before [New].
func AlsoOnDisk(t *testing.T) {
	if listing() {
		t.Logf("%s also runs on a disk", t.Name())
	}
}
