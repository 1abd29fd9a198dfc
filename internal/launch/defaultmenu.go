package launch

import (
	"context"
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

// OfferMenu puts the scenario's menu in force on a site that has none. Control does so only if that is still true when
// the request arrives. A site with its own boards gets no such menu, unless its file asks for the toy by giving a scenario.
func OfferMenu(ctx context.Context, control *userapi.Client, s *sitefile.File) error {
	if !s.HasDefaultMenu() {
		return nil
	}
	if _, err := control.Menu(ctx, ""); !errors.Is(err, rpc.ErrNotFound) {
		return err
	}
	stored, err := control.PutMenuFile(ctx, userapi.MenuFile{Name: "the scenario's menu", Text: MenuText(s.Scenario, 0), Release: menu.BuiltIn})
	if err == nil {
		err = control.OfferMenu(ctx, stored.Version)
	}
	return err
}

// MenuText is a variant of the scenario's menu. Variant 0 starts a run.
func MenuText(sc scenario.Scenario, variant int) []byte {
	switch {
	case !sc.Menu.None && sc.Menu.Summaries:
		return withHistograms(reco.WithScouting(reco.ReferenceMenu(variant, sc.Bad.Traps())), sc.Menu.Histograms)
	case !sc.Menu.None:
		return withHistograms(reco.ReferenceMenu(variant, sc.Bad.Traps()), sc.Menu.Histograms)
	case variant == 0:
		return menu.None
	}
	return fmt.Appendf(nil, "name: none-%d\n", variant)
}
