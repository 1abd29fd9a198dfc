// Package yamlfile reads the YAML that people write: site files, scenarios and menus.
// Its errors name the line and the cause.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"go.yaml.in/yaml/v4"
)

// MaxBytes is the size of the largest file. Parsing takes up to a hundred times as much memory.
const MaxBytes = 4 << 20

// maxFlowMarks bounds the library's memory, which is about a kilobyte for each mark inside one pair of brackets.
const maxFlowMarks = 500_000

// ErrEmpty means that a text has nothing but comments and space.
var ErrEmpty = errors.New("the file is empty")

var errTooLong = fmt.Errorf("the file is longer than the limit of %d MiB", MaxBytes>>20)

// ReadFile is os.ReadFile that reads no further than the limit.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, MaxBytes+1))
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("%s: %w", path, errTooLong)
	}
	return text, err
}

// Document parses a text's only document, whose Content[0] is its root. It refuses
// one of which YAML would drop a part, or whose aliases make it longer than the limit.
func Document(text []byte) (*yaml.Node, error) {
	marks := 0
	for _, mark := range []byte("[]{},") {
		marks += bytes.Count(text, []byte{mark})
	}
	if marks > maxFlowMarks {
		return nil, fmt.Errorf("the file has more than %d brackets and commas", maxFlowMarks)
	}
	document, err := StoredDocument(text)
	if err != nil {
		return nil, err
	}
	if dropped := Dropped(document); len(dropped) > 0 {
		return nil, errors.New(dropped[0] + "; put the value in quotes")
	}
	if line := swallowedItem(document, strings.Split(string(text), "\n")); line > 0 {
		return nil, fmt.Errorf("line %d: it is indented further than the item above, so YAML joins the two; "+
			"put the dashes in line or, if a minus is meant, end the line above with it", line)
	}
	if (sizes{}).of(document) > MaxBytes {
		return nil, fmt.Errorf("%w, with its aliases written out", errTooLong)
	}
	return document, nil
}

// StoredDocument is Document for a text that an earlier program accepted, and that must keep the meaning which it had then.
func StoredDocument(text []byte) (*yaml.Node, error) {
	if len(text) > MaxBytes {
		return nil, errTooLong
	}
	var found *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		document := new(yaml.Node)
		switch err := decoder.Decode(document); {
		case errors.Is(err, io.EOF) && found == nil:
			return nil, ErrEmpty
		case errors.Is(err, io.EOF):
			return found, nil
		case err != nil:
			return nil, fmt.Errorf("%w%s", syntaxError(err), PasteHint(text))
		case len(document.Content) == 0 || isNull(document.Content[0]):
		case found != nil:
			return nil, fmt.Errorf("line %d: a second document begins; a file holds only one", document.Line)
		default:
			found = document
		}
	}
}

// PasteHint points out what an editor or a web page has left in a text, which
// YAML's own messages do not make plain. It is to be appended to an error.
func PasteHint(text []byte) string {
	for i, line := range bytes.Split(text, []byte("\n")) {
		line, _, _ = bytes.Cut(line, []byte("#"))
		content := bytes.TrimLeft(line, " \t")
		switch {
		case bytes.HasPrefix(line, []byte("```")):
			return fmt.Sprintf("; remove the Markdown fence on line %d", i+1)
		case bytes.ContainsRune(line, '\u00a0'):
			return fmt.Sprintf("; line %d has a no-break space, which YAML does not take for a space", i+1)
		case len(bytes.TrimSpace(content)) > 0 && bytes.ContainsRune(line[:len(line)-len(content)], '\t'):
			return fmt.Sprintf("; line %d is indented with a tab, and YAML needs spaces", i+1)
		}
	}
	return ""
}

// syntaxError makes the library's error begin with its line, if it has one.
func syntaxError(err error) error {
	var load *yaml.LoadError
	if !errors.As(err, &load) || load.Mark.Line == 0 {
		return err
	}
	if load.ContextMsg != "" && load.ContextMark.Line != load.Mark.Line {
		return fmt.Errorf("line %d: %s, %s on line %d", load.Mark.Line, load.Message, load.ContextMsg, load.ContextMark.Line)
	}
	return fmt.Errorf("line %d: %s", load.Mark.Line, load.Message)
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }
