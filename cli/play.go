package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/emulator/recording"
	"valmont.example/kestrel/internal/harness/fill"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/scenario"
)

// beamFlags are the flags of fill and search that choose the events and the menus.
type beamFlags struct {
	play  string
	menus []string
}

func (b *beamFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&b.play, "play", "", "play the raw export in this `folder` in a loop, in place of the synthetic detector's events")
	cmd.Flags().StringArrayVar(&b.menus, "menu", nil, "a menu `file` in place of the reference menu, or of the one that judged the played events; repeat it for the scenario's switch_menu steps")
}

// apply puts the flags' events and menus into a fill's configuration. builtIn means that the scenario is not the
// user's, so it may be adapted to the played events.
func (b *beamFlags) apply(cmd *cobra.Command, o *options, config *fill.Config, builtIn bool) error {
	if err := b.applyPlay(cmd, o, config, builtIn); err != nil {
		return err
	}
	o.releases.boards = config.Scenario.Detector.Boards
	o.sampleParts = func() (parts.Names, error) { return partsOfFill(*config) }
	menus, err := o.loadMenus(cmd, b.menus...)
	if err != nil {
		return err
	}
	for _, m := range menus {
		config.Menus = append(config.Menus, m.Text)
	}
	config.UnconfinedReleases = o.releases.unconfined
	config.Releases, err = o.releasesOf(cmd.Context(), config.Menus)
	return err
}

// applyPlay adapts a fill to the events that it is to play, if any. Their own menu is used unless the flags give others.
func (b *beamFlags) applyPlay(cmd *cobra.Command, o *options, config *fill.Config, builtIn bool) error {
	sc := config.Scenario
	if b.play == "" && !sc.Plays() {
		return nil
	}
	folder, err := filepath.Abs(cmp.Or(b.play, sc.Play.Folder))
	if err != nil {
		return err
	}
	r, err := recording.Read(folder, 0, 0)
	if err != nil {
		return fmt.Errorf("--play: %w", err)
	}
	o.releases.tarFolders = append(o.releases.tarFolders, folder)
	if len(b.menus) == 0 && !sc.Menu.None {
		config.Menus = [][]byte{r.Menu}
	}
	played := sc.Playing(r.Play)
	if builtIn || sc.Cluster.Readout == scenario.Default().Cluster.Readout {
		played.Cluster.Readout = min(sc.Cluster.Readout, played.Detector.Boards)
	}
	if builtIn && len(b.menus) < 2 {
		played.Steps = slices.DeleteFunc(slices.Clone(sc.Steps), func(step scenario.Step) bool { return step.Do == scenario.SwitchMenu })
	}
	if builtIn && config.Site == nil && !cmd.Flags().Changed("rate") { // no more bytes a second than the machine was sized for
		played.Rate = max(1, min(sc.Rate, float64(int(sc.Rate)*sc.Detector.EventBytes/played.Detector.EventBytes)))
	}
	notice(cmd, "Playing %d events in a loop, with %d boards and %d bytes on average, in place of the scenario's detector and mix.", r.Events, played.Detector.Boards, played.Detector.EventBytes)
	if r.Cut {
		notice(cmd, "These are the export's first %d GiB, which is the limit.", recording.MaxBytes>>30)
	}
	if r.Incomplete > 0 {
		notice(cmd, "%d incomplete events are left out.", r.Incomplete)
	}
	config.Scenario = played
	return played.Check()
}
