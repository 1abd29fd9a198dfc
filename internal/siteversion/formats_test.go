package siteversion

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "record the formats of the newest site version, unless users already have that version")

func shapeFile(v Version) string { return fmt.Sprintf("testdata/version-%d.txt", v) }

// recordedShape reads the formats of a version. The order of the lines does not matter, so that git can merge the file.
func recordedShape(t *testing.T, v Version) shape {
	text, err := os.ReadFile(shapeFile(v))
	if err != nil && !os.IsNotExist(err) {
		t.Fatal(err)
	}
	recorded := shape{}
	for line := range strings.Lines(string(text)) {
		name, what, _ := strings.Cut(strings.TrimSpace(line), " ")
		recorded[name] = what
	}
	return recorded
}

func (s shape) record(t *testing.T, v Version) {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(s)) {
		text = fmt.Appendln(text, name, s[name])
	}
	if err := os.WriteFile(shapeFile(v), text, 0o644); err != nil {
		t.Fatal(err)
	}
}

// difference is one line in which two shapes differ. was is empty for a new line, and is for one that has gone.
type difference struct{ name, was, is string }

func (d difference) String() string {
	switch {
	case d.was == "":
		return fmt.Sprintf("%s is new (%s)", d.name, d.is)
	case d.is == "":
		return fmt.Sprintf("%s has gone", d.name)
	}
	return fmt.Sprintf("%s was %q and is now %q", d.name, d.was, d.is)
}

func differences(was, is shape) (found []difference) {
	both := maps.Clone(was)
	maps.Copy(both, is)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		if was[name] != is[name] {
			found = append(found, difference{name, was[name], is[name]})
		}
	}
	return found
}

// checkStep lists what is wrong with a site version, given its formats and those of the version before it.
func checkStep(step Step, before, after shape) (faults []string) {
	for _, d := range differences(before, after) {
		pkg, _, _ := strings.Cut(d.name, ".")
		if strings.HasPrefix(pkg, "control/ledger/") { // the ledger's packages have one stored form between them
			pkg = "control/ledger"
		}
		if step.Changes[pkg] == "" {
			faults = append(faults, fmt.Sprintf("%v, so site version %d needs an entry for %q under Changes, in versions.go", d, step.Version, pkg))
		}
		owner := d.name[:strings.LastIndex(d.name, ".")+1]
		keyed := strings.HasSuffix(d.name, "(json)") || strings.HasSuffix(d.name, "(yaml)")
		switch {
		case !keyed:
		case d.was != "" && (d.is == "" || strings.HasSuffix(d.is, optional) == strings.HasSuffix(d.was, optional)):
			faults = append(faults, fmt.Sprintf("%v, but this program must still read and write that field as the previous one does", d))
		case d.was == "" && before.hasFieldsOf(owner) && !strings.HasSuffix(d.is, optional):
			faults = append(faults, fmt.Sprintf("%v, and must be a field with omitempty or omitzero. Otherwise it is written before the upgrade is finished", d))
		}
	}
	return faults
}

func (s shape) hasFieldsOf(owner string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(name string) bool { return strings.HasPrefix(name, owner) })
}

func TestTheFormatsAreThoseOfTheNewestSiteVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads all the source")
	}
	newest, now := Steps[len(Steps)-1], surveySource(t)
	if *update && newest.Commit == "" {
		now.record(t, newest.Version)
	}
	found := differences(recordedShape(t, newest.Version), now)
	for _, d := range found {
		t.Error(d)
	}
	switch {
	case len(found) == 0:
	case newest.Commit == "":
		t.Errorf("Stored types or messages have changed. To make that part of site version %d, run: go test ./internal/siteversion -update", newest.Version)
	default:
		t.Errorf("Users already have site version %d, so its formats cannot change. Add the next version to versions.go, as docs/changing-formats.md says.", newest.Version)
	}
}

func TestEveryChangeOfAFormatHasAnEntry(t *testing.T) {
	for i, step := range Steps {
		if step.Version != First+Version(i) || step.Summary == "" || len(recordedShape(t, step.Version)) == 0 {
			t.Fatalf("site version %d must have the next number, a summary, and the file %s", step.Version, shapeFile(step.Version))
		}
		if i == 0 {
			continue
		}
		if Steps[i-1].Commit == "" {
			t.Errorf("site version %d has no Commit. Set it if users have that version, and otherwise make your changes part of it", step.Version-1)
		}
		for _, fault := range checkStep(step, recordedShape(t, step.Version-1), recordedShape(t, step.Version)) {
			t.Error(fault)
		}
	}
}

func TestChangesThatWouldBreakAnUpgradeAreFound(t *testing.T) {
	before := recordedShape(t, First)
	listed := Step{Version: 2, Changes: map[string]string{"control/ledger": "Blocks count their summaries."}}
	for _, c := range []struct{ name, is, fault string }{
		{"control/ledger/timeline.BlockRecord.summaries(json)", "uint64" + optional, ""},
		{"control/ledger.newRecord.name(json)", "string", ""},
		{"control/ledger/timeline.BlockRecord.summaries(json)", "uint64", "omitempty"},
		{"control/ledger/persist.Head.term(json)", "", "must still read"},
		{"control/ledger/persist.Head.term(json)", "string", "must still read"},
		{"format/parcel.version", "const 99", `an entry for "format/parcel"`},
		{"proto/wire.Assign.Novelty(binary)", "bool", `an entry for "proto/wire"`},
	} {
		after := maps.Clone(before)
		after[c.name] = c.is
		if faults := strings.Join(checkStep(listed, before, after), "\n"); (faults == "") != (c.fault == "") || !strings.Contains(faults, c.fault) {
			t.Errorf("making %s %q gives %q, want %q", c.name, c.is, faults, c.fault)
		}
	}
}
