package launch

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestOnlyTheToyOrASiteThatGivesAScenarioIsOfferedTheToysMenu(t *testing.T) {
	const nodes = "readout: [127.0.0.1]\nfarm: [127.0.0.1]\nstore: [{hosts: 127.0.0.1, nodes: 3}]\ncontrol: [127.0.0.1]\n"
	const own = "boards: 4\nevent_bytes: 4000\nrate: 1000\nboard_program: none\n"
	noControl := userapi.NewClient(&site.Site{}, nil)
	for keys, offered := range map[string]bool{"": true, own: false, own + "scenario: {seed: 2}\n": true} {
		path := filepath.Join(t.TempDir(), site.FileName)
		if err := os.WriteFile(path, []byte(nodes+keys), 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := sitefile.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := OfferMenu(t.Context(), noControl, s); errors.Is(err, rpc.ErrUnavailable) != offered {
			t.Errorf("with %q the offer gives %v", keys, err)
		}
	}
}
