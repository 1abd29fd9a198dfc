package link

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"
	"regexp"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

var (
	key    = bytes.Repeat([]byte{0x0b}, 32)
	caller = site.Node{Host: "127.0.0.9"}
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// greet tells each admitted peer its address, and hangs up.
func greet(t *testing.T, l net.Listener) string {
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			_, _ = io.WriteString(conn, conn.RemoteAddr().(*net.TCPAddr).IP.String())
			_ = conn.Close()
		}
	}()
	return l.Addr().String()
}

func expectGreeting(t *testing.T, conn net.Conn, err error) {
	if err != nil {
		t.Error(err)
		return
	}
	defer func() { _ = conn.Close() }()
	if got, err := io.ReadAll(conn); string(got) != caller.Host {
		t.Errorf("greeted as %q, %v", got, err)
	}
}

func TestManyPeersPassASilentOneAndTheAddressIsFreeAtOnce(t *testing.T) {
	l, err := Listen("127.0.0.1:0", key)
	must(t, err)
	addr := greet(t, l)
	silent, err := net.Dial("tcp", addr)
	must(t, err)
	var all sync.WaitGroup
	for range 500 {
		all.Go(func() {
			conn, err := Dial(t.Context(), caller, addr, key)
			expectGreeting(t, conn, err)
		})
	}
	all.Wait()
	must(t, l.Close())
	if got, _ := io.ReadAll(silent); len(got) != 0 {
		t.Errorf("the silent peer was sent %q", got)
	}
	must(t, silent.Close())
	l, err = Listen(addr, key)
	must(t, err)
	must(t, l.Close())
}

func TestWrongKeyIsNamed(t *testing.T) {
	l, err := Listen("127.0.0.1:0", key)
	must(t, err)
	if _, err := Dial(t.Context(), caller, greet(t, l), []byte("another")); !errors.Is(err, ErrWrongKey) {
		t.Errorf("got %v", err)
	}
}

func TestDialEndsWithItsContext(t *testing.T) {
	l, err := ListenTCP("127.0.0.1:0")
	must(t, err)
	defer func() { _ = l.Close() }()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		if conn, err := l.Accept(); err == nil {
			cancel()
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	if _, err := Dial(ctx, caller, l.Addr().String(), key); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestTLS(t *testing.T) {
	dir := t.TempDir()
	must(t, credentials.Create(dir))
	creds, err := credentials.Load(dir, credentials.Node)
	must(t, err)
	l, err := ListenTLS("127.0.0.1:0", creds.ServerTLS())
	must(t, err)
	conn, err := DialTLS(t.Context(), caller, greet(t, l), creds.ClientTLS())
	expectGreeting(t, conn, err)
}

type script struct {
	io.Reader
	io.Writer
}

// The manual's example is the golden copy of the handshake.
func TestDocumentedExample(t *testing.T) {
	page, err := os.ReadFile("../../../docs/formats/link.md")
	must(t, err)
	example := map[string][]byte{}
	for _, m := range regexp.MustCompile(`(?m)^([a-z ]+?) +([0-9a-f]{64})$`).FindAllSubmatch(page, -1) {
		example[string(m[1])], _ = hex.DecodeString(string(m[2]))
	}
	fromCaller := append(example["caller hello"], example["caller proof"]...)
	fromListener := append(example["listener hello"], example["listener proof"]...)
	var called, answered bytes.Buffer
	must(t, call(script{bytes.NewReader(fromListener), &called}, example["key"], example["caller hello"]))
	must(t, answer(script{bytes.NewReader(fromCaller), &answered}, example["key"], example["listener hello"]))
	if !bytes.Equal(called.Bytes(), fromCaller) || !bytes.Equal(answered.Bytes(), fromListener) {
		t.Errorf("caller sent %x, listener %x", called.Bytes(), answered.Bytes())
	}
	if err := answer(script{bytes.NewReader(fromCaller), io.Discard}, example["key"], newHello()); !errors.Is(err, ErrWrongKey) {
		t.Errorf("a repeat of an old handshake: %v", err)
	}
}

func FuzzHandshake(f *testing.F) {
	f.Add(append(newHello(), make([]byte, 32)...))
	f.Add([]byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		for _, side := range []func(io.ReadWriter, []byte, []byte) error{call, answer} {
			if side(script{bytes.NewReader(sent), io.Discard}, key, newHello()) == nil {
				t.Error("admitted without the key")
			}
		}
	})
}

func TestAFailedDialTellsAHaltedProcessFromASilentMachine(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0") // it never answers, like a process that is paused
	must(t, err)
	dial := func(ctx context.Context) error {
		_, err := Dial(ctx, caller, l.Addr().String(), key)
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		if conn, err := l.Accept(); err == nil {
			_, _ = conn.Read(make([]byte, 1)) // the handshake has begun
			cancel()
			<-t.Context().Done()
			_ = conn.Close()
		}
	}()
	paused, unconnected := dial(ctx), dial(ctx)
	must(t, l.Close())
	if dead := dial(t.Context()); !MachineAnswered(paused) || !MachineAnswered(dead) || unconnected == nil || MachineAnswered(unconnected) {
		t.Errorf("the errors are %v for a paused process, %v for a dead one, and %v with no connection", paused, dead, unconnected)
	}
}
