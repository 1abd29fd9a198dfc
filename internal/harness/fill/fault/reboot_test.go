package fault

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/launch/supervise"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestRebootOfARackSparesItsReadouts(t *testing.T) {
	got, err := planOf(t, `
cluster: {readout: 3, farm: 3, store: 3}
steps:
  - {at: 1s, do: reboot, rack: 1, for: 5s}
  - {at: 2s, do: kill, role: farm, count: 3, for: 1s}`)
	want := []string{"1s reboot farm-1 store-1 control-1", "2s kill farm-0 farm-2"}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

// scriptedControl gives its verdicts in turn, and then repeats the last. It logs them beside the starts of the node.
type scriptedControl struct {
	verdicts []userapi.StopVerdict
	events   chan string
	log      []string
}

func (c *scriptedControl) Drain(ctx context.Context, r userapi.DrainNodes) (userapi.StopVerdict, error) {
	return c.OKToStop(ctx, r.NodeSelection)
}

func (c *scriptedControl) OKToStop(context.Context, userapi.NodeSelection) (userapi.StopVerdict, error) {
	verdict := c.verdicts[0]
	if c.note("verdict"); len(c.verdicts) > 1 {
		c.verdicts = c.verdicts[1:]
	}
	return verdict, nil
}

func (c *scriptedControl) Resume(_ context.Context, r userapi.ResumeNodes) (userapi.NodeNames, error) {
	if r.Restarted && len(c.events) < 2 {
		return userapi.NodeNames{}, rpc.ErrNotReady
	}
	c.note("resumed")
	return userapi.NodeNames{}, nil
}

func (c *scriptedControl) note(call string) {
	for len(c.events) > 0 {
		c.log = append(c.log, <-c.events)
	}
	c.log = append(c.log, call)
}

// rebootUnder reboots a real process, and returns what happened in order, and the step's last record.
func rebootUnder(t *testing.T, verdicts ...userapi.StopVerdict) (log string, last Applied) {
	t.Helper()
	layout := sitefile.Local(scenario.Default(), t.TempDir())
	node, control := layout.Of(site.Farm)[0], &scriptedControl{verdicts: verdicts, events: make(chan string, 8)}
	process, err := supervise.Start(supervise.Config{
		Path: "/bin/sh", Args: []string{"sh", "-c", "exec sleep 600"}, Env: os.Environ(), Log: filepath.Join(t.TempDir(), "log"),
		Watch: func(_ int, alive bool) { control.events <- map[bool]string{true: "up", false: "down"}[alive] },
	})
	must(t, err)
	defer process.Close(time.Second)
	<-control.events
	in := Injector{Site: layout, Processes: map[site.Node]*supervise.Process{node: process}, Control: control, Record: func(a Applied) { last = a }}
	in.Run(t.Context(), Plan{{Step: scenario.Step{Do: scenario.Reboot, For: 4 * time.Second}, Nodes: []site.Node{node}}}, time.Now())
	return strings.Join(control.log, " "), last
}

func TestRebootWaitsUntilTheNodesHaveHandedOnTheirWork(t *testing.T) {
	t.Parallel()
	until := time.Now().Add(time.Hour)
	log, last := rebootUnder(t,
		userapi.StopVerdict{Obstacles: []string{"the load is too high"}},
		userapi.StopVerdict{OK: true, DrainedUntil: until, Duties: []string{"farm-0 dispatches"}},
		userapi.StopVerdict{OK: true, DrainedUntil: until})
	if log != "verdict verdict verdict down up resumed" || last.Error != "" || last.UndoneS < 4 {
		t.Errorf("%s: %+v", log, last)
	}
}

func TestRebootFailsAndStopsNothingIfTheSiteCannotSpareTheNodes(t *testing.T) {
	t.Parallel()
	log, last := rebootUnder(t, userapi.StopVerdict{Obstacles: []string{"the load is too high"}})
	if strings.Contains(log, "down") || !strings.HasSuffix(log, "resumed") || !strings.Contains(last.Error, "the load is too high") {
		t.Errorf("%s: %+v", log, last)
	}
}
