package wire

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Setup is what a builder needs for the slices that follow it.
type Setup struct {
	// Session differs for each dispatcher and run.
	Session uint64   `json:"session"`
	Fill    ids.Fill `json:"run"` // 0 between runs
	// Cabling is how many boards each readout has in the fill, which counts even if the site file has changed.
	Cabling []int `json:"cabling,omitempty"`
	// Menus has, by version, those that a slice may yet be stamped with. Texts beyond an model.MenuBudget are empty.
	Menus  map[string][]byte `json:"menus,omitempty"`
	Stores site.StoreList    `json:"stores"`
	Ledger string            `json:"ledger,omitempty"` // that the stores belong to
	// Epoch is that of the orders from which the stores and Moved were taken.
	Epoch model.Epoch `json:"epoch,omitzero"`
	// Moved lists the readouts that are not at the address that the site file gives.
	Moved []site.Node `json:"moved,omitempty"`
	// Skipped is the readouts that a builder need not reach in order to offer credit.
	Skipped []int `json:"skipped,omitempty"`
	// Watched is the masked boards that builders are to probe, so that the site's auto_mask can put them back.
	Watched parcel.Set `json:"watched,omitempty"`
	// Keeps means that attempts outlive the connection, and asks for a Handover. StartNs comes with it, and is the fill's.
	Keeps   bool  `json:"keeps,omitempty"`
	StartNs int64 `json:"start_ns,omitempty"`
}

// FillID names the fill of a setup that has Keeps.
func (s *Setup) FillID() FillID { return FillID{s.Fill, s.StartNs} }

// Obstacles is what keeps a builder from working. It is sent at first, and when it changes.
type Obstacles struct {
	// Menus lists the versions of the Setup's menus that the builder cannot run.
	Menus []string `json:"menus,omitempty"`
	// Unreached lists the readouts to which the builder has no connection, whether they are skipped or not.
	Unreached []int `json:"unreached,omitempty"`
}
