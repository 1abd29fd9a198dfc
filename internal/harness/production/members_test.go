package production

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/control"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// memberVariable makes the test binary the control member with that index, of the site on its input.
const memberVariable = "KESTREL_TEST_MEMBER"

func TestMain(m *testing.M) {
	judge.ChildMain() // control runs the algorithms of a menu that it stores
	index, err := strconv.Atoi(os.Getenv(memberVariable))
	if err != nil {
		os.Exit(m.Run())
	}
	s := &site.Site{}
	must(0, json.NewDecoder(os.Stdin).Decode(s))
	n, creds := s.Of(site.Control)[index], must(credentials.Load(s.Credentials, credentials.Node))
	must(0, control.Run(context.Background(), node.Env{
		Site: s, Node: n, Dir: s.NodeDir(n), Credentials: creds, Log: slog.New(slog.DiscardHandler), Control: nodeapi.NewClient(s, creds, n),
	}))
}

// startMembers runs each control node as a process, and returns their IDs by name.
func startMembers(t testing.TB, s *site.Site) map[string]int {
	members := map[string]int{}
	for _, n := range s.Of(site.Control) {
		cmd := exec.CommandContext(t.Context(), must(os.Executable()))
		cmd.Env = append(os.Environ(), memberVariable+"="+strconv.Itoa(n.Index))
		cmd.Stdin, cmd.Stderr = strings.NewReader(string(must(json.Marshal(s)))), os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(0, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		members[n.Name()] = cmd.Process.Pid
	}
	return members
}

func cpuSeconds(pid int) float64 {
	const user, system, ticksPerS = 11, 12, 100 // the fields' places after the process's name
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))), ") ")
	fields := strings.Fields(rest)
	return float64(must(strconv.Atoi(fields[user]))+must(strconv.Atoi(fields[system]))) / ticksPerS
}

func openFiles(pid int) int { return len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)))) }

// peakMB is the most memory that a process has had, mapped files included.
func peakMB(pid int) float64 {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))), "VmHWM:")
	return mb(1024 * must(strconv.Atoi(strings.Fields(rest)[0])))
}
