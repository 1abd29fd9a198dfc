package system

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/test/system/rig"
)

func TestOneUserIsRevokedWhileTheSiteRuns(t *testing.T) {
	s := rig.New(t)
	s.Write("s.yaml", rig.Small)
	up := s.Start("up s.yaml --dir data")
	s.Await(up, "ready: ")
	s.Run("site user ada --operator --dir data", 0)
	s.Run("site user bob --dir data", 0)
	ada, bob := storeAnswers(s, "kestrel-ada"), storeAnswers(s, "kestrel-bob")
	if !ada() || !bob() {
		t.Fatal("the store does not answer its users")
	}
	s.Run("site revoke ada --dir kestrel-bob", 1)
	s.Run("site revoke node --dir data", 1)

	s.Run("site revoke ada --dir data", 0)
	if refusal := s.Run("stage2 hold --dir kestrel-ada", 1); !strings.Contains(refusal, "revoked") {
		t.Error(refusal)
	}
	s.Eventually("the store end her open connection", func() bool { return !ada() })
	if s.Run("status --dir kestrel-bob", 0); !bob() || storeAnswers(s, "kestrel-ada")() {
		t.Error("the store refuses the other user, or takes her new connection")
	}

	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
	alone := s.Start("store --index 0 --dir data")
	s.Eventually("the store by itself", func() bool { return dialStore(s, "kestrel-bob") != nil })
	if storeAnswers(s, "kestrel-ada")() {
		t.Error("restarted without control, the store takes her")
	}
	s.Signal(alone, syscall.SIGTERM)
	s.Finish(alone, 0)

	s.Write("data/store-0/revoked", `{"version": 2}`) // as before she was revoked
	alone = s.Start("store --index 0 --dir data")
	s.Eventually("the store by itself", func() bool { return dialStore(s, "kestrel-bob") != nil })
	if storeAnswers(s, "kestrel-ada")() {
		t.Error("restarted without control on an old disk, the store takes her")
	}
	s.Signal(alone, syscall.SIGTERM)
	s.Finish(alone, 0)

	up = s.Start("up --dir data")
	s.Await(up, "ready: ")
	s.Run("status --dir kestrel-ada", 1)
	s.Eventually("the store serve the other user", func() bool { return storeAnswers(s, "kestrel-bob")() })
	if storeAnswers(s, "kestrel-ada")() {
		t.Error("the store with the old disk takes her")
	}
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)

	for _, control := range []string{"control-0", "control-1", "control-2"} {
		if err := os.RemoveAll(s.Path("data/" + control)); err != nil {
			t.Fatal(err)
		}
	}
	up = s.Start("up --dir data")
	s.Await(up, "ready")
	s.AwaitAlarmOn("ledger_stale", model.Party{Kind: model.PartyRole, Name: "control"})
	if refusal := s.Run("recover --lose-data --dir kestrel-ada", 1); !strings.Contains(refusal, "revoked") {
		t.Error(refusal)
	}
	s.Run("recover --dir data", 0)
	s.Run("status --dir kestrel-ada", 1)
	s.Run("site revoke ada --undo --dir data", 0)
	s.Run("status --dir kestrel-ada", 0)
	s.Eventually("the store take her back", func() bool { return storeAnswers(s, "kestrel-ada")() })
	s.Run("site revoke operator --dir kestrel-ada", 0)
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)

	up = s.Start("up --dir data") // which needs no user's credentials
	s.Await(up, "ready: ")
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
}

// dialStore connects to a store as a user, or returns nil.
func dialStore(s rig.Scratch, folder string) net.Conn {
	layout, err := sitefile.Load(s.Path(folder + "/" + site.FileName))
	if err != nil {
		s.Fatal(err)
	}
	creds, err := credentials.LoadUser(layout.Credentials)
	if err != nil {
		s.Fatal(err)
	}
	socket, err := link.DialTLS(s.Context(), site.Node{}, layout.Of(site.Store)[0].TLSAddr(), creds.ClientTLS())
	if err != nil {
		return nil
	}
	s.Cleanup(func() { _ = socket.Close() })
	return socket
}

// storeAnswers connects to a store as a user. Each call of the result asks it for a segment.
func storeAnswers(s rig.Scratch, folder string) func() bool {
	socket := dialStore(s, folder)
	if socket == nil {
		return func() bool { return false }
	}
	conn := storewire.Conn{Stream: socket}
	return func() bool {
		err := errors.Join(socket.SetDeadline(time.Now().Add(time.Minute)), conn.SendRequest(storewire.Request{Op: storewire.Read, Segment: segment.ID{Name: 1}}))
		_, replyErr := conn.Reply()
		return err == nil && errors.Is(replyErr, storewire.NotHere)
	}
}
