package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestAnEditOfHistogramsSurvivesARecovery(t *testing.T) {
	r := newRig(t, 2)
	r.PutMenu("op", model.Menu{Version: "plotted", Text: []byte("first")}, r.clock)
	r.pass(time.Second)
	r.must(r.EditHistograms("op", HistogramEdit{Version: "plotted", Family: "plotted", Own: []byte("first"), Watch: []byte("second")}, r.clock))
	r.pass(time.Second)
	r.restore(nil)
	r.recover()
	if got, _ := r.FamilyHistograms("plotted"); string(got.Watch) != "second" || len(got.Earlier) != 1 || string(got.Earlier[0].Watch) != "first" {
		t.Errorf("after a recovery the histograms are %+v", got)
	}
}
