package particles

import (
	"bytes"
	"compress/gzip"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var (
	formats = []string{"csv", "hepmc2", "hepmc3", "lhe"}
	pair    = []Particle{{PDG: -13, Px: 45.5, Py: 0.25, Pz: 10}, {PDG: 13, Px: -45.5, Py: -0.25, Pz: -10}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func fixture(format string) string { return string(must(os.ReadFile("testdata/pair." + format))) }

func readAll(text string) (all []Particle, err error) {
	err = Read(strings.NewReader(text), func(c Collision) error {
		all = append(all, c.Particles...)
		return nil
	})
	return all, err
}

func wantPair(t *testing.T, name, text string) {
	t.Helper()
	got, err := readAll(text)
	same := slices.EqualFunc(got, pair, func(a, b Particle) bool {
		return a.PDG == b.PDG && math.Abs(a.Px-b.Px)+math.Abs(a.Py-b.Py)+math.Abs(a.Pz-b.Pz) < 0.001
	})
	if err != nil || !same {
		t.Errorf("%s: got %v, %v", name, got, err)
	}
}

func TestEveryFormatReadsTheSameHoweverSaved(t *testing.T) {
	for _, format := range formats {
		text := fixture(format)
		var zipped bytes.Buffer
		w := gzip.NewWriter(&zipped)
		must(w.Write([]byte(text)))
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		wantPair(t, format, text)
		wantPair(t, format+" with gzip", zipped.String())
		wantPair(t, format+" from Windows", "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"))
		wantPair(t, format+" in UTF-16", must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)))
	}
}

func TestCSVFromSpreadsheets(t *testing.T) {
	text := fixture("csv")
	for name, variant := range map[string]string{
		"decimal commas": strings.NewReplacer(",", ";", ".", ",").Replace(text),
		"tabs":           strings.ReplaceAll(text, ",", "\t"),
		"title and gaps": "Muon pairs, 2011\n\n" + text + ",,,,\n\n",
		"upper case":     strings.ToUpper(text),
		"quotes":         `"` + strings.NewReplacer(",", `","`, "\n", "\"\n\"").Replace(text) + `"`,
		"angles":         "pt1,eta1,phi1,PID1,pt2,eta2,phi2,PID2\n45.50069,0.218045,0.00549445,-13,45.50069,-0.218045,-3.1360982,13",
	} {
		wantPair(t, name, variant)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, c := range []struct{ format, old, new, want string }{
		{"csv", "0.25,10", "0.25,ten", `line 2: pz1 is "ten"`},
		{"csv", "0.25,10", "0.25,", "line 2: there is no value for pz1"},
		{"csv", "0.25,10", `0.25,"1,000"`, "one decimal mark"},
		{"csv", "45.5", "45,5", "line 2: the row has 14 fields"},
		{"csv", "10,1", "10,2", "Q1 is 2"},
		{"csv", "py2", "y2", "line 1: the header needs px2, py2 and pz2"},
		{"csv", "py2", "px2", "px2 twice"},
		{"csv", "px1", "x1", "not HepMC or LHE"},
		{"csv", "\n1,1", "\n#", "no collisions"},
		{"hepmc3", "250 10000", "250", "line 6: a particle is"},
		{"hepmc3", "45500", "NaN", "impossible momentum"},
		{"hepmc3", "MEV", "TEV", "line 4: the unit"},
		{"hepmc3", "HepMC::Asciiv3-END_EVENT_LISTING", "", "cut short"},
		{"hepmc2", "HepMC::IO_GenEvent-END_EVENT_LISTING", "", "cut short"},
		{"hepmc2", "111 0 1", "111 0 99999999999", "line 4: field 9"},
		{"hepmc2", "111 0 1", "111 0 2", "collision 1"},
		{"lhe", "3 1 1.0", "2000000000 1 1.0", "line 8"},
		{"lhe", "0.25", "x", "collision 1"},
		{"lhe", "</event>\n</LesHouchesEvents>", "", "no </LesHouchesEvents>"},
	} {
		_, err := readAll(strings.Replace(fixture(c.format), c.old, c.new, 1))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %q: got %v, want %q", c.format, c.new, err, c.want)
		}
	}
}

