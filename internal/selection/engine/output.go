package engine

import (
	"bytes"

	"valmont.example/kestrel/internal/util/logout"
)

const (
	keptOutputBytes = 16 << 10
	lastWordsBytes  = 300
)

// output passes on what a process prints, and keeps the end of it for messages. A process that wrote to the log itself
// would sleep whenever the log did, and that would count as a hang.
type output struct {
	log  *logout.Printout
	tail []byte
}

func newOutput() *output { return &output{log: logout.NewPrintout()} }

func (o *output) Write(text []byte) (int, error) {
	o.tail = append(o.tail, text...)
	o.tail = o.tail[max(len(o.tail)-keptOutputBytes, 0):]
	return o.log.Write(text)
}

func (o *output) close() { _ = o.log.Close() } // it never fails

// lastWords may be called once the process has exited. It leaves out the stack that a Go program prints as it dies.
func (o *output) lastWords() string {
	if o == nil {
		return ""
	}
	words, _, _ := bytes.Cut(o.tail, []byte("\n\ngoroutine "))
	return string(bytes.TrimSpace(words[max(len(words)-lastWordsBytes, 0):]))
}
