package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestAStartOnTheWrongMachineRecordsNothing(t *testing.T) {
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	store := s.Of(site.Store)[0]
	store.Host = "192.0.2.1" // which is kept for examples, so no machine can listen on it
	e, err := Start(s, store)
	if err = errors.Join(err, e.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(addressFile(s, store)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the address is on record: %v", err)
	}
}
