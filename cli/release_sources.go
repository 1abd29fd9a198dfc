package cli

// Many commands need a release of physics code, to read a menu or to judge events. They look for it first on this
// machine, and then on the site.

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sealing"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/trigger"
)

// commandReleases is what one command knows about releases.
type commandReleases struct {
	unconfined bool     // the flag --unconfined
	given      []string // the values of the flag --release
	boards     int      // of the detector to seal for, if that is not the site's

	sealed     []releasestore.Named    // the releases that this command has sealed
	program    *releasestore.Named     // the one of them that is this program, once a menu has needed it
	names      map[release.Hash]string // of the releases that this command has looked up
	tarFolders []string                // folders that may have releases as tar files
	cache      *releasestore.Cache     // made when it is first needed
}

// These commands can run a release that is not this program, and these can take one from a folder.
var (
	commandsThatRunReleases  = []string{"audit", "export", "fill", "menu check", "menu try", "plan", "release check", "release put", "replay", "search", "stage2 move"}
	commandsThatSealReleases = []string{"fill", "menu check", "menu try", "search"}
)

// addReleaseFlags gives those commands their flags, and has them remove their copies of releases when they end.
func addReleaseFlags(parent *cobra.Command, o *options) {
	for _, cmd := range parent.Commands() {
		addReleaseFlags(cmd, o)
		name, run := strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" "), cmd.RunE
		if !slices.Contains(commandsThatRunReleases, name) {
			continue
		}
		cmd.Flags().BoolVar(&o.releases.unconfined, "unconfined", false,
			"run releases even if this kernel cannot confine them, which lets their code do all that you can")
		if slices.Contains(commandsThatSealReleases, name) {
			cmd.Flags().StringArrayVar(&o.releases.given, "release", nil, "take the release of that name from a folder, as `NAME=FOLDER`, and not from a site")
		}
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			defer o.releases.close()
			return run(cmd, args)
		}
	}
}

func (r *commandReleases) close() {
	if r.cache != nil {
		r.cache.Close()
	}
}

// sealGiven seals the folders that the flag --release names.
func (o *options) sealGiven(cmd *cobra.Command) error {
	for _, value := range o.releases.given {
		name, folder, named := strings.Cut(value, "=")
		if !named {
			name, folder = nameAfter(value), value
		}
		if err := releasestore.CheckName(name); err != nil {
			return fmt.Errorf("--release: %w", err)
		}
		local, err := o.sealOrUnpack(cmd, folder)
		if err != nil {
			return fmt.Errorf("--release %s: %w", value, err)
		}
		o.releases.sealed = append(o.releases.sealed, releasestore.Named{Name: name, Local: local})
	}
	return nil
}

// sealingOptions describes the site, or the default detector if the command has no site.
func (o *options) sealingOptions() sealing.Options {
	options := sealing.Options{Boards: scenario.Default().Detector.Boards, MayRunUnconfined: o.releases.unconfined}
	if s, err := o.loadSite(); err == nil {
		options.Boards, options.MayRunUnconfined = s.Boards(), options.MayRunUnconfined || s.UnconfinedReleases
	}
	options.Boards = cmp.Or(o.releases.boards, options.Boards)
	return options
}

// hasOwnAlgorithms reports whether this program has registered algorithms besides the built-in ones.
func hasOwnAlgorithms() bool {
	return slices.ContainsFunc(trigger.All(), func(s trigger.Spec) bool { return !builtin.Has(s.Name, s.Version) })
}

// programPrefix begins the name of each release that a program has made of itself.
const programPrefix = "program-"

// noticeOtherBuild tells a user who has rebuilt this program that a menu still runs an earlier build.
func noticeOtherBuild(cmd *cobra.Command, c *connection, m model.Menu) {
	if len(m.Releases) == 0 || !hasOwnAlgorithms() {
		return
	}
	stored, err := c.Control.Release(cmd.Context(), m.Releases[0])
	if err == nil && strings.HasPrefix(stored.Name, programPrefix) && !releasestore.HasRunningProgram(stored) {
		notice(cmd, "Note: menu %s runs the algorithms of release %s, which is another build than this program. "+
			"To use this build, switch to the menu's file, without any `release:` line.", m.Version, stored.Name)
	}
}

// sealProgram makes a release of this program, and returns its name.
func (o *options) sealProgram(ctx context.Context) (string, error) {
	if o.releases.program == nil {
		sealed, err := sealing.Program(ctx, o.sealingOptions())
		if err != nil {
			return "", fmt.Errorf("cannot make a release of this program's algorithms: %w", err)
		}
		o.releases.program = &releasestore.Named{Name: programPrefix + model.ShortHash(sealed.Hash()), Local: releasestore.OfSealed(sealed)}
		o.releases.sealed = append(o.releases.sealed, *o.releases.program)
	}
	return o.releases.program.Name, nil
}

