package control

// Control records releases of physics code and reads their manifests. It never holds their files, and never runs them.

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/parts"
)

func (l *leader) releases(c caller, _ rpc.None) ([]model.ReleaseInfo, error) {
	stored, err := read(l, c, (*ledger.Ledger).Releases)
	for i, r := range stored { // a caller's copy of the site file may be outdated
		stored[i].RivalsBuiltIn = !r.Superseded && !l.site.Synthetic()
	}
	return stored, err
}

func (l *leader) release(c caller, ref userapi.ReleaseRef) (userapi.LocatedRelease, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (userapi.LocatedRelease, error) {
		if sum, isPayload := release.Hash(ref.Release).Payload(); isPayload && len(sum) == 2*sha256.Size {
			return lg.LocatePayload(sum)
		}
		return lg.LocateRelease(ref.Release)
	})
}

func (l *leader) putRelease(c caller, request userapi.NewRelease) (userapi.ReleaseReceipt, error) {
	record, err := checkRelease(request)
	if err != nil {
		return userapi.ReleaseReceipt{}, err
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.ReleaseReceipt, error) {
		return lg.PutReleaseOnce(c.command, c.who, record, now)
	})
}

// checkRelease makes a release's record, once it has checked that the parts of the request belong together.
func checkRelease(request userapi.NewRelease) (model.Release, error) {
	contents, err := release.Decode(request.Contents, release.Hash(request.Hash))
	if err == nil {
		err = releasestore.CheckName(request.Name)
	}
	if err == nil {
		_, err = release.ParseManifest(request.Manifest)
	}
	sum := sha256.Sum256(request.Manifest)
	isManifest := func(f release.File) bool {
		return f.Path == release.ManifestPath && string(f.Hash) == hex.EncodeToString(sum[:])
	}
	switch {
	case err != nil:
		return model.Release{}, rpc.ErrInvalid.With("%v", err)
	case !slices.ContainsFunc(contents, isManifest):
		return model.Release{}, rpc.ErrInvalid.With("the manifest is not the one that the release's list of files has")
	case !areSegmentsOf(contents, request.Segments):
		return model.Release{}, rpc.ErrInvalid.With("the segments are not those of this release")
	}
	return model.Release{
		Name: request.Name, Hash: request.Hash, Files: len(contents), Bytes: releasestore.TotalBytes(contents),
		Manifest: request.Manifest, Segments: request.Segments,
	}, nil
}

// areSegmentsOf reports whether some segments could be those in which the stores keep a release or a payload.
func areSegmentsOf(contents release.Contents, segments []segment.ID) bool {
	otherKind := func(id segment.ID) bool { return id.Kind != segment.Release }
	return !slices.ContainsFunc(segments, otherKind) && slices.Contains(segments, releasestore.AnchorID(contents.Hash()))
}

var errNeedsRelease = errors.New("the menu uses algorithms that are not built in, and names no release. " +
	"Give `run start --menu` or `menu switch` with the program that registers them, which then stores itself as a release; or name a stored release")

// CodeOf describes the code of a site that runs those menus, and stores those releases. On a site with its own boards,
// the built-in algorithms are rarely meant, so they are held against every release that still has a name.
func CodeOf(s *site.Site, running []model.Menu, stored []model.ReleaseInfo) (menu.SiteCode, error) {
	code := menu.SiteCode{Names: map[release.Hash]string{}}
	for _, m := range running {
		outline, err := menu.Outline(m.Version, m.Text)
		if err != nil {
			return menu.SiteCode{}, err
		}
		code.Running = append(code.Running, outline)
	}
	for _, r := range slices.Backward(stored) {
		if hash := release.Hash(r.Hash); !r.Superseded && code.Names[hash] == "" {
			if code.Names[hash] = r.Name; r.RivalsBuiltIn || !s.Synthetic() {
				code.Stored = append(code.Stored, hash)
			}
		}
	}
	return code, nil
}

// parseUploaded reads a new menu, and resolves the releases that it names.
func (l *leader) parseUploaded(c caller, file userapi.MenuFile) (*menu.Menu, error) {
	var running []model.Menu
	var stored []model.ReleaseInfo
	var meaning string // the same text means another menu once a name has passed to another release, or the site runs other code
	l.apply(func(lg *ledger.Ledger, now time.Time) {
		stored, meaning = lg.Releases(), fmt.Sprint(file.Name, " ", file.Release, " ", lg.ReleasesStored())
		for _, version := range append([]string{""}, lg.MovedTo(now)...) {
			if m, err := lg.Menu(version); err == nil {
				running, meaning = append(running, m), meaning+" "+m.Version
			}
		}
	})
	chooser := menu.Chooser{Find: l.findRelease, Given: file.Release, Site: func() (menu.SiteCode, error) { return CodeOf(l.site, running, stored) }}
	chooser.Parts = func() (parts.Names, error) { return l.site.Parts.WithReadouts(model.DetectorOf(l.site).Cabling), nil }
	parsed, err := l.algorithms.uploaded.of(meaning, file.Text, func() (*menu.Menu, error) { return chooser.Parse(cmp.Or(file.Name, "menu"), file.Text) })
	if err == nil {
		return parsed, nil
	}
	if errors.Is(err, rpc.ErrNotFound) { // a ledger that may be stale must not say that a release does not exist
		if _, doubt := l.releases(c, rpc.None{}); doubt != nil {
			return nil, doubt
		}
	}
	return nil, rpc.ErrInvalid.With("%v", err)
}

func (l *leader) findRelease(nameOrHash string) (_ release.Hash, _ *release.Manifest, err error) {
	var found model.Release
	if l.apply(func(lg *ledger.Ledger, _ time.Time) { found, err = lg.Release(nameOrHash) }); err != nil {
		return "", nil, err
	}
	manifest, err := release.ParseManifest(found.Manifest)
	return release.Hash(found.Hash), manifest, err
}
