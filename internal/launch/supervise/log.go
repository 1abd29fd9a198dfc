package supervise

import (
	"fmt"
	"io"
	"os"

	"gopkg.in/natefinch/lumberjack.v2"
)

// logMiB is the size at which a log is renamed, with the time in its name, and a new one begun. Only the last renamed
// log is kept, so a process's logs take at most twice that much of a disk that other nodes may share.
const logMiB = 16

// openLog opens a process's log for appending. If that fails it returns standard error, since one node's disk must not
// keep the others from starting.
func openLog(path string) (log io.Writer, closeLog func() error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		_, _ = fmt.Fprintf(os.Stderr, "%v, so that log follows here\n", err)
		return os.Stderr, func() error { return nil }
	}
	_ = file.Close() // nothing was written
	rotating := &lumberjack.Logger{Filename: path, MaxSize: logMiB, MaxBackups: 1}
	_, _ = rotating.Write(nil) // opens the file now, while its folder is known to be there
	return rotating, rotating.Close
}

// copyLog copies a process's output to its log, until the pipe ends. It drops what the disk refuses, since a node must
// never block on its log.
func copyLog(log io.Writer, pipe *os.File) {
	_, _ = io.Copy(lossy{log}, pipe)
	_ = pipe.Close()
}

type lossy struct{ io.Writer }

func (w lossy) Write(b []byte) (int, error) {
	_, _ = w.Writer.Write(b)
	return len(b), nil
}
