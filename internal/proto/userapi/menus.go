package userapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// MenuWait is how long the leader may hold a call while menus are tried.
const MenuWait = 6 * time.Second

// SwitchLines names lines of the menu in force.
type SwitchLines struct {
	Lines []string `json:"lines"`
	On    bool     `json:"on"`
}

// SwitchLines puts in force the version of the current menu that has these lines on, or off.
func (c *Client) SwitchLines(ctx context.Context, request SwitchLines) (model.Menu, error) {
	return rpc.Command(ctx, c.conn, CallSwitchLines, request, MenuWait)
}

// MenuFile is a menu as its author wrote it.
type MenuFile struct {
	Name string `json:"name"` // for error messages
	Text []byte `json:"text"`
	// Release is the stored release to use if the text names none, or "built-in". Without it, such a text gets the built-in
	// algorithms or the release of the menu in force, and is refused if it could mean more than one.
	Release string `json:"release,omitempty"`
}

// MenuRef names a stored menu by its version, or by a prefix that only it has.
// Empty means the menu in force.
type MenuRef struct {
	Version string `json:"version"`
	// Default, in a switch, offers the menu to a site that has none in force. Any other site keeps its own.
	Default bool `json:"default,omitempty"`
}

// SwitchMenu is a request to put a stored menu in force.
type SwitchMenu struct {
	MenuRef
	// Histograms, as storing a file has returned them, become those of the menu. Without them it keeps its own.
	Histograms *model.FileHistograms `json:"histograms,omitempty"`
}

// PutMenu checks and stores a menu, without putting it in force.
func (c *Client) PutMenu(ctx context.Context, name string, text []byte) (model.Menu, error) {
	return c.PutMenuFile(ctx, MenuFile{Name: name, Text: text})
}

// PutMenuFile is PutMenu with all the request's fields.
func (c *Client) PutMenuFile(ctx context.Context, file MenuFile) (model.Menu, error) {
	return rpc.Do(ctx, c.conn, CallPutMenu, file, MenuWait)
}

// SwitchMenu puts a stored menu in force from a coming block boundary.
func (c *Client) SwitchMenu(ctx context.Context, version string) (model.Menu, error) {
	return c.SwitchToStored(ctx, model.Menu{Version: version})
}

// SwitchToStored is SwitchMenu for what PutMenu has returned. The version gets that file's histograms.
func (c *Client) SwitchToStored(ctx context.Context, stored model.Menu) (model.Menu, error) {
	return rpc.Command(ctx, c.conn, CallSwitchMenu, SwitchMenu{MenuRef{Version: stored.Version}, stored.Histograms}, MenuWait)
}

// OfferMenu puts a stored menu in force if none is yet, and records that nobody chose it.
func (c *Client) OfferMenu(ctx context.Context, version string) error {
	_, err := rpc.Command(ctx, c.conn, CallSwitchMenu, SwitchMenu{MenuRef: MenuRef{Version: version, Default: true}}, MenuWait)
	return err
}

// Menu returns a stored menu with its text. See MenuRef for version.
func (c *Client) Menu(ctx context.Context, version string) (model.Menu, error) {
	return rpc.Do(ctx, c.conn, CallMenu, MenuRef{Version: version}, 0)
}

// Menus lists the stored menus, oldest first, without their text.
func (c *Client) Menus(ctx context.Context) ([]model.Menu, error) {
	return rpc.Do(ctx, c.conn, CallMenus, rpc.None{}, 0)
}
