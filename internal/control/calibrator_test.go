package control

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestACalibratorCanChangeNothingButPayloads(t *testing.T) {
	job := credentials.Identity{Name: "job", Role: credentials.Calibrator}
	var s server
	s.routes()
	for _, call := range s.calls {
		if want := call.Access == rpc.ForReaders || strings.HasPrefix(call.Path, "/v1/conditions/"); allowed(call.Access, job) != want {
			t.Errorf("a calibrator may call %s: %v", call.Path, !want)
		}
	}

	c, ctx, kit := newCluster(t), t.Context(), filepath.Join(t.TempDir(), "job")
	c.want(credentials.Issue(c.site.Credentials, job, time.Hour, kit), nil)
	calibrator := nodeapi.NewClient(c.site, must(credentials.LoadUser(kit)), site.Node{})
	defer calibrator.Close()
	c.want(calibrator.Hold(ctx, userapi.Hold{Run: 1, Held: true}), rpc.ErrForbidden)
	c.want(errOf(c.reader.GivePayload(ctx, userapi.GivePayload{})), rpc.ErrForbidden)
	code := newRelease(t, "week1", "a")
	c.want(errOf(calibrator.PutRelease(ctx, code)), rpc.ErrForbidden)
	c.want(errOf(calibrator.StorePayload(ctx, code)), rpc.ErrInvalid)
	code.Hash = "payload-" + code.Hash
	c.want(errOf(calibrator.StorePayload(ctx, code)), rpc.ErrInvalid)
	if history := must(calibrator.History(ctx)); len(history) != 0 {
		t.Errorf("something changed: %+v", history)
	}
}
