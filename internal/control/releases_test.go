package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
)

// newRelease makes the request for a release whose only segment is its anchor.
func newRelease(t *testing.T, name, program string) userapi.NewRelease {
	local := releasetest.Seal(t, t.TempDir(), map[string][]byte{"program": []byte(program)})
	return userapi.NewRelease{
		Name: name, Hash: string(local.Hash()), Contents: local.Encode(), Manifest: must(local.Manifest()),
		Segments: []segment.ID{releasestore.AnchorID(local.Hash())},
	}
}

// storeRelease has the stores report a release's segment, and repeats the request until control has recorded it.
func (c *cluster) storeRelease(request userapi.NewRelease) {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	defer c.keepReporting(request.Segments[0])()
	for must(c.operator.PutRelease(ctx, request)).Stored == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

func TestAReleaseWhosePartsDoNotBelongTogetherIsRefused(t *testing.T) {
	c, sound := newCluster(t), newRelease(t, "week1", "a")
	c.want(errOf(c.reader.PutRelease(t.Context(), sound)), rpc.ErrForbidden)
	c.want(errOf(c.reader.PrepareMenu(t.Context(), "")), rpc.ErrForbidden)
	for want, spoil := range map[string]func(*userapi.NewRelease){
		"differs from what was sealed": func(r *userapi.NewRelease) { r.Hash = strings.Repeat("0", 64) },
		"the manifest is not":          func(r *userapi.NewRelease) { r.Manifest = append(r.Manifest, '\n') },
		"the segments are not":         func(r *userapi.NewRelease) { r.Segments = nil },
		"up to 64 letters":             func(r *userapi.NewRelease) { r.Name = "../week 1" },
		"built-in algorithms":          func(r *userapi.NewRelease) { r.Name = "built-in" },
	} {
		request := sound
		spoil(&request)
		if _, err := c.operator.PutRelease(t.Context(), request); !errors.Is(err, rpc.ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAMenusVersionFollowsTheReleaseThatItsNameMeans(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	const unnamed = "name: m\nstreams: {s: {priority: protected}}\nlines: [{name: l, stream: s, stage1: [{algorithm: tagger}]}]\n"
	named := []byte("release: weekly\n" + unnamed)
	if _, err := c.operator.PutMenu(ctx, "m.yaml", named); !errors.Is(err, rpc.ErrInvalid) || !strings.Contains(err.Error(), "no stored release") {
		t.Errorf("an unknown release gives %v", err)
	}
	versions := map[string]bool{}
	for _, program := range []string{"a", "b"} {
		request := newRelease(t, "weekly", program)
		c.storeRelease(request)
		stored := must(c.operator.PutMenu(ctx, "m.yaml", named))
		if versions[stored.Version] = true; !slices.Equal(stored.Releases, []string{request.Hash}) {
			t.Errorf("the menu has the releases %v, want %s", stored.Releases, request.Hash)
		}
	}
	byDefault := must(c.operator.PutMenuFile(ctx, userapi.MenuFile{Text: []byte(unnamed), Release: "weekly"}))
	if len(versions) != 2 || !versions[byDefault.Version] {
		t.Errorf("two releases give the versions %v, and the request's default gives %s", versions, byDefault.Version)
	}
}

func TestAMenuWhoseCodeCannotBeCheckedOrIsNotSealedIsNotStored(t *testing.T) {
	c := newCluster(t, func(s *site.Site) { s.BoardProgram = []string{"driver"} })
	c.storeRelease(newRelease(t, "week1", "a"))
	for want, text := range map[string]string{
		"finds_nothing gives no rows": "name: m\nrelease: week1\nstreams: {s: {priority: protected}}\nlines: [{name: l, stream: s, stage1: [{algorithm: finds_nothing}]}]",
		"names no release":            menutest.Text, // whose algorithms control's own program has
	} {
		if _, err := c.operator.PutMenu(t.Context(), "m.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if stored := must(c.reader.Menus(t.Context())); len(stored) > 0 {
		t.Errorf("it has stored %+v", stored)
	}
}

func TestAnOutdatedSiteFileHidesNoRivalOfTheBuiltInAlgorithms(t *testing.T) {
	c := newCluster(t, func(s *site.Site) { s.BoardProgram = []string{"driver"} })
	c.storeRelease(newRelease(t, "week1", "a"))
	outdated := *c.site
	outdated.BoardProgram = nil
	if code := must(CodeOf(&outdated, nil, must(c.reader.Releases(t.Context())))); len(code.Stored) != 1 || !outdated.Synthetic() {
		t.Errorf("the user's command sees %+v", code)
	}
}
