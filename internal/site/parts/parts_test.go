package parts

import (
	"errors"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site/yamlfile"
)

func TestListsOfBoards(t *testing.T) {
	names := Names{"tracker": "0-9", "ecal": "12-13, 15"}.WithReadouts([]int{8, 8})
	for list, want := range map[string]string{
		"7":                 "7",
		"3-5,4 ,  9":        "3-5, 9",
		"ecal 14":           "12-15",
		"readout-1,tracker": "0-15",
		"":                  "no board is given",
		" , ":               "no board is given",
		"5-3":               "runs backwards",
		"-3":                `"-3" is not a board`,
		"3 - 5":             `"-" is not a board`,
		"1-2-3":             "is not a board",
		"2ecal":             "is not a board",
		"70000":             "no detector has numbers above 65535",
		"14-17":             "there is no board 16; the detector has boards 0 to 15",
		"ECAL":              `no part named "ECAL"; it has: ecal, tracker, readout-0 to readout-1`,
		"readout-2":         `no part named "readout-2"`,
	} {
		boards, err := names.ParseWithin(16, list)
		if err == nil && boards.Ranges() != want || err != nil && (!strings.Contains(err.Error(), want) || want[0] >= '0' && want[0] <= '9') {
			t.Errorf("%q gives %s and the error %v, want %s", list, boards.Ranges(), err, want)
		}
	}
}

func TestNamesAreAskedForOnlyIfAListHasOne(t *testing.T) {
	down := errors.New("no site")
	ask := func() (Names, error) { return nil, down }
	if boards, err := Ask(ask, "1-2"); err != nil || boards.Len() != 2 {
		t.Errorf("numbers give %v, %v", boards, err)
	}
	if _, err := Ask(ask, "1-2", "ecal"); !errors.Is(err, down) {
		t.Errorf("a name gives the error %v", err)
	}
}

func TestDefinitions(t *testing.T) {
	good := Definitions{"ecal": {"4-5"}, "hcal": {"6", "8"}, "calo": {"ecal, hcal"}}
	var c yamlfile.Checker
	if good.Check(&c, "parts", 9); c.Err != nil || good.Names()["calo"] != "4-6, 8" {
		t.Errorf("got %v, %v", good.Names(), c.Err)
	}
	for want, bad := range map[string]Definitions{
		"parts.a: the part a is defined in terms of itself": {"a": {"b"}, "b": {"1", "a"}},
		`parts.a: the detector has no part named "b"`:       {"a": {"b"}},
		"parts.a: there is no board 9":                      {"a": {"0-9"}},
		"parts.a: no board is given":                        {"a": nil},
		"parts.7: a part's name is a letter":                {"7": {"1"}},
		"parts.readout-0: that name already means":          {"readout-0": {"1"}},
		"parts.ecal: it differs from the part ECAL":         {"ecal": {"1"}, "ECAL": {"2"}},
	} {
		var c yamlfile.Checker
		if bad.Check(&c, "parts", 9); c.Err == nil || !strings.Contains(c.Err.Error(), want) {
			t.Errorf("got %v, want %s", c.Err, want)
		}
	}
}

func TestBoardsMayBeWrittenInHexadecimal(t *testing.T) {
	if boards, err := Names(nil).Parse("0x0b, 0x10-0X1F, 040"); err != nil || boards.Ranges() != "11, 16-31, 40" {
		t.Errorf("the boards are %s, and the error is %v", boards.Ranges(), err)
	}
	for _, wrong := range []string{"0x", "0x10000", "0xg"} {
		if _, err := Names(nil).Parse(wrong); err == nil {
			t.Errorf("%s is taken", wrong)
		}
	}
}

func TestAMistakeIsLaidOnThePartThatHasIt(t *testing.T) {
	for _, wrong := range []string{"1x", "9-7", "99", "nowhere"} {
		c := &yamlfile.Checker{}
		Definitions{"calibration": {"ecal", "laser"}, "ecal": {"0-3"}, "laser": {wrong}}.Check(c, "parts", 12)
		if c.Err == nil || !strings.Contains(c.Err.Error(), "parts.laser") {
			t.Errorf("with the laser on %s, the error is %v", wrong, c.Err)
		}
	}
}