func TestChargeSign(t *testing.T) {
	for code, want := range map[int]int{
		13: -1, -13: 1, 11: -1, 22: 0, 211: 1, -321: -1, 130: 0, 2212: 1, 2112: 0, 21: 0,
		1000039: 0, 1000012: 0, 9900012: 0, 52: 0, -53: 0, 54: 0, 1000024: 1, -1000024: -1, 1000015: -1, -2000013: 1, 9900041: 1,
		1000612: 1, 1000993: 0, -1009213: -1, 1000010020: 1, -1000020040: -1, 1000000010: 0, 0: 0, 101: 0,
	} {
		if got := (Particle{PDG: code}).ChargeSign(); got != want {
			t.Errorf("particle %d has charge %d, want %d", code, got, want)
		}
	}
}

func TestEveryCodeHasACharge(t *testing.T) {
	for _, prefix := range []int{0, 10_000, 1_000_000, 1_090_000, 2_000_000, 4_000_000, 4_110_000, 4_900_000, 9_900_000, 10_000_000, 1_000_020_000} {
		for code := prefix; code < prefix+10_000; code++ {
			if a, b := (Particle{PDG: code}).ChargeSign(), (Particle{PDG: -code}).ChargeSign(); a != -b {
				t.Fatalf("%d has charge %d, and its antiparticle %d", code, a, b)
			}
		}
	}
}

func TestWhatLeavesUnseen(t *testing.T) {
	for want, codes := range map[bool][]int{
		true:  {12, -14, 16, 39, 52, -53, 54, 1000022, 1000039, -1000012, 9900012, 5000039},
		false: {11, 13, 21, 22, 23, 111, 130, 2112, 1000021, 1000015, 1000024, 1000993, 1000010020},
	} {
		for _, code := range codes {
			if (Particle{PDG: code}).Invisible() != want {
				t.Errorf("particle %d: invisible should be %v", code, want)
			}
		}
	}
}

func TestFormsThatGeneratorsWrite(t *testing.T) {
	for name, c := range map[string]struct{ format, old, new string }{
		"cards in the header":  {"lhe", "<init>", "<header>\n 0 < ptj & mjj > 5 <event> \xe9 <MGRunCard>\n</header>\n<init>"},
		"an event in comments": {"lhe", "<event>", "<!-- <event>\n1 --> <event npLO=\" -1 \">"},
		"text after particles": {"lhe", "</event>", "#aMCatNLO 1 & 2\n<rwgt><wgt id=1> 2 </rwgt>\n</event>"},
		"Fortran's exponents":  {"lhe", " 45.5", " 0.455D+02"},
		"HepMC 2.01":           {"hepmc2", "U GEV MM", "H 0 0 0\nF 1 2 0.1 0.2 91 0.5 0.6"},
	} {
		wantPair(t, name, strings.Replace(fixture(c.format), c.old, c.new, 1))
	}
}

func TestWeightsAreRead(t *testing.T) {
	for format, text := range map[string]string{
		"lhe":    strings.Replace(fixture("lhe"), "3 1 1.0", "3 1 -2.5", 1),
		"hepmc2": strings.Replace(fixture("hepmc2"), "0 1 1.0\n", "0 1 -2.5\n", 1),
		"hepmc3": strings.Replace(fixture("hepmc3"), "U MEV", "W -2.5 3\nU MEV", 1),
		"csv":    "px1,py1,pz1,Q1,Weight\n1,2,3,1,-2.5\n",
	} {
		var got float64
		if err := Read(strings.NewReader(text), func(c Collision) error { got = c.Weight; return nil }); err != nil || got != -2.5 {
			t.Errorf("%s: %v, %v", format, got, err)
		}
	}
	if _, err := readAll(strings.Replace(fixture("hepmc3"), "U MEV", "W 2,5\nU MEV", 1)); err == nil {
		t.Error("a weight that is no number was taken")
	}
}

