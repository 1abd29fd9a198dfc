package monitor

import (
	"slices"

	"valmont.example/kestrel/internal/proto/model"
)

// theHold is the party at fault when an operator's hold on stage two has filled the buffer.
var theHold = model.Party{Kind: model.PartyOperator, Name: "the hold on stage two"}

// relief tells the crew what to do about the parties that hold events up.
func (o *observation) relief(parties []model.Party) string {
	var down []string
	for _, n := range o.Nodes {
		if o.late(n) && slices.Contains(parties, model.Party{Kind: model.PartyNode, Name: n.Name}) {
			down = append(down, n.Name)
		}
	}
	is := func(kind model.PartyKind) bool { return len(parties) > 0 && parties[0].Kind == kind }
	switch held := slices.Contains(parties, theHold); {
	case held && o.howToResume() != "":
		return o.howToResume()
	case held:
		return "Stage two has been resumed, and is working off its backlog."
	case len(parties) > 0 && slices.Equal(parties, o.awaitedJob()):
		return checkTheJob
	case len(down) > 0:
		return "Bring back " + someOf(down) + "."
	case len(parties) == 0:
		return "The cause is unknown. If this lasts, look at the network's links and at the machines' load, or lower the rate."
	case is(model.PartyFeeder):
		return "Restart the feeder or driver."
	case is(model.PartyAlgorithm):
		return "Switch the lines that need that algorithm off, with `kestrel menu off`."
	}
	return "If this lasts, add nodes of the kind that is short, switch to a tighter menu, or lower the rate."
}
