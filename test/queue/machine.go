package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// roomInMemory is what the sites need in /dev/shm.
const roomInMemory = 8 << 30

// ownNetwork runs the command that follows it in a new network namespace, which has only a loopback interface. Ports,
// addresses and firewall rules are then the command's own. So are its mounts, since another job that made a mount
// namespace would otherwise keep them alive after they were unmounted.
var ownNetwork = []string{"unshare", "--net", "--mount", "sh", "-ec", `ip link set lo up; exec "$@"`, "sh"}

// idlePriority runs the command that follows it so that any other process takes its core at once. With nice, /proc/stat
// also counts its time apart, and both this queue and Kestrel take that time for spare.
var idlePriority = []string{"nice", "-n", "19", "chrt", "--idle", "0"}

// A machine executes jobs.
type machine struct {
	cores    []int // those that this process may use
	isolates bool  // whether this user can make network namespaces
	// The temporary folders. Most sites are kept in memory, since a shared disk can stall for seconds. If memory is
	// short, both folders are on the disk.
	memory, disk string
	logs         string
	started      atomic.Int64 // the number of jobs so far
}

func newMachine(logs string) (m *machine, err error) {
	m = &machine{}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(m.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, core)
		}
	}
	m.isolates = exec.Command(ownNetwork[0], slices.Concat(ownNetwork[1:], []string{"true"})...).Run() == nil
	if !m.isolates {
		fmt.Println("This user cannot make network namespaces, so only their random loopback addresses keep sites apart.")
	}

	// The names are short because the path of a Unix socket is limited to 107 bytes.
	if m.disk, err = os.MkdirTemp("", "q"); err != nil {
		return nil, err
	}
	m.memory = m.disk
	if shm := (unix.Statfs_t{}); unix.Statfs("/dev/shm", &shm) == nil && shm.Bavail*uint64(shm.Bsize) > roomInMemory && shm.Flags&unix.ST_NOEXEC == 0 {
		if m.memory, err = os.MkdirTemp("/dev/shm", "q"); err != nil {
			return nil, err
		}
	}
	m.logs = cmp.Or(logs, filepath.Join(m.memory, "logs"))
	return m, errors.Join(os.MkdirAll(m.logs, 0o755), os.Mkdir(m.programs(), 0o755))
}

func (m *machine) programs() string { return filepath.Join(m.disk, "programs") }

func (m *machine) close() {
	if err := errors.Join(os.RemoveAll(m.memory), os.RemoveAll(m.disk)); err != nil {
		fmt.Fprintln(os.Stderr, "queue:", err)
	}
}

// execute runs a job on the given cores, or on any if none are given.
func (m *machine) execute(ctx context.Context, j job, cores []int) result {
	r := result{job: j, began: time.Now(), held: len(cores)}
	before := coreTimes(cores)
	r.output, r.err = m.start(ctx, j, cores)
	r.took = time.Since(r.began)
	if len(cores) > 0 {
		after, all := coreTimes(cores), r.took.Seconds()*float64(len(cores))
		r.busy, r.stolen = max(0, 1-(after.idle-before.idle)/all), (after.stolen-before.stolen)/all
	}
	r.verdicts = verdicts(r.output)
	r.err = errors.Join(r.err, r.checkAllRan())
	return r
}

var unfitForFileName = regexp.MustCompile(`[^\w-]+`)

// start runs a job's command in a temporary folder of its own, and returns its output.
func (m *machine) start(ctx context.Context, j job, cores []int) (string, error) {
	number := strconv.FormatInt(m.started.Add(1), 10)
	temporary := filepath.Join(m.disk, number)
	if j.inMemory {
		temporary = filepath.Join(m.memory, number)
	}
	if err := os.Mkdir(temporary, 0o755); err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(temporary) }() // close reports what cannot be removed
	// With a pipe in place of this file, a process that outlived the job would keep the job from ending.
	log, err := os.Create(filepath.Join(m.logs, fmt.Sprintf("%s-%.200s-%s.log", j.step, unfitForFileName.ReplaceAllString(j.name, "-"), number)))
	if err != nil {
		return "", err
	}

	ctx, cancel := context.WithTimeout(ctx, 2*testTimeout)
	defer cancel()
	command := slices.Concat(m.confinement(j, cores), j.command)
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), []string{"TMPDIR=" + temporary, programsVariable + "=" + m.programs()}, j.env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	ran := cmd.Run()
	text, err := os.ReadFile(log.Name())
	return string(text), errors.Join(ran, err, log.Close())
}

// confinement returns the words that go before a command to give it these cores and a network of its own, or to
// make it yield.
func (m *machine) confinement(j job, cores []int) []string {
	if j.yields {
		return idlePriority
	}
	if len(cores) == 0 {
		return nil
	}
	var list []string
	for _, core := range cores {
		list = append(list, strconv.Itoa(core))
	}
	words := []string{"taskset", "--cpu-list", strings.Join(list, ",")}
	if m.isolates {
		words = append(words, ownNetwork...)
	}
	return words
}

// coreTimes returns the cores' totals in seconds since the machine started. They are 0 if the kernel does not say.
func coreTimes(cores []int) (total struct{ idle, stolen float64 }) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return total
	}
	stat, _ := proc.Stat()
	for _, core := range cores {
		times := stat.CPU[int64(core)]
		total.idle += times.Idle + times.Iowait + times.Nice
		total.stolen += times.Steal
	}
	return total
}