// expectCounts takes each file's numbers of collisions and of particles, which were counted with awk.
func expectCounts(t *testing.T, folder string, counts map[string][2]int) {
	t.Helper()
	for name, want := range counts {
		var got [2]int
		err := ReadFile(filepath.Join(folder, name), func(c Collision) error {
			got[0], got[1] = got[0]+1, got[1]+len(c.Particles)
			return nil
		})
		if err != nil || got != want {
			t.Errorf("%s: %d collisions and particles, want %d: %v", name, got, want, err)
		}
	}
}

func TestGeneratorFilesThatComeWithGoHEP(t *testing.T) {
	module := must(exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "go-hep.org/x/hep").Output())
	expectCounts(t, strings.TrimSpace(string(module)), map[string][2]int{"hepmc/testdata/test.hepmc": {6, 592}, "lhef/testdata/ttbar.lhe": {2, 12}})
}

// The files are from the CERN Open Data Portal's records 700 and 5200, and from the tests of pyhepmc and pylhe.
func TestPublishedFiles(t *testing.T) {
	folder := os.Getenv("KESTREL_PUBLISHED_FILES")
	if folder == "" {
		t.Skip("set KESTREL_PUBLISHED_FILES to a folder that has the files")
	}
	expectCounts(t, folder, map[string][2]int{
		"MuRun2010B_0.csv":                   {10000, 20000},
		"4mu_2012.csv":                       {95, 380},
		"eposlhc_large.dat":                  {1, 1319},
		"pylhe-testfile-powheg-box-v2-Z.lhe": {100, 300},
	})
}

func FuzzRead(f *testing.F) {
	for _, format := range formats {
		f.Add(fixture(format))
	}
	f.Fuzz(func(t *testing.T, text string) {
		all, _ := readAll(text)
		for _, p := range all {
			if sum := p.Px + p.Py + p.Pz; math.IsNaN(sum) || math.IsInf(sum, 0) || p.ChargeSign() > 1 {
				t.Errorf("read %v", p)
			}
		}
	})
}

func TestHepMC2UnitsAndWeightNames(t *testing.T) {
	text := fixture("hepmc2")
	wantPair(t, "no units", strings.Replace(text, "U GEV MM\n", "", 1))
	wantPair(t, "MeV", strings.NewReplacer("GEV", "MEV", "45.5", "45500", "0.25", "250", "10 46.6", "10000 46600").Replace(text))
	wantPair(t, "a name with a space", strings.Replace(text, "U GEV", "N 1 \"muR=1 muF=2\"\nU GEV", 1))
}

func weightsOf(text string) (weights []float64, err error) {
	err = Read(strings.NewReader(text), func(c Collision) error {
		weights = append(weights, c.Weight)
		return c.WeightErr
	})
	return weights, err
}

func TestTheNominalWeightIsFoundByName(t *testing.T) {
	hepMC2 := func(names string) string {
		return strings.Replace(fixture("hepmc2"), "0 1 1.0\n", "0 2 19 2.5\nN 2 "+names+"\n", 1)
	}
	hepMC3 := func(names string) string {
		return strings.Replace(fixture("hepmc3"), "E 1 1 3\n", "W "+names+"\nE 1 1 3\nW 19 2.5\n", 1)
	}
	for text, want := range map[string][]float64{
		hepMC2(`"20.0_coupling" "Weight_MERGING=0.000"`):    {2.5},
		hepMC2(`"MUR=2 MUF=1" "Weight"`):                    {2.5},
		hepMC2(`"Default" "muR=2"`):                         {19},
		hepMC3(`muR=2 muF=1\|nominal`):                      {2.5},
		hepMC3(`first\|second`):                             {19},
		hepMC3(`muR=2\|Default`) + hepMC3(`Default\|muR=2`): {2.5, 19},
	} {
		if got, err := weightsOf(text); err != nil || !slices.Equal(got, want) {
			t.Errorf("got %v, %v, want %v from\n%s", got, err, want, text)
		}
	}
	if _, err := weightsOf(hepMC2(`"a" "b"`)); err == nil || !strings.Contains(err.Error(), "nominal") {
		t.Errorf("two weights in alphabetical order, neither of them nominal, gave %v", err)
	}
}

