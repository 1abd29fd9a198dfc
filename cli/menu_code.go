package cli

// A command chooses the code of a new menu once, when it reads the menu. Control then stores just that, or refuses.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/control"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
)

// glanceTime is how long a command that can do without a site waits for one to answer.
const glanceTime = 3 * time.Second

func (o *options) chooser(ctx context.Context, site func() (menu.SiteCode, error)) menu.Chooser {
	return menu.Chooser{Find: o.releaseFinder(ctx), Program: func() (string, error) { return o.sealProgram(ctx) }, Site: site, Parts: o.knownParts}
}

// trialChooser is for a command that stores no menu on the site. It chooses as `menu switch` would, if a site answers.
func (o *options) trialChooser(ctx context.Context) menu.Chooser {
	return o.chooser(ctx, func() (code menu.SiteCode, _ error) {
		if c, err := o.connect(); err == nil {
			defer c.Control.Close()
			ctx, cancel := context.WithTimeout(ctx, glanceTime)
			defer cancel()
			code, _ = siteCode(ctx, c, comingEvents)
		}
		return code, nil
	})
}

// followedMenus picks the menus, besides the one in force, whose events a command's new menu would take over.
type followedMenus func(runs []model.RunInfo, inForce string) (versions []string)

// comingEvents picks the menus that are to decide what the menu in force has yet to park.
func comingEvents(runs []model.RunInfo, inForce string) (versions []string) {
	for _, run := range runs {
		for _, move := range run.Moves {
			if !run.Ended && move.From == inForce && move.Blocks.End == 0 {
				versions = append(versions, move.To)
			}
		}
	}
	return versions
}

// backlogOf picks the menu with which a run began, and those to which it has been moved. Number 0 means the current run.
func backlogOf(number ids.Run) followedMenus {
	return func(runs []model.RunInfo, _ string) (versions []string) {
		current, _ := model.CurrentRun(runs, func(r model.RunInfo) (bool, time.Time) { return r.Late, r.Start })
		for _, run := range runs {
			if run.Number != cmp.Or(number, current.Number) {
				continue
			}
			versions = append(versions, run.Menu)
			for _, move := range run.Moves {
				versions = append(versions, move.To)
			}
		}
		return versions
	}
}

func siteCode(ctx context.Context, c *connection, followed followedMenus) (menu.SiteCode, error) {
	stored, err := c.Control.Releases(ctx)
	if err != nil || len(stored) == 0 {
		return menu.SiteCode{}, err
	}
	inForce, err := c.Control.Menu(ctx, "")
	if errors.Is(err, rpc.ErrNotFound) {
		return control.CodeOf(c.Site.Site, nil, stored)
	} else if err != nil {
		return menu.SiteCode{}, err
	}
	runs, err := c.Control.Runs(ctx)
	if err != nil {
		return menu.SiteCode{}, err
	}
	running := []model.Menu{inForce}
	for _, version := range slices.Compact(followed(runs, conditions.Base(inForce.Version))) {
		m, err := c.Control.Menu(ctx, version)
		if err != nil {
			return menu.SiteCode{}, err
		}
		running = append(running, m)
	}
	return control.CodeOf(c.Site.Site, running, stored)
}

// noticeCode says which code a menu has been given, unless the built-in algorithms were all that there was to choose from.
func (o *options) noticeCode(cmd *cobra.Command, m *menu.Menu) {
	describe := func(hash release.Hash) string {
		if hash == "" {
			return "the built-in algorithms"
		}
		return fmt.Sprintf("release %s (%s)", o.releases.names[hash], model.ShortHash(hash))
	}
	if m.Release[0] != m.Release[1] {
		notice(cmd, "Menu %s runs %s in stage one, and %s in stage two.", m.Name, describe(m.Release[0]), describe(m.Release[1]))
	} else if len(m.Algorithms) > 0 && (len(o.releases.names) > 0 || hasOwnAlgorithms()) {
		notice(cmd, "Menu %s runs %s in both stages.", m.Name, describe(m.Release[0]))
	}
}
