package launch

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestUpDropsThePolicyThatAnEarlierVersionsFillHasLeft(t *testing.T) {
	for _, fillCameLast := range []bool{false, true} {
		dir, sc := t.TempDir(), scenario.Default()
		sc.Transfer = &scenario.Transfer{To: []scenario.Destination{{URL: "file:///scratch"}}}
		s, err := Place{Dir: dir}.LayOut(sc)
		text, _ := sc.Marshal()
		earlier, later := filepath.Join(dir, "run-1.yaml"), filepath.Join(dir, site.FileName)
		if err = errors.Join(err, s.Save(later), os.WriteFile(earlier, text, 0o600)); fillCameLast {
			earlier = later
		}
		if err := errors.Join(err, os.Chtimes(earlier, time.Time{}, time.Now().Add(-time.Hour))); err != nil {
			t.Fatal(err)
		}
		if s, err = (UpConfig{Place: Place{Dir: dir}}).LayOut(); err != nil || (len(s.Transfer.To) == 0) != fillCameLast {
			t.Errorf("the fill came last: %v; the policy is wrong: %v", fillCameLast, err)
		}
	}
}
