package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestOnlyALaterListLetsAUserBackIn(t *testing.T) {
	e := Env{Node: site.Node{Role: site.Store}, Dir: t.TempDir(), Log: slog.Default()}
	if err := os.WriteFile(filepath.Join(e.Dir, revokedFile), []byte("ada\nbob"), 0o600); err != nil { // as earlier releases wrote it
		t.Fatal(err)
	}
	for _, step := range []struct {
		told api.Revocations
		want []string
	}{
		{api.Revocations{}, []string{"ada", "bob"}},
		{api.Revocations{Revoked: []string{"ada"}, RevokedAt: 7}, []string{"ada"}},
		{api.Revocations{RevokedAt: 6}, []string{"ada"}},
		{api.Revocations{RevokedAt: 8}, nil},
	} {
		e.Credentials = new(credentials.Set)
		own, err := e.loadRevoked()
		if e.followRevoked(own, step.told); err != nil || !slices.Equal(e.Credentials.Revoked(), step.want) {
			t.Errorf("told %+v, it refuses %v: %v", step.told, e.Credentials.Revoked(), err)
		}
	}
}
