package drive

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// Message kinds of docs/formats/board-protocol.md.
const (
	kindHello    = 1
	kindFragment = 2
	kindMark     = 3
	kindEnd      = 4
	kindWelcome  = 101
	kindStatus   = 102
	kindError    = 103
)

const (
	welcomeBytes  = 80
	statusBytes   = 48
	maxReplyBytes = 1 << 16
)

var le = binary.LittleEndian

// A refusal is an error message from a readout.
type refusal struct {
	code uint32
	text string
}

func (r refusal) Error() string { return fmt.Sprintf("error %d: %s", r.code, r.text) }

// dialFeed connects to a readout and says hello.
func dialFeed(ctx context.Context, n record.Node, key []byte) (net.Conn, error) {
	dialer := net.Dialer{Timeout: 2 * time.Second}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(n.Host, fmt.Sprint(n.Port+2)))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(10*time.Second)), greet(conn, key)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// greet does the handshake of docs/formats/link.md, and sends hello behind it.
func greet(conn io.ReadWriter, key []byte) error {
	hello := []byte("KSTL\x01\x00\x00\x00" + rand.Text()[:24])
	if _, err := conn.Write(hello); err != nil {
		return err
	}
	reply := make([]byte, 64)
	if _, err := io.ReadFull(conn, reply); err != nil {
		return err
	}
	proof := func(label string) []byte {
		mac := hmac.New(sha256.New, key)
		mac.Write(slices.Concat([]byte(label), hello, reply[:32]))
		return mac.Sum(nil)
	}
	if !hmac.Equal(reply[32:], proof("listener")) {
		return errors.New("the readout holds another key")
	}
	_, err := conn.Write(append(appendHead(proof("caller"), kindHello, 8), "KBRD\x01\x00\x00\x00"...))
	return err
}

func appendHead(dst []byte, kind uint32, bodyBytes int) []byte {
	return le.AppendUint32(le.AppendUint32(dst, kind), uint32(bodyBytes))
}

func appendMark(dst []byte, kind uint32, t time.Duration, id uint64) []byte {
	return le.AppendUint64(le.AppendUint64(appendHead(dst, kind, 16), uint64(t)), id)
}

// readReply reads the body of a message of the given kind and size. An error message gives a refusal.
func readReply(r io.Reader, kind uint32, size int) ([]byte, error) {
	var head [8]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	got, length := le.Uint32(head[:]), le.Uint32(head[4:])
	if length > maxReplyBytes {
		return nil, fmt.Errorf("a message of %d bytes", length)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	if got == kindError && length >= 4 {
		return nil, refusal{le.Uint32(body), string(body[4:])}
	}
	if got != kind || len(body) != size {
		return nil, fmt.Errorf("a message of kind %d with %d bytes, where kind %d was due", got, length, kind)
	}
	return body, nil
}

func parseStatus(readout string, body []byte) record.Status {
	return record.Status{
		Readout: readout, At: time.Now(),
		NextBlock: le.Uint64(body), TakenNs: le.Uint64(body[8:]), TakenID: le.Uint64(body[16:]),
		ReleasedBelow: le.Uint64(body[24:]), StopBlock: le.Uint64(body[32:]), Ended: le.Uint64(body[40:]),
	}
}
