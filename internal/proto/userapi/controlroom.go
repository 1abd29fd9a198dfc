package userapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// PastQuery says how far to look back.
type PastQuery struct {
	Span time.Duration `json:"span_ns"` // 0: MaxPast
}

// Past returns the trends, alarms, runs and changes of the last span.
func (c *Client) Past(ctx context.Context, span time.Duration) (model.Past, error) {
	return rpc.Do(ctx, c.conn, CallPast, PastQuery{span}, 0)
}

// Alarms returns the last two thousand alarms, in order of their start.
func (c *Client) Alarms(ctx context.Context) ([]model.AlarmRecord, error) {
	return rpc.Do(ctx, c.conn, CallAlarms, rpc.None{}, 0)
}

// AlarmRef names an alarm.
type AlarmRef struct {
	Name string `json:"name"`
	// Usual, for board_changed or histogram_changed, says that the change was meant, so that the next run takes it as usual.
	Usual bool `json:"usual,omitempty"`
}

// Acknowledge says that the caller has seen an alarm. That holds until it ends or gets worse.
func (c *Client) Acknowledge(ctx context.Context, name string) error {
	return c.AcknowledgeAs(ctx, AlarmRef{Name: name})
}

// AcknowledgeAs is Acknowledge with all the request's fields.
func (c *Client) AcknowledgeAs(ctx context.Context, alarm AlarmRef) error {
	return rpc.Tell(rpc.AsOneCommand(ctx), c.conn, CallAcknowledge, alarm)
}

// Lines returns the rate of each line, in the menu's order.
func (c *Client) Lines(ctx context.Context) ([]model.LineRate, error) {
	return rpc.Do(ctx, c.conn, CallLines, rpc.None{}, 0)
}

// Status returns the state of the whole cluster.
func (c *Client) Status(ctx context.Context) (model.Status, error) {
	return rpc.Do(ctx, c.conn, CallStatus, rpc.None{}, 0)
}
