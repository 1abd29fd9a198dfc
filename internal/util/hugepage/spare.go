package hugepage

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// spareNice gives a thread about 3% of a core that ordinary work wants in full.
const spareNice = 15

// PopulateInSpareTime is Populate on one thread, which gives way to all other work.
func (m *Mapping) PopulateInSpareTime(from, bytes int) {
	inSpareTime(func() { m.populate(m.span(from, bytes)) })
}

// inSpareTime does some work on a thread of low priority. A priority cannot be raised again, so the thread ends with the work.
func inSpareTime(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the main thread never ends, so it is held while another does the work
			defer runtime.UnlockOSThread()
			inSpareTime(work)
			return
		}
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), spareNice) // it fails only if the priority is lower still
		work()
	}()
	<-done
}
