package node

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/model"
)

// ThisBoot describes the kernel's clock, which outlives the process. It is zero if the kernel does not tell.
func ThisBoot() model.Boot {
	var up unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return model.Boot{}
	}
	at := time.Now().Add(-time.Duration(up.Nano()))
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may have a clock of its own; older kernels lack the file
	return model.Boot{ID: strings.Join(strings.Fields(string(id)+string(offsets)), " "), At: at}
}
