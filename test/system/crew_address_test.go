package system

import (
	"net/http"
	"regexp"
	"testing"
	"time"

	"valmont.example/kestrel/test/system/rig"
)

func TestTheAddressThatFillPrintsAnswersAtOnce(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("short.yaml", rig.Small+"beam: [{for: 2s}]\n")
	fill := s.Start("fill short.yaml --dir data")
	var address []string
	for deadline := time.Now().Add(2 * time.Minute); address == nil; time.Sleep(time.Millisecond) {
		if address = regexp.MustCompile(`Control room: (\S+)\n`).FindStringSubmatch(fill.String()); time.Now().After(deadline) {
			t.Fatalf("the fill prints no address:\n%s", fill)
		}
	}
	if page, err := http.Get(address[1]); err != nil {
		t.Error(err)
	} else if _ = page.Body.Close(); page.StatusCode != http.StatusOK {
		t.Error(page.Status)
	}
	s.Finish(fill, 0)
}
