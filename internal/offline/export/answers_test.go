package export

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"go-hep.org/x/hep/groot"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/internal/offline/trial"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestEveryTriedEventGetsARow(t *testing.T) {
	type answer struct {
		Event    uint64  `parquet:"event" groot:"event"`
		Weight   float64 `parquet:"weight" groot:"weight"`
		Passed   bool    `parquet:"stage1_soft" groot:"stage1_soft"`
		Fired    bool    `parquet:"line_soft" groot:"line_soft"`
		Recorded bool    `parquet:"recorded_blind" groot:"recorded_blind"`
	}
	var answers []trial.Answer
	var want []answer
	for i := range answersInPiece + 5 {
		a := trial.Answer{Fill: 1, ID: uint64(7 * i), Weight: float64(i), Passed: []int{i % 2}, Fired: []int{i % 4}, Classes: []string{"blind"}[:min(i%3, 1)]}
		answers, want = append(answers, a), append(want, answer{a.ID, a.Weight, i%2 == 1, i%4 == 1, i%3 > 0})
	}
	dir, m := t.TempDir(), menutest.Parse(t, menutest.Text)
	for _, name := range []string{"a.root", "a.parquet"} {
		if err := Answers(filepath.Join(dir, name), m, answers); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := parquet.ReadFile[answer](filepath.Join(dir, "a.parquet")); err != nil || !slices.Equal(got, want) {
		t.Errorf("Parquet has %d rows of %d, or other values: %v", len(got), len(want), err)
	}
	file, err := groot.Open(filepath.Join(dir, "a.root"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	tree, err := file.Get(treeName)
	if err != nil {
		t.Fatal(err)
	}
	var got []answer
	var next answer
	reader, err := rtree.NewReader(tree.(rtree.Tree), rtree.ReadVarsFromStruct(&next))
	if err == nil {
		err = reader.Read(func(rtree.RCtx) error { got = append(got, next); return nil })
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("ROOT has %d rows of %d, or other values: %v", len(got), len(want), err)
	}
	if left, _ := os.ReadDir(dir); Answers(filepath.Join(dir, "a.csv"), m, answers) == nil || len(left) != 2 {
		t.Errorf("an unknown format is accepted, or the folder has %v", left)
	}
}

func TestAnswersSpellALineAsExportsDo(t *testing.T) {
	m := menutest.Parse(t, strings.ReplaceAll(menutest.Text, "soft", "so-f.t"))
	var names []string
	for _, c := range answerColumns(m, []trial.Answer{{Classes: []string{"di-mu", "di_mu"}}}) {
		names = append(names, c.name)
	}
	for _, want := range []string{"stage1_so_f_t", "line_so_f_t", "recorded_di_mu", "recorded_di_mu_2"} {
		if !slices.Contains(names, want) {
			t.Errorf("%s is not among %v", want, names)
		}
	}
}
