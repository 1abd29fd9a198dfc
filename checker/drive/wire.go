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

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// Message kinds of docs/formats/board-protocol.md.
const (
	kindHello    = 1
	kindFragment = 2
	kindMark     = 3
	kindEnd      = 4
	kindPacket   = 5
	kindWelcome  = 101
	kindStatus   = 102
	kindError    = 103
)

const (
	welcomeBytes  = 80 // at least
	statusBytes   = 48 // without the run
	maxReplyBytes = 1 << 20
)

var le = binary.LittleEndian

// A refusal is an error message from a readout.
type refusal struct {
	code uint32
	text string
}

func (r refusal) Error() string { return fmt.Sprintf("error %d: %s", r.code, r.text) }

// dialFeed connects to a readout and says hello.
func dialFeed(ctx context.Context, n record.Node, key, hello []byte) (net.Conn, error) {
	dialer := net.Dialer{Timeout: 2 * time.Second}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(n.Host, fmt.Sprint(n.Port+2)))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(10*time.Second)), greet(conn, key, hello)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// greet does the handshake of docs/formats/link.md, and sends hello behind it.
func greet(conn io.ReadWriter, key, message []byte) error {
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
	_, err := conn.Write(append(proof("caller"), message...))
	return err
}

// hello asks for all the readout's boards.
func (f *feeder) hello() []byte {
	if f.way == record.Version1 {
		return append(appendHead(nil, kindHello, 8), "KBRD\x01\x00\x00\x00"...)
	}
	message := append(appendHead(nil, kindHello, 24), "KBRD\x02\x00\x00\x00\x00\x00\x00\x00"...)
	return le.AppendUint64(le.AppendUint16(le.AppendUint16(message, uint16(f.lane)), uint16(f.lanes)), 0)
}

func appendHead(dst []byte, kind uint32, bodyBytes int) []byte {
	return le.AppendUint32(le.AppendUint32(dst, kind), uint32(bodyBytes))
}

// setLength completes the head of the message that begins at start.
func setLength(dst []byte, start int) []byte {
	le.PutUint32(dst[start+4:], uint32(len(dst)-start-8))
	return dst
}

// appendMark appends the mark at a beam time, which is the end if the run ends there.
func (r *run) appendMark(dst []byte, t time.Duration, way record.Way) []byte {
	start, kind := len(dst), uint32(kindMark)
	if r.endsAt(t) {
		kind = kindEnd
	}
	dst = le.AppendUint64(le.AppendUint64(appendHead(dst, kind, 0), uint64(t)), r.Beam.Next(t))
	if way != record.Version1 {
		dst = le.AppendUint64(dst, uint64(r.Beam.Run))
	}
	return setLength(dst, start)
}

// appendBadMessage appends, behind the mark at t, a message that a feeder with a bug might send.
func (r *run) appendBadMessage(dst []byte, t time.Duration, way record.Way) []byte {
	start := len(dst)
	switch t / markEvery % 3 {
	case 0: // a mark that goes back in time and on in ID
		dst = r.appendMark(dst, t, way)
		le.PutUint64(dst[start+8:], uint64(t-1))
		le.PutUint64(dst[start+16:], r.Beam.Next(t)+1)
		return dst
	case 1: // a packet that is shorter than its header
		return append(appendHead(dst, kindPacket, 16), make([]byte, 16)...)
	}
	return append(appendHead(dst, 77, 8), make([]byte, 8)...) // a kind that does not exist
}

// appendEvents appends the events [first, end) as one packet, or as version 1's messages.
func (r *run) appendEvents(dst []byte, first, end uint64, served beam.Boards, way record.Way) []byte {
	if first >= end {
		return dst
	}
	if way != record.Version1 {
		return r.appendPacket(dst, first, end, served)
	}
	for id := first; id < end; id++ {
		if data := r.Beam.AppendSent(nil, id, served); len(data) > 0 {
			dst = append(le.AppendUint64(appendHead(dst, kindFragment, 8+len(data)), id), data...)
		}
	}
	return dst
}

// appendPacket follows docs/formats/ring.md.
func (r *run) appendPacket(dst []byte, first, end uint64, served beam.Boards) []byte {
	start, events := len(dst), int(end-first)
	dst = le.AppendUint32(le.AppendUint32(appendHead(dst, kindPacket, 0), r.Beam.Run), uint32(events))
	for _, field := range []uint64{uint64(r.Start.UnixNano()), first, uint64(r.Beam.Time(first)), uint64(r.Beam.Time(end - 1))} {
		dst = le.AppendUint64(dst, field)
	}
	ends := len(dst)
	dst = append(dst, make([]byte, 4*(events+events%2))...)
	data := len(dst)
	for i := range events {
		dst = r.Beam.AppendSent(dst, first+uint64(i), served)
		le.PutUint32(dst[ends+4*i:], uint32(len(dst)-data))
	}
	return setLength(dst, start)
}

// readReply reads a welcome or a status. An error message gives a refusal.
func readReply(r io.Reader) (kind uint32, body []byte, err error) {
	var head [8]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, nil, err
	}
	kind, length := le.Uint32(head[:]), le.Uint32(head[4:])
	if length > maxReplyBytes {
		return 0, nil, fmt.Errorf("a message of %d bytes", length)
	}
	body = make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return 0, nil, err
	}
	switch {
	case kind == kindError && length >= 4:
		return 0, nil, refusal{le.Uint32(body), string(body[4:])}
	case kind == kindWelcome && length >= welcomeBytes, kind == kindStatus && length >= statusBytes:
		return kind, body, nil
	}
	return 0, nil, fmt.Errorf("a message of kind %d with %d bytes", kind, length)
}

func parseStatus(readout string, body []byte) record.Status {
	return record.Status{
		Readout: readout, At: time.Now(),
		NextBlock: le.Uint64(body), TakenNs: le.Uint64(body[8:]), TakenID: le.Uint64(body[16:]),
		ReleasedBelow: le.Uint64(body[24:]), StopBlock: le.Uint64(body[32:]), Ended: le.Uint64(body[40:]),
	}
}
