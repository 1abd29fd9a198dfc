package control

import (
	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site/signalsums"
	"valmont.example/kestrel/internal/siteversion"
)

// pinScenario reads the checksums of a new fill's signal files, outside the ledger's lock. The function that it returns
// adds them to the request, or says why the fill cannot start.
func pinScenario(request userapi.StartRun) func(*ledger.Ledger, *userapi.StartRun) error {
	pinned := request.Scenario
	var err error
	if !request.Next {
		pinned, err = signalsums.AddTo(pinned)
	}
	return func(lg *ledger.Ledger, request *userapi.StartRun) error {
		if lg.SiteVersion() < siteversion.Fourth {
			return nil
		} else if err != nil {
			return lacksSignals(err)
		}
		request.Scenario = pinned
		return nil
	}
}

// checkHasSignals refuses an upgrade after which no fill of the synthetic detector could start.
func (l *leader) checkHasSignals() error {
	if !l.site.Synthetic() {
		return nil
	}
	if _, err := signalsums.AddTo(l.site.ScenarioText); err != nil {
		return lacksSignals(err)
	}
	return nil
}

func lacksSignals(err error) error {
	return rpc.ErrInvalid.With("control's nodes need the scenario's signal files, to record which a run plays: %v", err)
}