func TestACSVHeaderMayBeAComment(t *testing.T) {
	for text, want := range map[string][]float64{
		"# weight,px1,py1,pz1,Q1\n9,1,2,3,1\n":                                     {9},
		"# px1,py1,pz1,Q1,weight\n1,2,3,1,9\n":                                     {9},
		"%\"weight\";px1;py1;pz1;Q1\n9;1;2;3;1\n":                                  {9},
		"# px, py and pz are in GeV\nweight;px1;py1;pz1;Q1\n9;1;2;3;1\n":           {9},
		"# weight,px1,py1,pz1,Q1\n9,1,2,3,1\n# px1,weight,py1,pz1,Q1\n1,7,2,3,1\n": {9, 7},
	} {
		if got, err := weightsOf(text); err != nil || !slices.Equal(got, want) {
			t.Errorf("got %v, %v, want %v from\n%s", got, err, want, text)
		}
	}
}

func TestAnLHEFileDeclaresItsNewParticles(t *testing.T) {
	file := func(card, code string) string {
		return strings.NewReplacer("<init>", "<header><slha>\n"+card+"</slha></header>\n<init>", "\n13 1", "\n"+code+" 1").Replace(fixture("lhe"))
	}
	for _, c := range []struct {
		card, code string
		charge     int
		invisible  bool
	}{
		{"Block QNUMBERS 9000005 # ax\n 1 0 # 3 times the charge\n 2 1\n 3 1\n 4 0\n", "9000005", 0, true},
		{"BLOCK QNUMBERS 9000005\n 1 -3\n 2 2\n 3 1\n 4 1\nBlock MASS\n 1 0\n", "-9000005", 1, false},
		{"Block QNUMBERS 52\n 1 0\n 2 1\n 3 8\n 4 0\n", "52", 0, false},
		{"", "4900111", 0, true},
	} {
		got, err := readAll(file(c.card, c.code))
		if err != nil || got[1].ChargeSign() != c.charge || got[1].Invisible() != c.invisible {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
	for _, code := range []string{"9000005", "80000001", "5000521", "0", "101"} {
		if _, err := readAll(file("", code)); err == nil || !strings.Contains(err.Error(), "code "+code) {
			t.Errorf("the undeclared code %s gave %v", code, err)
		}
	}
}

func TestARowThatBeginsWithASpreadsheetsErrorIsNoNote(t *testing.T) {
	for _, cell := range []string{"#NUM!", "#DIV/0!", "#N/A", "#NAME?", "#NV", "#¡VALOR!", "#####"} {
		if _, err := readAll("pt,eta,phi,Q\n10,0,0,1\n" + cell + ",0,0,1\n"); err == nil || !strings.Contains(err.Error(), "line 3: pt is") {
			t.Errorf("%s in a column that is read gave %v", cell, err)
		}
		if got, err := readAll("run,pt,eta,phi,Q\n" + cell + ",10,0,0,1\n#7,10,0,0,1\n# Look!,here\n#####\n"); err != nil || len(got) != 1 {
			t.Errorf("%s in another column gave %d collisions and %v", cell, len(got), err)
		}
	}
}

func TestTheMomentumMayBeTheLastColumn(t *testing.T) {
	for _, text := range []string{
		"Q,eta,phi,pt\n1,0,0,10\n", "Q;eta;phi;\"pt\"\r\n1;0;0;10\r\n", "Muons, pt\nQ1\tpz1\tpy1\tpx1\n1\t0\t0\t10",
	} {
		if got, err := readAll(text); err != nil || len(got) != 1 || got[0].Px != 10 {
			t.Errorf("%q gave %v and %v", text, got, err)
		}
	}
}
