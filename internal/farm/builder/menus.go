package builder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

const (
	// menuSources is how many readouts are asked for a menu before control is.
	menuSources = 3
	// menuTimeout is the time that each is given.
	menuTimeout = 3 * time.Second
)

// fetchMenu gets the text of a menu that a setup only names. Readouts are asked first, since control may be down.
func (b *Builder) fetchMenu(ctx context.Context, version string) ([]byte, error) {
	for _, readout := range rand.Perm(len(b.readouts))[:min(len(b.readouts), menuSources)] {
		if text, err := b.askForMenu(ctx, b.fetcher.Address(readout), version); err == nil && len(text) > 0 {
			return text, nil
		}
	}
	stored, err := b.Control.Menu(ctx, version)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("the backlog needs menu %s, which the readouts lack and control does not give: %w", version, err)
	}
	return stored.Text, err
}

func (b *Builder) askForMenu(ctx context.Context, readout site.Node, version string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, menuTimeout)
	defer cancel() // which closes the connection
	conn, err := b.Dial(ctx, readout, wire.Hello{Purpose: wire.ForMenus})
	if err == nil {
		err = wire.Send(conn, wire.JSON(wire.KindMenu, version), menuTimeout)
	}
	if err != nil {
		return nil, err
	}
	return wire.ReadJSON[[]byte](wire.NewReader(conn), wire.KindMenu)
}