// releaseFinder looks releases up among those that this command has sealed, and then on the site.
func (o *options) releaseFinder(ctx context.Context) menu.Finder {
	if o.releases.names == nil {
		o.releases.names = map[release.Hash]string{}
	}
	return func(nameOrHash string) (release.Hash, *release.Manifest, error) {
		found, err := o.findRelease(ctx, nameOrHash)
		if err != nil {
			return "", nil, err
		}
		o.releases.names[release.Hash(found.Hash)] = found.Name
		manifest, err := release.ParseManifest(found.Manifest)
		return release.Hash(found.Hash), manifest, err
	}
}

func (o *options) findRelease(ctx context.Context, nameOrHash string) (model.Release, error) {
	for _, sealed := range o.releases.sealed {
		if sealed.Name == nameOrHash || string(sealed.Hash()) == nameOrHash {
			text, err := sealed.Manifest()
			return model.Release{Name: sealed.Name, Hash: string(sealed.Hash()), Manifest: text}, err
		}
	}
	c, err := o.connect()
	if err != nil {
		return model.Release{}, fmt.Errorf("it is looked up on a site, and there is %w", err)
	}
	defer c.Control.Close()
	found, err := c.Control.Release(ctx, nameOrHash)
	return found.Release, err
}

// releaseSource supplies releases to a command that judges events without an archive.Reader.
func (o *options) releaseSource() *releasestore.Cache {
	fromSite := func(ctx context.Context, hash release.Hash, into *releasestore.Draft) error {
		s, err := o.loadSite()
		if err != nil {
			return fmt.Errorf("there is no file %s beside the events, and %w", releasestore.TarName(hash), err)
		}
		reader, err := archive.Open(ctx, s.Site)
		if err != nil {
			return err
		}
		defer reader.Close()
		return reader.Releases.Origin(ctx, hash, into)
	}
	if o.releases.cache == nil {
		o.releases.cache = releasestore.NewCache(releasestore.CacheConfig{Origin: fromSite, MayRunUnconfined: o.sealingOptions().MayRunUnconfined})
		o.releases.adapt(o.releases.cache)
	}
	return o.releases.cache
}

// adapt has a cache prefer the releases on this machine, and heed the flag --unconfined.
func (r *commandReleases) adapt(cache *releasestore.Cache) {
	elsewhere := cache.Origin
	cache.MayRunUnconfined = cache.MayRunUnconfined || r.unconfined
	cache.Origin = func(ctx context.Context, hash release.Hash, into *releasestore.Draft) error {
		for _, sealed := range r.sealed {
			if sealed.Hash() == hash {
				return sealed.CopyTo(ctx, into)
			}
		}
		for _, folder := range r.tarFolders {
			if _, err := os.Stat(filepath.Join(folder, releasestore.TarName(hash))); err == nil {
				return releasestore.FromTars(releasestore.InFolders(folder))(ctx, hash, into)
			}
		}
		return elsewhere(ctx, hash, into)
	}
}

// lookBeside has the command look for releases in the folders of some raw files.
func (r *commandReleases) lookBeside(rawFiles []string) {
	for _, file := range rawFiles {
		if folder := filepath.Dir(file); !slices.Contains(r.tarFolders, folder) {
			r.tarFolders = append(r.tarFolders, folder)
		}
	}
}

// localRelease gets a release onto this machine, where it stays until the command ends.
func (o *options) localRelease(ctx context.Context, hash release.Hash) (releasestore.Local, error) {
	fetched, err := o.releaseSource().Fetch(ctx, hash)
	if err != nil {
		return releasestore.Local{}, fmt.Errorf("cannot fetch release %s: %w", model.ShortHash(hash), err)
	}
	return releasestore.OfCopy(fetched), nil
}

// releasesOf gathers the releases that some menus' stored texts name, so that a fill can store them on its own site.
func (o *options) releasesOf(ctx context.Context, menus [][]byte) ([]releasestore.Named, error) {
	var needed []releasestore.Named
	for _, text := range menus {
		outline, err := menu.Outline("of the fill", text)
		if err != nil {
			return nil, err
		}
		for _, hash := range outline.Releases() {
			isIt := func(r releasestore.Named) bool { return r.Hash() == hash }
			if slices.ContainsFunc(needed, isIt) {
				continue
			}
			found := releasestore.Named{Name: "recorded-" + model.ShortHash(hash)}
			if at := slices.IndexFunc(o.releases.sealed, isIt); at >= 0 {
				found = o.releases.sealed[at]
			} else if found.Local, err = o.localRelease(ctx, hash); err != nil {
				return nil, err
			}
			needed = append(needed, found)
		}
	}
	return needed, nil
}

// checkGivenAreUsed refuses a value of --release that none of the menus names.
func (r *commandReleases) checkGivenAreUsed(menus ...*menu.Menu) error {
	for _, given := range r.sealed[:len(r.given)] {
		if !slices.ContainsFunc(menus, func(m *menu.Menu) bool { return slices.Contains(m.Releases(), given.Hash()) }) {
			return fmt.Errorf("--release would have no effect, since no menu says `release: %s`", given.Name)
		}
	}
	return nil
}
