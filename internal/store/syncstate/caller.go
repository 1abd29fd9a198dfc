package syncstate

import (
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/mirror"
	"valmont.example/kestrel/internal/site"
)

// Disk is what a store reads and writes between two calls to the ledger.
type Disk interface {
	Room() api.Room
	SetLedger(id string) error
	WriteManifest(api.Manifest) error
	// ReadManifest returns nil if the copy is missing or damaged.
	ReadManifest(segment.ID) ([]byte, error)
}

// Caller makes a store's calls to the ledger, one at a time: Request, and with the reply Accept and then Write.
type Caller struct {
	Node   site.Node
	Boot   uint64
	Ledger string // the one that the disk belongs to, if any
	State  *State
	Mirror *mirror.Replica
	Disk   Disk

	manifests []api.Manifest // read for the next call
}

// Request builds the next call.
func (c *Caller) Request() api.StoreSync {
	request := c.State.Request()
	request.Node, request.Boot, request.Ledger, request.Room = c.Node, c.Boot, c.Ledger, c.Disk.Room()
	request.Mirror, request.Manifests = c.Mirror.Report(), c.manifests
	return request
}

// Accept takes the reply's orders on segments, if it is from the store's own ledger.
func (c *Caller) Accept(sent api.StoreSync, orders api.StoreOrders) error {
	switch {
	case orders.Held:
	case orders.Ledger == "" || c.Ledger != "" && orders.Ledger != c.Ledger:
		return api.ErrConflict.With("ledger %q answered a store of ledger %q", orders.Ledger, c.Ledger)
	case c.Ledger == "":
		if err := c.Disk.SetLedger(orders.Ledger); err != nil {
			return fmt.Errorf("recording the ledger's ID: %w", err)
		}
		c.Ledger = orders.Ledger
	}
	c.State.Apply(sent, orders)
	return nil
}

// Write does what the reply asks of the manifests and the mirror, and reports whether the ledger waits for the next call.
func (c *Caller) Write(orders api.StoreOrders) (urgent bool, err error) {
	if m := orders.WriteManifest; m != nil {
		err = c.Disk.WriteManifest(*m)
	}
	c.manifests = nil
	for _, id := range orders.ReadManifests {
		text, failure := c.Disk.ReadManifest(id)
		if err = errors.Join(err, failure); text != nil {
			c.manifests = append(c.manifests, api.Manifest{Name: id.Name, Text: text})
		}
	}
	return orders.Mirror.Urgent() || len(c.manifests) > 0, errors.Join(err, c.Mirror.Apply(orders.Mirror))
}
