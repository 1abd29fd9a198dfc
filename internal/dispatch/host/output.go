package host

import (
	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// Output is what a Node wants sent.
type Output struct {
	// Messages are for builders, in order.
	Messages []Message
	// CallAll asks for a call to every readout at once, because there is news or a question. CallAgain asks for another
	// call to the readout that was just heard.
	CallAll, CallAgain bool
	// StepNow means that the next step must not wait for its time.
	StepNow bool
	// Summon is the farm nodes whose builders are to be called here.
	Summon []site.Node
	// Counts holds the dispatcher's counts of the events of Fill.
	dispatch.Counts
	Fill ids.Fill
}

// Message is one thing to send to a builder: a Setup if that is set, the end of the connection if Close is set, and
// otherwise an Order.
type Message struct {
	dispatch.Order
	Setup *wire.Setup
	Close bool
}

// Output returns what has become due since it was last called. It is valid until the next call of any method.
func (n *Node) Output() Output {
	out := n.out
	if n.lead != nil && n.lead.session.fill != nil {
		s := n.lead.session
		out.Fill, out.Counts, s.dispatcher.Counts = s.fill.id.Number, s.dispatcher.Counts, dispatch.Counts{}
	}
	if out.CallAll && n.lead != nil {
		n.lead.news++
	}
	n.out = Output{Messages: out.Messages[:0]}
	return out
}

func (s *session) send(m Message) { s.lead.node.out.Messages = append(s.lead.node.out.Messages, m) }
