package cli

import (
	"bytes"
	"context"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/store/syncstate"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

// startControlAlone runs a real control node, among nodes that only report to it.
// Their readout ends a run as soon as it is asked to.
func startControlAlone(t *testing.T) (dir string) { return startControlAfter(t, 0) }

func startControlAfter(t *testing.T, delay time.Duration) (dir string) {
	sc := scenario.Default()
	sc.Cluster = scenario.Cluster{Readout: 1, Farm: 1, Store: 2, Control: 1, Racks: 2}
	dir = t.TempDir()
	startControlOf(t, sitefile.Local(sc, dir), delay)
	return dir
}

func startControlOf(t *testing.T, s *sitefile.File, delay time.Duration) {
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	if err := s.Save(filepath.Join(s.Dir, site.FileName)); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, n := range s.Nodes {
		env, err := node.Start(s.Site, n)
		if err != nil {
			t.Fatal(err)
		}
		if n.Role == site.Store {
			running.Go(func() { storetest.Report(t.Context(), env.Control, n, syncstate.New()) })
		}
		running.Go(func() {
			defer func() { _ = env.Close() }()
			if n.Role == site.Control {
				time.Sleep(delay)
			}
			if err := actAs(t.Context(), env); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		})
	}
}

func actAs(ctx context.Context, env node.Env) (err error) {
	if env.Node.Role == site.Control {
		return control.Run(ctx, env)
	}
	if env.Node.Role == site.Farm {
		var accepting sync.WaitGroup
		defer accepting.Wait()
		accepting.Go(func() { acceptMenus(ctx, env) })
	}
	_ = env.Heartbeats(ctx, nil, func(orders model.Orders) {
		if fill := orders.Fill; env.Node.Role == site.Readout && fill != nil && fill.Stop {
			_, err = env.Control.ReportBlocks(ctx, nodeapi.BlockReport{Fill: fill.Number, Blocks: []model.BlockCut{{}}, Ended: true, Total: 1})
		}
	})
	return err
}

// acceptMenus answers as a farm node that can run every menu.
func acceptMenus(ctx context.Context, env node.Env) {
	answers := nodeapi.MenuAnswers{Node: env.Node.Name(), Program: program.ID(), Refusals: map[string]string{}}
	for pace.Sleep(ctx, 10*time.Millisecond) {
		asked, _ := env.Control.TryMenus(ctx, answers) // it asks again
		for _, version := range asked {
			answers.Refusals[version] = ""
		}
	}
}

func TestRunControlCommands(t *testing.T) {
	dir := startControlAlone(t)
	for _, step := range []struct {
		command, says string
		fails         bool
	}{
		{"run stop", "Nothing to do: there has been no run yet", false},
		{"run start --menu nowhere.yaml", "no file either", true},
		{"run start --rate -5", "rate", true},
		{"run start --rate 1e9", "have memory for", true},
		{"node retire", "usage: kestrel node retire NODE", true},
		{"run strat", "unknown command", true},
		{"run start --boards --json", `"external":true`, false},
		{"run start", "run 1 has not ended", true},
		{"stage2 hold", "held", false},
		{"node retire store-0", "two racks", true},
		{"node absent readout-0", "last readout", true},
		{"run stop --drain", "run 1 has ended", false},
		{"run start --for 1s", "run 2 starts", false},
		{"run list", "done", false},
		{"history", "stage2 hold", false},
	} {
		var out bytes.Buffer
		root := newRootCommand()
		root.SetOut(&out)
		root.SetArgs(append(strings.Fields(step.command), "--dir", dir))
		err := root.ExecuteContext(t.Context())
		if err != nil {
			out.WriteString(err.Error())
		}
		if (err != nil) != step.fails || !strings.Contains(out.String(), step.says) {
			t.Fatalf("%s: error %v, output %q; want %q", step.command, err, out.String(), step.says)
		}
	}
}

func TestRunStartWaitsForControlAsLongAsItSays(t *testing.T) {
	dir := startControlAfter(t, 17*time.Second) // longer than one call keeps trying
	var out bytes.Buffer
	root := newRootCommand()
	root.SetOut(&out)
	root.SetArgs([]string{"run", "start", "--wait", "5m", "--dir", dir})
	if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(out.String(), "run 1 starts") {
		t.Errorf("it says %q, and ends with %v", &out, err)
	}
}
