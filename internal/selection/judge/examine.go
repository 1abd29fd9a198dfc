package judge

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/menu"
)

// A paper is one question and its answer. Each has a place of its own in a sparse file that is
// never used again, so an answer may have any size, and one that comes late harms nothing.
//
//	| examination | question's length | answer's length plus one | question | answer |
//
// The first three take four bytes each. The answer's length is written last, and is 0 until then.
const (
	paperBytes      = 1 << 32
	questionBytesAt = 4
	answerBytesAt   = 8
	paperHeadBytes  = 12
)

// paperFiles is how many files the papers take turns in. Linux lets one process at a time
// write to a file, and with one file for 32 children a third of their time went on its lock.
const paperFiles = 32

// paper reads and writes one paper.
type paper struct {
	file *os.File
	at   int64
}

func paperIn(files []*os.File, number int64) paper {
	return paper{files[number%paperFiles], number / paperFiles * paperBytes}
}

func (p paper) read(dst []byte, at int) error {
	_, err := p.file.ReadAt(dst, p.at+int64(at))
	return err
}

func (p paper) write(src []byte, at int) error {
	_, err := p.file.WriteAt(src, p.at+int64(at))
	return err
}

// discard frees the paper's memory. If that fails, the memory is freed with the Examiner.
func (p paper) discard() {
	_ = unix.Fallocate(int(p.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, p.at, paperBytes)
}

// paperHead is the numbers at the start of a paper.
type paperHead [paperHeadBytes]byte

func (h *paperHead) number(at int) int { return int(binary.NativeEndian.Uint32(h[at:])) }

// readAnswer reads the answer into the memory of buffer.
func (p paper) readAnswer(buffer []byte) ([]byte, error) {
	var head paperHead
	if err := p.read(head[:], 0); err != nil {
		return nil, err
	}
	length := head.number(answerBytesAt) - 1
	if length < 0 {
		return nil, errors.New("it wrote none")
	}
	buffer = slices.Grow(buffer[:0], length)[:length]
	return buffer, p.read(buffer, paperHeadBytes+head.number(questionBytesAt))
}

// Examination is a question that an offline tool asks of events, and that needs more of the
// evaluator than an outcome. It is answered in a judging child, so algorithms meet the same
// conditions as under beam: read-only events, the watchdog, and a process of their own.
type Examination uint32

// examinations has the children's side of each.
var examinations []func(dst []byte, ev *menu.Evaluator, question []byte) ([]byte, error)

// NewExamination must be called as a package is initialised, so that the children number it alike.
// appendAnswer gets an evaluator with the event loaded. An algorithm that kills or hangs a child
// on that event is among the evaluator's failures.
func NewExamination(appendAnswer func(dst []byte, ev *menu.Evaluator, question []byte) ([]byte, error)) Examination {
	examinations = append(examinations, appendAnswer)
	return Examination(len(examinations) - 1)
}

// Examiner is the children that answer examinations. It is safe for concurrent use.
type Examiner struct {
	replayer *Replayer
	papers   []*os.File
	asked    atomic.Int64
}

// NewExaminer starts that many children. Twice as many calls at once keep them busy.
func NewExaminer(workers int) (_ *Examiner, err error) {
	x := &Examiner{}
	for range paperFiles {
		fd, err := unix.MemfdCreate("kestrel-papers", unix.MFD_CLOEXEC)
		if err != nil {
			closeFiles(x.papers...)
			return nil, fmt.Errorf("make shared memory: %w", err)
		}
		x.papers = append(x.papers, os.NewFile(uintptr(fd), "papers"))
	}
	if x.replayer, err = newReplayer(PoolConfig{Workers: workers, papers: x.papers}, 1); err != nil {
		closeFiles(x.papers...)
		return nil, err
	}
	return x, nil
}

// Close ends the children. No examination may be under way.
func (x *Examiner) Close() error {
	defer closeFiles(x.papers...)
	return x.replayer.Close()
}

// Ask calls produce, which asks about events, and gives each answer to consume in the same order and goroutine.
// An event's bytes are free when ask returns, and an answer's only during consume. The children get many events at a time.
func (e Examination) Ask(ctx context.Context, x *Examiner, produce func(ask func(c Case, question []byte) error) error, consume func(answer []byte) error) error {
	var (
		waiting []paper // that are not yet answered
		buffer  []byte
		failure error
	)
	err := x.replayer.judge(ctx, func(add func(Case) error) error {
		return produce(func(c Case, question []byte) error {
			c.paper = x.asked.Add(1)
			waiting = append(waiting, paperIn(x.papers, c.paper))
			buffer = append(append(buffer[:0], make([]byte, paperHeadBytes)...), question...)
			binary.NativeEndian.PutUint32(buffer, uint32(e))
			binary.NativeEndian.PutUint32(buffer[questionBytesAt:], uint32(len(question)))
			if err := waiting[len(waiting)-1].write(buffer, 0); err != nil || failure != nil {
				return errors.Join(err, failure)
			}
			return add(c)
		})
	}, func(j Judged) {
		if failure == nil {
			if buffer, failure = waiting[0].readAnswer(buffer); failure != nil {
				failure = fmt.Errorf("no answer on event %d from its judging process: %w", j.First, failure)
			} else {
				failure = consume(buffer)
			}
		}
		waiting[0].discard()
		waiting = waiting[1:]
	})
	for _, p := range waiting {
		p.discard()
	}
	if err != nil {
		return err
	}
	return failure
}

var childPapers = sync.OnceValue(func() (files []*os.File) {
	for i := range paperFiles {
		files = append(files, os.NewFile(uintptr(papersFD+i), "papers"))
	}
	return files
})

// examine answers a paper about the loaded event. If it cannot, the parent finds no answer.
func (c *child) examine(ev *evaluator, number int64) {
	if err := c.answer(ev, paperIn(childPapers(), number)); err != nil && !c.slot.abandoned.Load() {
		slog.Error("judging child cannot answer", "error", err)
	}
}

func (c *child) answer(ev *evaluator, p paper) error {
	var head paperHead
	if err := p.read(head[:], 0); err != nil {
		return err
	}
	question := make([]byte, head.number(questionBytesAt))
	err := p.read(question, paperHeadBytes)
	if err == nil {
		c.answerMemory, err = examinations[head.number(0)](c.answerMemory[:0], ev.Evaluator, question)
	}
	if c.Enter(noAlgorithm); err == nil {
		err = p.write(c.answerMemory, paperHeadBytes+len(question))
	}
	if err == nil {
		err = p.write(binary.NativeEndian.AppendUint32(nil, uint32(len(c.answerMemory)+1)), answerBytesAt)
	}
	return err
}
