package sitemodel

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/syncstate"
)

const (
	menuVersion = "reference"
	// The ledger takes a step every controlEvery, and hears from each node once in so many steps.
	controlEvery, stepsToABeat = 50 * time.Millisecond, 10
	// settling is how long the nodes have to find each other before the run is started.
	settling = time.Second
)

// control is a ledger that never fails. It chooses the hosts, and gives the orders.
type control struct {
	*world
	ledger *ledger.Ledger
	stores []func() // each makes one store's call; the ledger needs them for its own records
	steps  int
}

func (w *world) startControl() {
	c, nodes := &control{world: w}, slices.Clone(w.config.Nodes)
	for rack := range 2 {
		store, files, replica := site.Node{Role: site.Store, Index: rack, Host: "store", Port: rack, Rack: rack}, syncstate.New(), new(mirrortest.Memory).Open()
		nodes, c.stores = append(nodes, store), append(c.stores, func() {
			request := files.Request()
			request.Node, request.Mirror = store, replica.Report()
			orders := must(c.ledger.StoreSync(request, w.wallClock()))
			files.Apply(request, orders)
			must(0, replica.Apply(orders.Mirror))
		})
	}
	c.ledger, w.control = must(ledger.Open(ledger.Config{Nodes: nodes, NewID: "model"}, map[string][]byte{}, w.wallClock())), c
	c.step()
	w.after(settling, c.startRun)
}

func (c *control) startRun() {
	c.ledger.PutMenu("model", model.Menu{Version: menuVersion, Text: []byte(menuVersion)}, c.wallClock())
	run := must(c.ledger.StartRun("model", userapi.StartRun{Menu: menuVersion, Block: time.Second, Rate: c.Rate}, nil, c.wallClock()))
	c.begin(run.Start.Sub(origin))
}

func (c *control) step() {
	c.steps++
	for _, call := range c.stores {
		call()
	}
	hosts := c.hosts()
	for i, h := range hosts {
		if h.running() && (i+c.steps)%stepsToABeat == 0 {
			c.ledger.Heard(&nodeapi.Heartbeat{Node: h.node}, c.wallClock())
		}
	}
	c.ledger.Tick(c.wallClock())
	c.ledger.Changes()
	orders := c.ledger.Orders()
	for _, h := range hosts {
		if h.running() && h.obeyed != orders.Version {
			h.obey(*orders)
		}
	}
	c.after(controlEvery, c.step)
}

// must is for calls that only a bug in the model can make fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
