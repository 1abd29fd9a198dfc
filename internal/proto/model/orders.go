package model

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site"
)

// Orders is all that a node has to follow. Treat it as read-only.
type Orders struct {
	// Version rises when anything below changes, and under each new leader. See also Epoch. It is 0 only in a reply
	// that has no orders, and serves to bring Revocations, Renumber or Receipt.
	Version uint64 `json:"version"`
	// Renumber tells a farm node the number by which control knows its address.
	Renumber *int `json:"renumber,omitempty"`
	// Receipt answers the samples in one farm node's heartbeat. It comes only with Version 0, since nodes pass orders on.
	Receipt *SampleReceipt `json:"receipt,omitempty"`
	// Protocol is that of the control node which gave the orders.
	Protocol int `json:"protocol,omitempty"`
	// Ledger is the ledger's ID. It is empty while a new ledger cannot tell whether it stands in for one that is lost.
	Ledger string `json:"ledger,omitempty"`
	Fill   *Fill  `json:"run,omitempty"` // the newest
	// Open is the fill that has not ended, if there is one. Orders that an earlier release stored can have two, oldest first.
	Open []OpenFill `json:"open,omitempty"`
	Menu string     `json:"menu"` // empty until a menu is put in force
	// Menus has, by version, the texts of the first NamedMenus, as far as a MenuBudget admits them.
	Menus map[string]MenuText `json:"menus,omitempty"`
	// Masked is the boards that the next fill will begin without.
	Masked parcel.Set `json:"masked,omitempty"`
	// AutoMasked is those of them that the site's auto_mask has masked, and may put back.
	AutoMasked parcel.Set `json:"auto_masked,omitempty"`
	// Late is the fills that have ended and that some readout still holds, oldest first.
	Late []LateFill `json:"late,omitempty"`
	// Lost is the fills that some readout still holds, and that a recovery has gone on without. Nothing of them is built.
	Lost []ids.Fill `json:"lost,omitempty"`
	// Hosts is the farm nodes that host the dispatcher. They precede the readouts in the order of succession.
	Hosts []site.Node `json:"hosts,omitempty"`
	// Succession is the order in which the readouts take over as dispatcher.
	Succession []int `json:"succession,omitempty"`
	// ReadoutAddrs is the address of each readout in control's site file, for a node whose own file is out of date.
	ReadoutAddrs []string `json:"readout_addrs,omitempty"`
	// Moved is the readouts that run on spare machines.
	Moved []site.Node `json:"moved,omitempty"`
	// LeftBacklogs has the backlogs of open or late fills that are on machines which have lost their places.
	LeftBacklogs []LeftBacklog `json:"left_backlogs,omitempty"`
	// Stores take writes. A silent store stays listed, since writers notice
	// silence sooner than control does, and may reach what control cannot.
	Stores site.StoreList `json:"stores"`
	// DrainedStores is those of Stores, by index, that are about to be stopped. Writers use them only if no others will do.
	DrainedStores []int `json:"drained_stores,omitempty"`
	// AllStores adds those being retired, which are still read from.
	AllStores site.StoreList `json:"all_stores"`
	Absent    []int          `json:"absent,omitempty"`  // readouts that an operator recorded absent
	Retired   []int          `json:"retired,omitempty"` // farm nodes that are to be given no work
	Revocations

	whole string // the text that the orders came as, if it has unknown fields (relay.go)
}
