package store

import (
	"log/slog"
	"os"
	"testing"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/site"
)

func TestARemovedNoteCountsThoughTheStoreMustChangeItsNumber(t *testing.T) {
	entry := site.Node{Role: site.Store, Host: "127.0.0.1"}
	place := disks.PlaceOf(&site.Site{Dir: t.TempDir(), Credentials: t.TempDir(), Nodes: []site.Node{entry}}, entry)
	log := slog.New(slog.DiscardHandler)
	label, err := disks.Format(place.Folder)
	if err == nil {
		label, err = label.Renumber(place.Folder, 5)
	}
	if err == nil { // as an operator does when control refuses the folder
		err = os.Remove(Settle(place, label, log).DoubtfulNote)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, entry.Index = range []int{0, 5} {
		held, err := (&life{Env: node.Env{Node: entry, Place: place, Log: log}}).takeDisk()
		if err != nil {
			t.Fatal(err)
		}
		if _ = held.lock.Close(); held.placement.DoubtfulNote != "" {
			t.Errorf("as store-%d it reports a note that it has only just written", entry.Index)
		}
	}
}
