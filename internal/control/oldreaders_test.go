package control

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

func TestAProgramThatIsTooOldForAMenuIsToldSo(t *testing.T) {
	const plain = "name: m\nstreams: {s: {priority: protected%s}}\nlines: [{name: a, stream: s, sample: %d}]\n"
	c := newCluster(t)
	c.startRun()
	l := c.servers[len(c.servers)-1].leader.Load()
	for text, tooNew := range map[string]bool{
		fmt.Sprintf(plain, "", 10):                    false,
		fmt.Sprintf(plain, ", keep: {boards: 0}", 20): true,
		fmt.Sprintf(plain, "", 30) + "histograms: {eta: {of: clusters, x: eta, bins: [24, -2.4, 2.4]}}": true,
	} {
		ref := userapi.MenuRef{Version: must(c.operator.PutMenu(t.Context(), "m", []byte(text))).Version}
		for _, newest := range []siteversion.Version{0, siteversion.Second, siteversion.Third} {
			_, err := l.menuForReader(caller{ctx: t.Context(), speaks: siteversion.Range{Newest: newest}}, ref)
			if want := tooNew && newest == siteversion.Second; want != (err != nil) || want && !strings.Contains(err.Error(), parcel.ErrNewer.Error()) {
				t.Errorf("a program of site version %d gets %v for\n%s", newest, err, text)
			}
		}
	}
}

func TestAnEarlierReaderIsNotToldThatARunHasEndedWhileItAwaitsFeeders(t *testing.T) {
	old, present := siteversion.Range{Newest: siteversion.Third}, siteversion.Spoken()
	for name, c := range map[string]struct {
		caller caller
		site   siteversion.Version
		exact  bool
	}{
		"an old reader":                     {caller{speaks: old}, siteversion.Third, true},
		"an old operator, who stops runs":   {caller{speaks: old, canOperate: true}, siteversion.Third, false},
		"an old operator, who may not":      {caller{speaks: old, canOperate: true}, siteversion.Fourth, true},
		"a user's run control":              {caller{canOperate: true}, siteversion.Fourth, false},
		"this program, which can undo that": {caller{speaks: present}, siteversion.Fourth, false},
	} {
		l := &leader{}
		if l.version.Store(&versionState{version: c.site}); l.takesEndedAsFinal(c.caller) != c.exact {
			t.Errorf("%s gets the exact list: %v", name, !c.exact)
		}
	}
}
