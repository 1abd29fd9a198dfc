package steering

import (
	"testing"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/siteversion"
)

func TestBoardsAreNotCheckedBeforeTheThirdSiteVersion(t *testing.T) {
	for version, want := range map[siteversion.Version]bool{siteversion.Second: false, siteversion.Third: true} {
		checks := BoardChecks{Txn: &persist.Txn{Head: persist.Head{SiteVersion: version}}, fills: &timeline.Fills{ChecksBoards: true}}
		if checked := checks.first() != nil; checked != want {
			t.Errorf("at site version %d, new fills are checked: %v", version, checked)
		}
	}
}
