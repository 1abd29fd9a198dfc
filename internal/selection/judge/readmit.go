package judge

import (
	"context"
	"fmt"

	"valmont.example/kestrel/internal/selection/menu"
)

// Readmit says whether a stored menu may come into force, since an earlier version of Kestrel may have stored it by other
// rules. ownBoards is as for [Admit]. On such a site each instance needs a fingerprint. Readmit returns those that the menu
// lacks, which must be stored with it first.
func Readmit(ctx context.Context, m *menu.Menu, ownBoards bool) (lacking map[string]string, err error) {
	if err := Check(ctx, m); err != nil {
		return nil, err
	}
	instances := m.Unfingerprinted()
	if _, err := Admit(m, ownBoards); err != nil || !ownBoards || len(instances) == 0 {
		return nil, err
	}
	bare := *m
	bare.Fingerprints, lacking = nil, map[string]string{}
	all, err := Fingerprints(ctx, &bare)
	if err != nil {
		return nil, err
	}
	for _, instance := range instances {
		name := m.FingerprintName(instance)
		taken := menu.FingerprintIn(all, name)
		if !taken.Binding() || m.StoredFingerprint(instance).Hash != "" { // a fatal one must stay, since replay goes by it
			return nil, fmt.Errorf("it was stored without a fingerprint for algorithm %s, so a node with another model would go unnoticed; "+
				"store it afresh under a new version, which any change to a cut or constant gives", name)
		}
		taken.AddTo(lacking, name)
	}
	return lacking, nil
}
