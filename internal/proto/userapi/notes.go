package userapi

import (
	"context"

	"valmont.example/kestrel/internal/proto/rpc"
)

// MaxNoteBytes bounds one note.
const MaxNoteBytes = 1 << 20

// Note is a message between the machines of one fill. Notes live in the leader's
// memory alone, so a sender repeats its note until it is no longer needed.
type Note struct {
	Topic string `json:"topic"`
	Host  string `json:"host"`
	Data  []byte `json:"data"`
}

// NoteQuery names a topic.
type NoteQuery struct {
	Topic string `json:"topic"`
}

// PutNote replaces the host's note on a topic.
func (c *Client) PutNote(ctx context.Context, note Note) error {
	return rpc.Tell(ctx, c.conn, CallPutNote, note)
}

// Notes returns the notes on a topic, in order of host.
func (c *Client) Notes(ctx context.Context, topic string) ([]Note, error) {
	return rpc.Do(ctx, c.conn, CallNotes, NoteQuery{topic}, 0)
}
