// Package boardtest is a readout for the tests of feeders. It speaks over a pipe, so it can be in a synctest bubble.
package boardtest

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Readout keeps all that its newest connection has sent.
type Readout struct {
	testing.TB
	// Advice goes with each welcome.
	Advice board.Advice

	mu   sync.Mutex
	conn net.Conn
	got  Received
}

// Received is a connection's messages, each kind in order.
type Received struct {
	Joins       []board.Mark
	Packets     []board.Packet
	Marks, Ends []board.Mark
}

// Dial is a feeder's way to the readout.
func (r *Readout) Dial(context.Context) (net.Conn, error) {
	near, far := net.Pipe()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.conn, r.got = near, Received{}
	go func() {
		for header := make([]byte, board.HeaderBytes); ; {
			if _, err := io.ReadFull(near, header); err != nil {
				return
			}
			kind, size := board.Header(header)
			message := append(slices.Clone(header), make([]byte, size)...)
			if _, err := io.ReadFull(near, message[board.HeaderBytes:]); err == nil {
				r.take(kind, message)
			}
		}
	}()
	return far, nil
}

func (r *Readout) take(kind uint32, message []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var mark board.Mark
	var p board.Packet
	_, err := binary.Decode(message[board.HeaderBytes:], binary.LittleEndian, &mark)
	switch kind {
	case board.KindMark:
		r.got.Marks = append(r.got.Marks, mark)
	case board.KindJoined:
		r.got.Joins = append(r.got.Joins, mark)
	case board.KindEnd:
		r.got.Ends = append(r.got.Ends, mark)
	case board.KindPacket:
		p, err = board.ParsePacket(message)
		r.got.Packets = append(r.got.Packets, p)
	}
	if err != nil {
		r.Error(err)
	}
}

// Got waits until the feeder is idle, and returns what it has sent.
func (r *Readout) Got() Received {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.got
}

func (r *Readout) link() net.Conn {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conn
}

func (r *Readout) must(_ int, err error) {
	if err != nil {
		r.Fatal(err)
	}
	synctest.Wait()
}

// Welcome announces a fill.
func (r *Readout) Welcome(fill model.Fill, status board.Status) {
	settings, err := json.Marshal(struct {
		model.Fill
		board.Advice
	}{fill, r.Advice})
	r.must(0, err)
	welcome := board.Welcome{Magic: [4]byte([]byte(board.Magic)), Version: board.Version, Fill: fill.Number, StartUnixNs: fill.Start.UnixNano(), BlockNs: int64(fill.Block)}
	r.must(r.link().Write(board.Encode(board.KindWelcome, welcome, status, settings)))
}

// Tell sends a fill's status.
func (r *Readout) Tell(fill ids.Fill, status board.Status) {
	r.must(r.link().Write(board.Encode(board.KindStatus, status, uint64(fill))))
}

// HangUp ends the connection.
func (r *Readout) HangUp() { r.must(0, r.link().Close()) }
