package lumi

// A line can change its streams, and a stream what it keeps. So a line's events of one block may be in other exports than
// those of the next, and a live time fits an export only in the blocks in which that has all the line's events.

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// Routes says which exports have some lines' events in the chosen blocks of a run. Its sets hold closed blocks.
type Routes struct {
	Closed ids.Set
	// Exportable leaves out the blocks that are wholly destroyed, for which an export writes no file.
	Exportable ids.Set
	Lines      map[string]*Route
}

// Route is that of one line.
type Route struct {
	// On is the exportable blocks in which the line was on throughout.
	On ids.Set
	// Streams has those of them in which a stream's export gives the line's whole yield. The empty name stands for the
	// export of all saved events.
	Streams map[string]ids.Set
}

// ReadRoutes follows some lines through the menus of the chosen blocks.
func ReadRoutes(ctx context.Context, r *archive.Reader, q archive.Query, lines []string) (*Routes, error) {
	routes := &Routes{Lines: map[string]*Route{}}
	for _, line := range lines {
		routes.Lines[line] = &Route{Streams: map[string]ids.Set{}}
	}
	return routes, r.EachBlock(ctx, q, func(b model.Block) error {
		if b.State == model.Open {
			return nil
		}
		if routes.Closed.Add(ids.One(b.Block)); b.Lacks() == model.LacksAll {
			return nil
		}
		if routes.Exportable.Add(ids.One(b.Block)); len(lines) == 0 {
			return nil
		}
		var menus []*menu.Menu
		for _, share := range b.EveryShare() {
			m, err := r.Menu(ctx, share.Menu)
			if err != nil {
				return err
			}
			menus = append(menus, m)
		}
		for line, route := range routes.Lines {
			route.add(b.Block, line, menus)
		}
		return nil
	})
}

func (r *Route) add(block uint64, line string, menus []*menu.Menu) {
	fed := map[string]int{} // under so many of the menus
	for _, m := range menus {
		at := slices.IndexFunc(m.Lines, func(l menu.Line) bool { return l.Name == line })
		if at < 0 || m.Lines[at].Off {
			return
		}
		for _, stream := range m.Lines[at].Streams {
			fed[m.Streams[stream].Name]++
		}
		if m.WholeOneIn(m.Lines[at].Streams) > 0 {
			fed[""]++
		}
	}
	r.On.Add(ids.One(block))
	for stream, count := range fed {
		if blocks := r.Streams[stream]; count == len(menus) {
			blocks.Add(ids.One(block))
			r.Streams[stream] = blocks
		}
	}
}

// Lacking returns the blocks in which the line was on, but a stream's export does not give its yield.
func (r *Route) Lacking(stream string) ids.Set { return r.On.Minus(r.Streams[stream]) }

// Fit adds the flaws of a block that does not fit the exports that were checked against the routes. It may have closed
// since, or one of the lines may not have fed the stream. That is nil if the user has named none.
func (r *Routes) Fit(b *Block, stream *string) {
	if !r.Closed.Has(b.Block) && !slices.Contains(b.Flaws, Open) {
		b.Flaws = append(b.Flaws, Open)
	}
	for _, route := range r.Lines {
		if stream != nil && route.On.Has(b.Block) && !route.Streams[*stream].Has(b.Block) {
			b.Flaws = append(b.Flaws, OtherStream)
			return
		}
	}
}
