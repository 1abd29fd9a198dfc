package link

import (
	"errors"
	"net"
	"os"
	"time"
)

// steadyLooks is how many times WriteSteadily tries the socket within its patience. The kernel wakes a writer only
// once much of the socket's buffer is free, which on a slow link takes too long to tell by.
const steadyLooks = 8

// WriteSteadily calls write, which goes on where it left off, until that succeeds or has written nothing to conn for as
// long as patience. It leaves conn with no deadline for writes. TLS cannot go on after a deadline, so conn must be plain TCP.
func WriteSteadily(conn net.Conn, patience time.Duration, write func() (written int, err error)) error {
	for idleLooks := 0; ; {
		if err := conn.SetWriteDeadline(time.Now().Add(patience / steadyLooks)); err != nil {
			return err
		}
		written, err := write()
		if err == nil {
			return conn.SetWriteDeadline(time.Time{})
		}
		if idleLooks++; written > 0 {
			idleLooks = 0
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || idleLooks == steadyLooks {
			return err
		}
	}
}
