package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestALostOnlyCopyCountsFromAnyTurnAndOnlyAReadBackEndsIt(t *testing.T) {
	r, request := transferred(t)
	m, last := withMovers(r), request.Blocks[2]
	delete(request.Blocks, 2)
	m.tryFree(request, 10*time.Second)
	request.Blocks[2] = last
	m.report("mover-0")
	m.wantHolder("mover-1", 2*tracker.SilentAfter, "mover-1")
	m.copied("mover-1", cloudURL, 3)
	m.copied("mover-1", tapeURL, 3)

	ousted := m.reports["mover-0"]
	ousted.Losses, ousted.Lost = map[string]string{tapeURL: "spoiled"}, []nodeapi.LostBlocks{{Run: 1, URL: tapeURL, Blocks: ids.Of(ids.One(1))}}
	m.report("mover-0")
	request.Turn = m.report("mover-1").Turn // which still says that the file is there
	m.wantNotFreed(request, "has lost a file")
	_, err := m.TrustDestinations("op", m.clock)
	m.must(err)
	m.wantNotFreed(request, "block 1 of run 1, which is freed")
	command := request
	command.Turn = 0
	m.wantNotFreed(command, "nothing is freed beside it")

	m.copied("mover-1", tapeURL, 3)
	if !m.tryFree(request, 10*time.Second) {
		t.Error("freeing does not go on after the file has been read back")
	}
}

func TestACommandFreesNothingIntoADestinationThatIsNotTrusted(t *testing.T) {
	r, request := transferred(t)
	m := withMovers(r)
	lose := func(url string) {
		m.report("mover-0")
		m.reports["mover-0"].Losses = map[string]string{url: "spoiled"}
		m.report("mover-0")
		m.reports["mover-0"].Losses = nil
	}
	lose(tapeURL)
	m.wantNotFreed(request, "transfer trust")
	_, err := m.TrustDestinations("op", m.clock)
	m.must(err)
	if lose(cloudURL); !m.tryFree(request, 10*time.Second) {
		t.Error("another destination's loss stops the command")
	}
}
