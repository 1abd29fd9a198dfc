package export

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/offline/trial"
	"valmont.example/kestrel/internal/selection/menu"
)

// answersInPiece bounds the rows that are encoded at one time.
const answersInPiece = 1 << 14

// FormatOf returns the format of a table that a file's name asks for.
func FormatOf(path string) (Format, error) {
	for _, format := range []Format{ROOT, Parquet} {
		if filepath.Ext(path) == "."+string(format) {
			return format, nil
		}
	}
	return "", fmt.Errorf("the name %s must end in .root or .parquet", path)
}

// Answers writes a table with a row for each event on which a menu was tried. The file appears only when it is whole.
func Answers(path string, m *menu.Menu, answers []trial.Answer) error {
	format, err := FormatOf(path)
	if err != nil {
		return err
	}
	columns := answerColumns(m, answers)
	t, err := newTable(filepath.Dir(path), format, columns)
	if err != nil {
		return err
	}
	for first := 0; first < len(answers); first += answersInPiece {
		rows := make([]*row, min(answersInPiece, len(answers)-first))
		for i := range rows {
			rows[i] = &row{id: uint64(first + i)}
		}
		for _, p := range piecesOf(columns, rows) {
			if err := t.write(p); err != nil {
				return errors.Join(err, t.discard())
			}
		}
	}
	closeWriter := t.close
	t.close = nil
	err = errors.Join(closeWriter([]note{{"kestrel_menu", string(m.TextWithPayloads())}}), t.file.Sync())
	if err == nil {
		err = os.Rename(t.file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, t.discard())
	}
	return t.file.Close()
}

// answerColumns takes a row's ID for its place among the answers.
func answerColumns(m *menu.Menu, answers []trial.Answer) []column {
	columns := []column{
		scalar("fill", func(r *row) uint32 { return uint32(answers[r.id].Fill) }),
		scalar("event", func(r *row) uint64 { return answers[r.id].ID }),
		scalar("weight", func(r *row) float64 { return answers[r.id].Weight }),
		scalar("failed", func(r *row) bool { return answers[r.id].Failed }),
	}
	for i, l := range m.Lines {
		columns = append(columns,
			scalar("stage1_"+l.Name, func(r *row) bool { return slices.Contains(answers[r.id].Passed, i) }),
			scalar("line_"+l.Name, func(r *row) bool { return slices.Contains(answers[r.id].Fired, i) }))
	}
	recorded := map[string]bool{}
	for _, a := range answers {
		for _, line := range a.Classes {
			recorded[line] = true
		}
	}
	for _, line := range slices.Sorted(maps.Keys(recorded)) {
		columns = append(columns, scalar("recorded_"+line, func(r *row) bool { return slices.Contains(answers[r.id].Classes, line) }))
	}
	s := schema{byName: map[string]int{}, seen: map[[2]string]string{}}
	s.add("", columns)
	return s.columns
}
