package siteversion

import (
	"os"
	"strings"
	"testing"
)

func TestAProgramRunsOnlyOnTheVersionsThatItSpeaks(t *testing.T) {
	for _, c := range []struct {
		speaks  Range
		site    Version
		refusal string
	}{
		{Range{2, 3}, 0, ""}, {Range{2, 3}, 2, ""}, {Range{2, 3}, 3, ""},
		{Range{2, 3}, 1, "first upgrade the site with a program that speaks version 1"},
		{Range{2, 3}, 4, "install the newer program"},
		{Range{}, 0, "before there were site versions"}, {Range{}, 1, "before there were site versions"},
	} {
		if err := c.speaks.Check(c.site); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("a program that speaks %v gets %v at version %d", c.speaks, err, c.site)
		}
	}
}

func TestOnlyNeighbouringProgramsMeet(t *testing.T) {
	for other, want := range map[Range]bool{{}: false, {1, 1}: false, {1, 2}: true, {2, 3}: true, {3, 4}: true, {4, 5}: false} {
		if got := (Range{2, 3}).Meets(other); got != want {
			t.Errorf("with %v: %v", other, got)
		}
	}
}

func TestTheNoteInAFolderNeverFalls(t *testing.T) {
	dir := t.TempDir()
	if n, err := ReadNote(dir); err != nil || n != (Notice{}) {
		t.Fatalf("an empty folder has the note %+v, %v", n, err)
	}
	for _, v := range []Version{1, 2, 2, 1} {
		if err := WriteNote(dir, Notice{v, "a/b c"}); err != nil {
			t.Fatal(err)
		}
	}
	n, err := ReadNote(dir)
	if files, _ := os.ReadDir(dir); err != nil || n != (Notice{2, "a/b c"}) || len(files) != 1 || files[0].Name() != "site-version-2-of-a%2Fb%20c" {
		t.Errorf("the folder has %v, which is read as %+v, %v", files, n, err)
	}
}
