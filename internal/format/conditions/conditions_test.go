package conditions

import (
	"reflect"
	"strings"
	"testing"
)

var (
	someHash = strings.Repeat("9f", 32)
	someSets = Sets{{{Name: "beam_spot", Hash: someHash}}, {{Name: "alignment", FellBack: true}, {Name: "beam_spot", Hash: someHash}}}
)

// Decisions record these forms forever.
func TestTheStoredFormsNeverChange(t *testing.T) {
	const version = "5f3a9c01d27e44b0.6ac367ce77a20889.184b427978152653"
	heading := "# kestrel payloads 1\n#   stage1 beam_spot " + someHash + "\n#   stage2 alignment default fallback\n#   stage2 beam_spot " + someHash + "\n# end of payloads\n"
	if got := VersionOf("5f3a9c01d27e44b0", someSets); got != version || string(someSets.Heading()) != heading {
		t.Errorf("the version is %s, and the heading\n%s", got, someSets.Heading())
	}
	if got, err := ParseHeading(version, []byte(heading)); err != nil || !reflect.DeepEqual(got, someSets) {
		t.Errorf("the heading is read as %v: %v", got, err)
	}
	for _, altered := range []string{"", strings.Replace(heading, " fallback", "", 1), strings.Replace(heading, "9f", "00", 1)} {
		if _, err := ParseHeading(version, []byte(altered)); err == nil {
			t.Errorf("this heading passes for the version's:\n%s", altered)
		}
	}
}

func TestVersionsAreTakenApartAndPutTogether(t *testing.T) {
	for _, c := range [][2]string{
		{Base("m.a.b"), "m"}, {AsParked("m.a.b"), "m.a"}, {AsParked("m.0.b"), "m"}, {Rebase("m.a.b", "n.c"), "n.a"},
		{WithStageTwo("m", "b"), "m.0.b"}, {WithStageTwo("m.a.b", "c"), "m.a.c"}, {WithStageTwo("m", ""), "m"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %s, want %s", c[0], c[1])
		}
	}
}

func TestTextsKeepEachMenuOnce(t *testing.T) {
	const stored = "name: wide\n"
	texts, version := Texts{}, VersionOf("m", someSets)
	texts.Add(version, someSets.Before([]byte(stored)))
	withPayloads, _ := texts.Get(version)
	plain, _ := texts.Get("m")
	if string(withPayloads) != string(someSets.Heading())+stored || string(plain) != stored || strings.Contains(texts[version], stored) {
		t.Errorf("the texts are %q", texts)
	}
}

func FuzzHeading(f *testing.F) {
	f.Add(VersionOf("m", someSets), someSets.Before([]byte("name: x\n")))
	f.Fuzz(func(t *testing.T, version string, text []byte) {
		heading, _ := SplitHeading(text)
		if sets, err := ParseHeading(version, heading); err == nil && VersionOf(version, sets) != version {
			t.Errorf("%v passes for version %s", sets, version)
		}
	})
}
