package launch

import (
	"errors"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

func TestUpKeepsItsOwnTransferPolicyAndNotThatOfAPastFill(t *testing.T) {
	for _, ofFill := range []bool{false, true} {
		dir, sc := t.TempDir(), scenario.Default()
		sc.Transfer = &scenario.Transfer{To: []scenario.Destination{{URL: "file:///scratch"}}}
		s, err := Place{Dir: dir}.LayOut(sc)
		if err == nil && ofFill {
			err = s.MarkPolicyAsRehearsed()
		}
		if err := errors.Join(err, s.Save(filepath.Join(dir, site.FileName))); err != nil {
			t.Fatal(err)
		}
		if s, err = (UpConfig{Place: Place{Dir: dir}}).LayOut(); err != nil {
			t.Fatal(err)
		}
		if kept := len(s.Transfer.To)+len(s.Of(site.Mover)) > 0; kept == ofFill {
			t.Errorf("the policy is a fill's: %v; it is kept: %v", ofFill, kept)
		}
	}
}
