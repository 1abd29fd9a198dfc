package cli

import (
	"context"

	"valmont.example/kestrel/internal/control"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/storeclient"
)

// runControl runs a control node, and lends it a transfer's checks of a destination.
func runControl(ctx context.Context, env node.Env) error {
	claims := freeing.NewClaims(ctx)
	return control.RunWith(ctx, env, func(ctx context.Context, request userapi.Free) error {
		client := userapi.NewClient(env.Site, env.Credentials)
		reader, err := archive.NewReader(ctx, env.Site, client, storeclient.ForReader(env.Site, env.Credentials))
		if err == nil {
			defer reader.Close()
			c := verify.Config{Reader: reader, Run: request.Run, NodeDirs: []string{env.Site.Dir}, Workers: archive.BlocksAtOnce(), Notice: func(string, ...any) {}}
			if _, c.Policy, err = sitesPlaces(ctx, client); err == nil {
				err = claims.Check(ctx, c, request.Blocks)
			}
		}
		if archive.Away(err) && ctx.Err() == nil {
			return rpc.ErrNotReady.With("the copies cannot be checked yet: %v", err)
		}
		return err
	})
}
