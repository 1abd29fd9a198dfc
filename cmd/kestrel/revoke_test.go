package main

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
)

func TestOneUserIsRevokedWhileTheSiteRuns(t *testing.T) {
	s := newScratch(t)
	s.write("s.yaml", small)
	up := s.start("up s.yaml --dir data")
	s.await(up, "ready: ")
	s.run("site user ada --operator --dir data", 0)
	s.run("site user bob --dir data", 0)
	ada, bob := s.storeAnswers("kestrel-ada"), s.storeAnswers("kestrel-bob")
	if !ada() || !bob() {
		t.Fatal("the store does not answer its users")
	}
	s.run("site revoke ada --dir kestrel-bob", 1)
	s.run("site revoke node --dir data", 1)

	s.run("site revoke ada --dir data", 0)
	if refusal := s.run("stage2 hold --dir kestrel-ada", 1); !strings.Contains(refusal, "revoked") {
		t.Error(refusal)
	}
	s.eventually("the store end her open connection", func() bool { return !ada() })
	if s.run("status --dir kestrel-bob", 0); !bob() || s.storeAnswers("kestrel-ada")() {
		t.Error("the store refuses the other user, or takes her new connection")
	}

	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)
	alone := s.start("store --index 0 --dir data")
	s.eventually("the store by itself", func() bool { return s.dialStore("kestrel-bob") != nil })
	if s.storeAnswers("kestrel-ada")() {
		t.Error("restarted without control, the store takes her")
	}
	s.signal(alone, syscall.SIGTERM)
	s.finish(alone, 0)

	s.write("data/store-0/revoked", `{"version": 2}`) // as before she was revoked
	alone = s.start("store --index 0 --dir data")
	s.eventually("the store by itself", func() bool { return s.dialStore("kestrel-bob") != nil })
	if s.storeAnswers("kestrel-ada")() {
		t.Error("restarted without control on an old disk, the store takes her")
	}
	s.signal(alone, syscall.SIGTERM)
	s.finish(alone, 0)

	up = s.start("up --dir data")
	s.await(up, "ready: ")
	s.run("status --dir kestrel-ada", 1)
	s.eventually("the store serve the other user", func() bool { return s.storeAnswers("kestrel-bob")() })
	if s.storeAnswers("kestrel-ada")() {
		t.Error("the store with the old disk takes her")
	}
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)

	for _, control := range []string{"control-0", "control-1", "control-2"} {
		if err := os.RemoveAll(s.path("data/" + control)); err != nil {
			t.Fatal(err)
		}
	}
	up = s.start("up --dir data")
	s.await(up, "ready")
	s.awaitAlarmOn("ledger_stale", model.Party{Kind: model.PartyRole, Name: "control"})
	if refusal := s.run("recover --lose-data --dir kestrel-ada", 1); !strings.Contains(refusal, "revoked") {
		t.Error(refusal)
	}
	s.run("recover --dir data", 0)
	s.run("status --dir kestrel-ada", 1)
	s.run("site revoke ada --undo --dir data", 0)
	s.run("status --dir kestrel-ada", 0)
	s.eventually("the store take her back", func() bool { return s.storeAnswers("kestrel-ada")() })
	s.run("site revoke operator --dir kestrel-ada", 0)
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)

	up = s.start("up --dir data") // which needs no user's credentials
	s.await(up, "ready: ")
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)
}

// dialStore connects to a store as a user, or returns nil.
func (s scratch) dialStore(folder string) net.Conn {
	layout, err := sitefile.Load(s.path(folder + "/" + site.FileName))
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
func (s scratch) storeAnswers(folder string) func() bool {
	socket := s.dialStore(folder)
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
