package scenario

import (
	"fmt"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// written is a scenario as a file has it. There, one step may hit a list of boards.
type written struct {
	Scenario
	Steps []writtenStep `yaml:"steps"`
}

type writtenStep struct {
	Step
	Board *yaml.Node `yaml:"board"`
}

// resolve checks the scenario, and replaces its lists of boards by numbers. A step becomes one step for each of its
// boards. So the result means the same without the site whose parts it may have named.
func (w written) resolve(lines yamlfile.Lines, ofSite parts.Names) (Scenario, error) {
	s, c := w.Scenario, &yamlfile.Checker{Lines: lines}
	s.Detector.Parts.Check(c, "detector.parts", s.Detector.Boards)
	names := ofSite.Over(s.Detector.Parts.Names())
	s.AutoMask = s.AutoMask.Resolved(c, names)
	var expanded []Step
	for i, step := range w.Steps {
		if step.Board == nil {
			expanded = append(expanded, step.Step)
		} else if c.Err == nil {
			var boards parcel.Set
			boards, c.Err = boardsOf(step.Board, lines, fmt.Sprintf("steps[%d].board", i), names)
			for board := range boards.All() {
				step.Step.Board = &board
				expanded = append(expanded, step.Step)
			}
			c.Require(len(expanded) <= maxSteps, "steps", "there may be at most %d, where a step counts once for each of its boards", maxSteps)
		}
		s.Steps = append(s.Steps, step.Step) // with its highest board, so that errors count the steps as the file does
	}
	if c.Err != nil {
		return s, c.Err
	}
	err := s.check(lines)
	s.Steps = expanded
	return s, err
}

func boardsOf(n *yaml.Node, lines yamlfile.Lines, key string, names parts.Names) (parcel.Set, error) {
	var list parts.List
	if err := lines.Decode(n, key, &list); err != nil {
		return "", err
	}
	if number := 0; lines.Decode(n, key, &number) == nil { // which has more spellings than a list's numbers
		list = parts.List{fmt.Sprint(number)}
	}
	boards, err := names.Parse(list...)
	if err != nil {
		return "", lines.Errorf(key, "%v", err)
	}
	return boards, nil
}
