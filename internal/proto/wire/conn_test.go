package wire

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestSendWaitsForAPeerOnlyWhileItTakesBytes(t *testing.T) {
	const timeout, steps, stepBytes = 2 * time.Second, 10, 1000
	for _, taken := range []int{steps, steps / 2, 0} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				for range taken {
					time.Sleep(time.Second)
					_, _ = io.ReadFull(far, make([]byte, stepBytes))
				}
			}()
			began := time.Now()
			err := Send(near, make([]byte, steps*stepBytes), timeout)
			idle := time.Since(began) - time.Duration(taken)*time.Second
			if taken == steps && err != nil || taken < steps && (!errors.Is(err, os.ErrDeadlineExceeded) || idle < timeout || idle > timeout*5/4) {
				t.Errorf("the peer took %d steps of %d, and Send returned %v after a further %v", taken, steps, err, idle)
			}
		})
	}
}
