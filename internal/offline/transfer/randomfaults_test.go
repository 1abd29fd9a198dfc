package transfer_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// history copies and frees one run at three destinations, as movers and commands do, between random faults of those.
// It stands in for control, and judges each request to free by reading the destinations itself.
type history struct {
	rig
	random  *rand.Rand
	places  []rig
	configs []transfer.Config
	// archives has the stores' bytes of each block, and harmed the blocks whose only copies a fault has hit.
	archives [][]byte
	harmed   map[int]bool
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), harmed: map[int]bool{}}
	second := h.rig
	second.to = t.TempDir()
	third, tables := h.tables()
	h.places, h.configs = []rig{h.rig, second, third}, []transfer.Config{h.config(false), second.config(false), tables}
	for block := range 3 {
		h.archives = append(h.archives, h.read(h.Path(block, 0)))
	}
	for _, c := range h.configs {
		h.run(c)
	}
	return h
}

// holds reports whether a destination lists a block, and has the file that it lists.
func (r rig) holds(block uint64) bool {
	var m manifest.Manifest
	text, _ := os.ReadFile(r.path("manifest.json"))
	return json.Unmarshal(text, &m) == nil && slices.ContainsFunc(m.Blocks, func(e manifest.Entry) bool {
		data, _ := os.ReadFile(r.path(e.File))
		return e.Block == block && e.SHA256 == fmt.Sprintf("%x", sha256.Sum256(data))
	})
}

func (h *history) lostOnlyCopies() (lost []int) {
	for block, want := range h.archives {
		if freed := h.Block(block).Freed; freed != nil {
			if data, _ := os.ReadFile(h.path(destination.FileName(freed.Segment))); !bytes.Equal(data, want) {
				lost = append(lost, block)
			}
		}
	}
	return lost
}

func (h *history) Free(ctx context.Context, request userapi.Free) (int, error) {
	for block := range request.Blocks {
		if request.Turn != 0 && slices.ContainsFunc(h.places, func(place rig) bool { return !place.holds(block) }) {
			h.Errorf("a mover frees block %d, which a destination lacks", block)
		}
		if lost := h.lostOnlyCopies(); len(lost) > 0 {
			h.Errorf("block %d is freed beside the lost only copies of blocks %v", block, lost)
		}
	}
	return h.rig.Free(ctx, request)
}

func (h *history) harm(place rig) {
	files, _ := filepath.Glob(place.path("[^.]*"))
	if freed := h.Block(h.random.IntN(3)).Freed; freed != nil && h.random.IntN(2) == 0 { // aim at an only copy
		files, _ = filepath.Glob(h.path(destination.FileName(freed.Segment)))
	}
	if len(files) == 0 {
		return
	}
	file, kind := files[h.random.IntN(len(files))], h.random.IntN(7)
	h.Logf("fault %d hits %s", kind, file)
	switch data := h.read(file); kind {
	case 0:
		h.must(os.RemoveAll(place.path("")))
	case 1:
		h.must(os.Remove(file))
	case 2:
		h.must(os.Truncate(file, int64(len(data)/2)))
	default:
		clear(data[len(data)/2:])
		h.must(os.WriteFile(file, data, 0o600))
	}
	for _, block := range h.lostOnlyCopies() {
		h.harmed[block] = true
	}
}

func (h *history) freeAsMover(block int) error {
	configs := slices.Clone(h.configs)
	configs[0].Free, configs[0].Turn.Number, configs[0].Control = true, 1, h
	passOnNotes(h.places...)
	freer, err := h.newFreer(configs)
	if err != nil {
		return err
	}
	return freer.Free(h.Context(), []model.Block{h.Block(block)})
}

func (h *history) step() {
	var err error
	at, kind := h.random.IntN(3), h.random.IntN(12)
	c := h.configs[at]
	switch {
	case kind < 2:
		h.harm(h.places[at])
	case kind < 6:
		err = h.freeAsMover(at)
	case kind == 6 || len(h.harmed) > 0: // a table of lost events would be tried for 15 s
		c = h.config(true)
		c.Control = h
		fallthrough
	default:
		_, err = transfer.Run(h.Context(), c)
	}
	h.Logf("step %d at %d gives %v", kind, at, err)
}

func TestEveryFreedBlockHasAWholeCopyAmidRandomFaultsOfDestinations(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			h.harm(h.places[seed%3])
			for range 15 {
				h.step()
				if lost := h.lostOnlyCopies(); slices.ContainsFunc(lost, func(block int) bool { return !h.harmed[block] }) {
					t.Fatalf("a transfer has destroyed an only copy among blocks %v", lost)
				}
			}
			if len(h.harmed) > 0 {
				return
			}
			for _, c := range h.configs {
				h.run(c)
			}
			for block := range h.archives {
				h.must(h.freeAsMover(block))
			}
		})
	}
}
