package quorum

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
)

// TestMain doubles as a member process. While it leads, a member commits a counter
// as fast as it can, printing the value that it loaded and each that was confirmed.
func TestMain(m *testing.M) {
	path := os.Getenv("QUORUM_TEST_SITE")
	if path == "" {
		os.Exit(m.Run())
	}
	go func() { // end with the test, however that ends
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	s, err := sitefile.Load(path)
	if err != nil {
		panic(err)
	}
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	if err != nil {
		panic(err)
	}
	n, _ := s.Find(os.Args[1])
	confirmed := func() bool {
		_, err := os.Stat(filepath.Join(s.Dir, confirmedFile))
		return err == nil
	}
	member := New(Config{Site: s.Site, Node: n, Dir: s.NodeDir(n), Credentials: creds, Confirmed: confirmed, OwnsProcess: true})
	askStores(member, s.Dir)
	panic(member.Run(context.Background(), count))
}

// confirmedFile stands in for the stores' word that the ledger is current.
const confirmedFile = "confirmed"

func count(ctx context.Context, store Store) error {
	state, err := store.Load(ctx, pastAllKeys)
	if err != nil {
		return err
	}
	n, _ := strconv.Atoi(string(state["counter"]))
	fmt.Println("loaded", n)
	for n++; ; n++ {
		if err := store.Commit(ctx, map[string][]byte{"counter": []byte(strconv.Itoa(n))}, nil); err != nil {
			return err
		}
		fmt.Println("confirmed", n)
		time.Sleep(5 * time.Millisecond)
	}
}

// cluster runs members as processes. A counter value that is confirmed twice means
// that a commit was lost, or that two members led at once.
type cluster struct {
	t       *testing.T
	site    *sitefile.File
	members []site.Node
	procs   []*process

	mu        sync.Mutex
	confirmed map[int]bool
	leader    int
	logs      []string
}

type process struct {
	cmd     *exec.Cmd
	readers sync.WaitGroup
}

func newSite(t *testing.T, members int) *sitefile.File {
	t.Helper()
	sc := scenario.Default()
	sc.Cluster.Control = members
	s := sitefile.Local(sc, t.TempDir())
	must(t, credentials.Create(s.Credentials))
	must(t, s.Save(filepath.Join(s.Dir, site.FileName)))
	return s
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, members int) *cluster {
	t.Parallel()
	s := newSite(t, members)
	c := &cluster{t: t, site: s, members: s.Of(site.Control), procs: make([]*process, members), confirmed: map[int]bool{}, logs: make([]string, members)}
	t.Cleanup(func() {
		c.kill(c.all()...)
		for i, log := range c.logs {
			if strings.Contains(log, "panic") || strings.Contains(log, "DATA RACE") || t.Failed() {
				t.Errorf("log of member %d:\n%s", i, log)
			}
		}
	})
	c.start(c.all()...)
	c.progress()
	return c
}

func (c *cluster) all() (members []int) {
	for i := range c.members {
		members = append(members, i)
	}
	return members
}

func (c *cluster) start(members ...int) {
	for _, i := range members {
		p := &process{cmd: exec.Command(os.Args[0], c.members[i].Name())}
		p.cmd.Env = append(os.Environ(), "QUORUM_TEST_SITE="+filepath.Join(c.site.Dir, site.FileName))
		_, err := p.cmd.StdinPipe()
		must(c.t, err)
		out, err := p.cmd.StdoutPipe()
		must(c.t, err)
		p.cmd.Stderr = p.cmd.Stdout
		c.note(i, "started")
		must(c.t, p.cmd.Start())
		p.readers.Go(func() {
			for lines := bufio.NewScanner(out); lines.Scan(); {
				c.note(i, lines.Text())
			}
		})
		c.procs[i] = p
	}
}

func (c *cluster) note(member int, line string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var n int
	if _, err := fmt.Sscanf(line, "confirmed %d", &n); err != nil {
		c.logs[member] += line + "\n"
		return
	}
	if c.confirmed[n] {
		c.t.Errorf("member %d confirmed %d a second time", member, n)
	}
	c.confirmed[n], c.leader = true, member
}

func (c *cluster) signal(member int, sig syscall.Signal) {
	must(c.t, c.procs[member].cmd.Process.Signal(sig))
}

func (c *cluster) kill(members ...int) {
	for _, i := range members {
		if c.procs[i] != nil {
			c.signal(i, syscall.SIGKILL)
		}
	}
	for _, i := range members {
		if p := c.procs[i]; p != nil {
			p.readers.Wait()
			_ = p.cmd.Wait()
			c.procs[i] = nil
		}
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(90 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		c.mu.Lock()
		ok := done()
		c.mu.Unlock()
		if ok {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) commits() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.confirmed)
}

// progress waits for more commits, and returns who made them and the others.
func (c *cluster) progress() (leader int, followers []int) {
	c.t.Helper()
	goal := c.commits() + 10
	c.await("commits", func() bool {
		leader = c.leader
		return len(c.confirmed) >= goal
	})
	for k := 1; k < len(c.members); k++ {
		followers = append(followers, (leader+k)%len(c.members))
	}
	return leader, followers
}

// awaitAction waits until a member has logged an action since its last start.
func (c *cluster) awaitAction(member int, a action) {
	c.t.Helper()
	c.await(string(a), func() bool {
		log := c.logs[member]
		return strings.Contains(log[strings.LastIndex(log, "started\n"):], string(a))
	})
}

// needs proves that a member holds the state and votes: commits go on while so
// many others are stopped that its vote is needed.
func (c *cluster) needs(member int) {
	c.t.Helper()
	c.awaitVoting()
	n := len(c.members)
	for k := 1; k <= n/2; k++ {
		c.signal((member+k)%n, syscall.SIGSTOP)
		defer c.signal((member+k)%n, syscall.SIGCONT)
	}
	c.progress()
}

// awaitVoting waits until every running member knows the leader.
func (c *cluster) awaitVoting() {
	c.t.Helper()
	observer := New(Config{Site: c.site.Site, Credentials: c.credentials()})
	defer observer.client.CloseIdleConnections()
	for i, p := range c.procs {
		c.await("a member to follow", func() bool { return p == nil || observer.ask(c.t.Context(), c.members[i]).State == led })
	}
}

func (c *cluster) credentials() *credentials.Set {
	creds, err := credentials.Load(c.site.Credentials, credentials.Node)
	must(c.t, err)
	return creds
}

func (c *cluster) dir(member int) string { return c.site.NodeDir(c.members[member]) }

// pause returns once every thread of a member has stopped. The signal alone only asks for that.
func (c *cluster) pause(member int) {
	c.signal(member, syscall.SIGSTOP)
	_, err := syscall.Wait4(c.procs[member].cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(c.t, err)
}

func (c *cluster) disk(member int) disk {
	config, err := New(Config{Site: c.site.Site, Node: c.members[member], Dir: c.dir(member), Credentials: c.credentials()}).serverConfig()
	must(c.t, err)
	return disk{config: config}
}

// appliedPastItsLog reports whether a folder's database is ahead of its log (see applied.go).
func (c *cluster) appliedPastItsLog(member int, dir string) bool {
	d := c.disk(member)
	d.config.DataDir = filepath.Join(dir, "etcd")
	log, err := d.read()
	must(c.t, err)
	a, err := readApplied(d.config.BackendPath())
	must(c.t, err)
	return a.Index > log.end.Index
}

// backUp copies a member's disk as a power cut would leave it, and returns the function that rolls the disk back to that.
// Its callers need a disk that is old but sound, so it chooses a moment at which the log has all that the database has.
func (c *cluster) backUp(member int) (rollBack func()) {
	c.awaitVoting()
	saved := filepath.Join(c.t.TempDir(), "disk")
	for ahead := true; ahead; ahead = c.appliedPastItsLog(member, saved) {
		must(c.t, os.RemoveAll(saved))
		c.pause(member)
		must(c.t, exec.Command("cp", "-a", "--sparse=always", c.dir(member), saved).Run())
		c.signal(member, syscall.SIGCONT)
	}
	return func() {
		must(c.t, os.RemoveAll(c.dir(member)))
		must(c.t, os.Rename(saved, c.dir(member)))
	}
}
