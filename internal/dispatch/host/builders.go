package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// heardQueue is the number of builders' messages that may wait for the node. It also bounds how many the node takes at
// once.
const heardQueue = 1024

// word is a message from a builder, on its way to the node.
type word struct {
	came time.Time
	take func(*Node, time.Time)
}

// hear passes the builders' messages to the node until ctx ends, and takes all that are waiting under one lock. If each
// connection took the lock itself, thousands of them would spend their time handing it over.
func (s *Server) hear(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case oldest := <-s.heard:
			s.act(func(n *Node, now time.Time) {
				n.Queued(now.Sub(oldest.came))
				oldest.take(n, now)
				for range len(s.heard) {
					(<-s.heard).take(n, now)
				}
			})
		}
	}
}

func (s *Server) tell(ctx context.Context, take func(*Node, time.Time)) {
	select {
	case s.heard <- word{time.Now(), take}:
	case <-ctx.Done():
	}
}

// summon asks a farm node's builder to come to this dispatcher. The builder answers on the same connection as if it had
// dialled, so it leaves its old dispatcher only for one that it can reach. A builder that cannot be reached comes by
// itself later. answered is called once the builder has answered.
func (s *Server) summon(ctx context.Context, farmNode site.Node, answered func()) {
	conn, hangUp, err := s.connect(ctx, farmNode, wire.ForSummons)
	if wrong, is := errors.AsType[wire.WrongPeerError](err); is && wrong.Found.Role == site.Farm {
		conn, hangUp, err = s.connect(ctx, wrong.Found, wire.ForSummons) // control has given it another number than the site file does
	}
	if err != nil {
		return
	}
	defer hangUp()
	giveUp := time.AfterFunc(AnswerWithin, hangUp)
	if wire.Send(conn, wire.JSON(wire.KindSummons, s.Node), AnswerWithin) != nil {
		return
	}
	in := wire.NewReader(conn)
	if hello, err := wire.ReadJSON[wire.Hello](in, wire.KindHello); giveUp.Stop() && err == nil {
		answered()
		_ = s.ServeBuilder(ctx, conn, in, hello) // it ends with the connection
	}
}

// ServeBuilder serves the connection of a builder that wants slices. If this node does not dispatch, it redirects the
// builder.
func (s *Server) ServeBuilder(ctx context.Context, conn *link.Socket, in *wire.Reader, hello wire.Hello) error {
	connected, stop := context.WithCancel(ctx)
	defer stop()
	var (
		builder *dispatch.Builder
		out     *wire.Outbox
		instead site.Node
	)
	s.askOwnReadout()
	s.act(func(n *Node, now time.Time) {
		if builder = n.Join(now, hello.From, hello.SliceBytes); builder == nil {
			instead = n.Dispatcher(now)
			return
		}
		out = wire.NewOutbox(connected, conn)
		s.outboxes[builder] = out
	})
	if builder == nil {
		return wire.Send(conn, wire.JSON(wire.KindRedirect, instead), AnswerWithin)
	}
	defer s.tell(ctx, func(n *Node, now time.Time) {
		n.Leave(now, builder)
		delete(s.outboxes, builder)
	})
	for {
		kind, body, err := in.Next()
		if err == nil {
			err = s.hearBuilder(ctx, builder, out, kind, body)
		}
		if err != nil {
			return err
		}
	}
}

// askOwnReadout finds out who dispatches now. A node that is far down the line may not have asked for seconds.
func (s *Server) askOwnReadout() {
	var call wire.Call
	var due bool
	s.act(func(n *Node, now time.Time) {
		if s.local != nil && !n.Dispatching() && n.standbyPeriod() > standbyStepEvery {
			call, _, due = n.CallFor(now, s.Node.Index)
		}
	})
	if due {
		status := s.local(&call)
		s.act(func(n *Node, now time.Time) { n.Hear(now, s.Node.Index, &status) })
	}
}

func (s *Server) hearBuilder(ctx context.Context, builder *dispatch.Builder, out *wire.Outbox, kind wire.Kind, body []byte) error {
	switch kind {
	case wire.KindPing:
		out.Post(wire.JSON(wire.KindPing, 0))
		s.tell(ctx, func(n *Node, now time.Time) { n.Ping(now, builder) })
		return nil
	case wire.KindReport:
		report, err := wire.DecodeReport(body)
		if err == nil {
			s.tell(ctx, func(n *Node, now time.Time) { n.Report(now, builder, report) })
		}
		return err
	case wire.KindHandover:
		handover, err := wire.DecodeHandover(body)
		if err == nil {
			s.tell(ctx, func(n *Node, now time.Time) { n.TakeOver(now, builder, handover) })
		}
		return err
	case wire.KindObstacles:
		return tellJSON(ctx, s, body, func(n *Node, _ time.Time, obstacles wire.Obstacles) { n.Hinder(builder, obstacles) })
	case wire.KindEpoch:
		return tellJSON(ctx, s, body, func(n *Node, _ time.Time, theirs model.Epoch) {
			if theirs.After(n.Epoch()) {
				out.Post(wire.JSON(wire.KindEpoch, n.Epoch()))
			}
		})
	case wire.KindOrders:
		return tellJSON(ctx, s, body, (*Node).Adopt)
	}
	return fmt.Errorf("%w: kind %d from a builder", wire.ErrMalformed, kind)
}

// tellJSON decodes one of a builder's rare messages, and passes it to the node.
func tellJSON[T any](ctx context.Context, s *Server, body []byte, take func(*Node, time.Time, T)) error {
	var message T
	err := json.Unmarshal(body, &message)
	if err == nil {
		s.tell(ctx, func(n *Node, now time.Time) { take(n, now, message) })
	}
	return err
}

// post sends a message to its builder. The caller holds the lock.
func (s *Server) post(m *Message) {
	switch out := s.outboxes[m.To]; {
	case out == nil: // it has left since
	case m.Close:
		out.Close()
	case m.Setup != nil:
		if m.Setup != s.setup {
			s.setup, s.setupFrame = m.Setup, wire.JSON(wire.KindSetup, m.Setup)
		}
		out.Post(s.setupFrame)
	case m.Cancel:
		out.Post(wire.JSON(wire.KindCancel, m.Attempt))
	default:
		out.Post(m.Append(nil))
	}
}
