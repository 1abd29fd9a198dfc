// Package openbug marks the deterministic tests of bugs that are still open, and of documented limits.
package openbug

import "testing"

// Expect ends a test that is expected to fail. It skips the test while the bug shows, and fails it once the bug is
// gone, so that the mark and the entry in the README's known issues come off with the fix.
func Expect(t testing.TB, shows bool, bug string) {
	t.Helper()
	if !shows {
		t.Fatalf("this no longer shows, so assert the right outcome and take it out of the README's known issues: %s", bug)
	}
	t.Skipf("expected failure: %s", bug)
}

// Limit ends a test that shows one of the limits in docs/promises.md. It fails once the limit is gone, so that the page
// stays true.
func Limit(t testing.TB, shows bool, limit string) {
	t.Helper()
	if !shows {
		t.Fatalf("this no longer shows, so assert the right outcome and take it out of docs/promises.md: %s", limit)
	}
}
