package api

import (
	"context"
	"slices"
	"time"
)

// The calls about what the farm can run.
var (
	CallTryMenus    = Call[MenuAnswers, []string]{"/v1/menus/try", ForNodes}
	CallSwitchLines = Call[SwitchLines, Menu]{"/v1/menus/lines", ForOperators}
)

// MenuWait is how long the leader may hold a call while menus are tried.
const MenuWait = 6 * time.Second

// MenuRefused is a family of gauges, by version, of the menus that a farm node cannot run.
const MenuRefused = "menu_refused"

// MenuAnswers says which menus a farm node can run.
type MenuAnswers struct {
	Node    string `json:"node,omitempty"`
	Program string `json:"program"` // as in its heartbeats
	// Refusals has an entry for each version that the node has tried: why it cannot run that menu, or "" if it can.
	Refusals map[string]string `json:"refusals,omitempty"`
}

// TryMenus waits up to MenuWait for menus that control wants the node to try, and returns their versions.
func (c *Client) TryMenus(ctx context.Context, answers MenuAnswers) ([]string, error) {
	return call(ctx, c, CallTryMenus, answers, MenuWait)
}

// SwitchLines names lines of the menu in force.
type SwitchLines struct {
	Lines []string `json:"lines"`
	On    bool     `json:"on"`
}

// SwitchLines puts in force the version of the current menu that has these lines on, or off.
func (c *Client) SwitchLines(ctx context.Context, request SwitchLines) (Menu, error) {
	return command(ctx, c, CallSwitchLines, request, MenuWait)
}

// MenuFile is a menu as its author wrote it.
type MenuFile struct {
	Name string `json:"name"` // for error messages
	Text []byte `json:"text"`
}

// MenuRef names a stored menu by its version, or by a prefix that only it has.
// Empty means the menu in force.
type MenuRef struct {
	Version string `json:"version"`
	// Default, in a switch, offers the menu to a site that has none in force. Any other site keeps its own.
	Default bool `json:"default,omitempty"`
}

// Menu is a stored menu. Menus are kept forever.
type Menu struct {
	Version string    `json:"version"`
	Name    string    `json:"name"`
	Text    []byte    `json:"text,omitempty"`
	Streams []string  `json:"streams"` // by bit
	Levels  int       `json:"levels"`  // prescale levels, level 0 included
	Added   time.Time `json:"added"`
	AddedBy string    `json:"added_by"`
	InForce bool      `json:"in_force"`
	// Algorithms has the version of each that the menu uses. Menus that the first three releases stored lack it.
	Algorithms map[string]int `json:"algorithms,omitempty"`
	// Off is the lines that are switched off, and Failing the algorithms for which control did that.
	Off     []string `json:"off,omitempty"`
	Failing []string `json:"failing,omitempty"`
}

// PutMenu checks and stores a menu, without putting it in force.
func (c *Client) PutMenu(ctx context.Context, name string, text []byte) (Menu, error) {
	return call(ctx, c, CallPutMenu, MenuFile{name, text}, MenuWait)
}

// SwitchMenu puts a stored menu in force from a coming block boundary.
func (c *Client) SwitchMenu(ctx context.Context, version string) (Menu, error) {
	return command(ctx, c, CallSwitchMenu, MenuRef{Version: version}, MenuWait)
}

// OfferMenu puts a stored menu in force if none is yet, and records that nobody chose it.
func (c *Client) OfferMenu(ctx context.Context, version string) error {
	_, err := command(ctx, c, CallSwitchMenu, MenuRef{Version: version, Default: true}, MenuWait)
	return err
}

// Menu returns a stored menu with its text. See MenuRef for version.
func (c *Client) Menu(ctx context.Context, version string) (Menu, error) {
	return call(ctx, c, CallMenu, MenuRef{Version: version}, 0)
}

// Menus lists the stored menus, oldest first, without their text.
func (c *Client) Menus(ctx context.Context) ([]Menu, error) {
	return call(ctx, c, CallMenus, None{}, 0)
}

// MenuBudget bounds the texts of menus that travel in one message. Offer it the newest first. It admits two, which
// cover a change of menu, and more while they are small. A node that needs another asks for that by its version.
type MenuBudget struct{ menus, bytes int }

// Admits reports whether a text may travel too.
func (b *MenuBudget) Admits(text []byte) bool {
	const always, mostBytes = 2, 1 << 20
	b.menus, b.bytes = b.menus+1, b.bytes+len(text)
	return b.menus <= always || b.bytes <= mostBytes
}

// NamedMenus lists the versions that the orders name, each once: the one in force, and then those of the fills, the newest first.
func (o *Orders) NamedMenus() (versions []string) {
	var changes []MenuChange
	for _, late := range o.Late {
		changes = append(changes, late.Menus...)
	}
	for _, open := range o.Open {
		changes = append(changes, open.Menus...)
	}
	listed := map[string]bool{"": true}
	for _, change := range slices.Backward(append(changes, MenuChange{Menu: o.Menu})) {
		if !listed[change.Menu] {
			versions, listed[change.Menu] = append(versions, change.Menu), true
		}
	}
	return versions
}
