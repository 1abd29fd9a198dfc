package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
)

// The model's fill has three runs of three blocks each. Their caller has left gaps in the numbers.
const modelRunBlocks, modelBlocks = 3, 9

var (
	modelRuns  = []ids.Run{1, 10, 20}
	modelRules = []conditions.Rule{noWait, {Name: "gains", ReadIn: [2]bool{false, true}, Wait: true}}
)

// payloadModel says what each of a fill's blocks should be decided with. It knows the commands, and which blocks have had
// a decision. A menu stands for its release.
type payloadModel struct {
	menu          [modelBlocks]string
	given, used   [modelBlocks]map[string]string // payloads by condition; used is nil until the block has a decision
	held, resumed map[ids.Run]bool
	allHeld       bool
	// parting has, for a run's last block, the payloads that came too late for it and were also meant for the blocks after it.
	parting [modelBlocks]map[string]string
}

// payload returns "" for the default.
func (m *payloadModel) payload(block int, name string) string {
	if m.used[block] != nil {
		return m.used[block][name]
	}
	for earlier := block; earlier >= 0; earlier-- {
		if hash := m.parting[earlier][name]; hash != "" && earlier < block {
			return hash
		} else if hash := m.given[earlier][name]; hash != "" {
			return hash
		}
	}
	return ""
}

func (m *payloadModel) mayDecide(block int) bool {
	run := modelRuns[block/modelRunBlocks]
	return !m.held[run] && (!m.allHeld || m.resumed[run]) && m.given[block]["gains"] != ""
}

// put reports whether the command should be accepted.
func (m *payloadModel) put(request userapi.GivePayload) (accepted bool) {
	first := slices.Index(modelRuns, request.Run) * modelRunBlocks
	for i := range modelRunBlocks {
		if request.Blocks.Has(uint64(i)) && m.used[first+i] == nil {
			m.given[first+i][request.Name], accepted = request.Hash, true
		}
	}
	if last := first + modelRunBlocks - 1; accepted && request.Blocks.Has(modelRunBlocks) {
		if delete(m.parting[last], request.Name); m.used[last] != nil {
			m.parting[last][request.Name] = request.Hash
		}
	}
	return accepted
}

// modelPlay gives the same random commands to a ledger and to the model.
type modelPlay struct {
	*gateRig
	random *rand.Rand
	want   payloadModel
	leased []*nodeapi.Task
	unused []string // hashes of stored payloads
}

func (p *modelPlay) drained(run ids.Run) bool {
	return p.fills.Run(run) != nil && p.fills.Run(run).Drained()
}

func (p *modelPlay) put(name string, run ids.Run, blocks ids.Range) {
	request := userapi.GivePayload{Name: name, Run: run, Blocks: blocks, Hash: p.unused[0]}
	p.unused = p.unused[1:]
	_, err := p.GivePayload("job", request, p.clock)
	if p.Logf("put %s %.1s for run %d, blocks %s: %v", name, request.Hash, run, model.BlocksText(blocks), err); (!p.drained(run) && p.want.put(request)) != (err == nil) {
		p.Fatal("the model expects the opposite")
	}
}

func (p *modelPlay) command() {
	index, on := p.random.IntN(len(modelRuns)), p.random.IntN(3) == 0
	switch run, kind := modelRuns[index], p.random.IntN(10); {
	case kind < 6 && len(p.unused) > len(modelRuns):
		first := p.random.Uint64N(modelRunBlocks)
		p.put(modelRules[p.random.IntN(2)].Name, run, []ids.Range{{End: model.ToRunsEnd}, {First: first, End: modelRunBlocks}, ids.One(first)}[p.random.IntN(3)])
	case kind == 6:
		p.Log("hold of run", run, on)
		p.want.held[run], p.want.resumed[run] = on, !on && p.want.allHeld
		if err := p.HoldRun("op", run, on, p.clock); err != nil && !p.drained(run) {
			p.Fatal(err)
		}
	case kind == 7:
		p.Log("hold of all", on)
		p.want.allHeld, p.want.resumed = on, map[ids.Run]bool{}
		p.HoldStageTwo("op", on, p.clock)
	case kind == 8:
		p.Log("first run", run, p.FirstRun("op", run, p.clock))
	case kind == 9 && p.fills.Run(run) != nil:
		to := []string{"v1", "v2", "v3"}[p.random.IntN(3)]
		p.Log("move of run", run, "to", to)
		p.MoveBacklog("op", run, []string{"v1"}, to, p.clock)
		copy(p.want.menu[index*modelRunBlocks:], slices.Repeat([]string{to}, modelRunBlocks))
	}
}

func (p *modelPlay) lease() {
	if task := p.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0", Suspects: p.random.IntN(3) == 0}, p.clock); task != nil {
		p.leased = append(p.leased, task)
	}
}

// commit ends one of the leases, and compares what it has decided with the model.
func (p *modelPlay) commit() {
	if len(p.leased) == 0 {
		return
	}
	at := p.random.IntN(len(p.leased))
	task := p.leased[at]
	p.leased, p.nothingParked = slices.Delete(p.leased, at, at+1), !task.Suspects && p.random.IntN(3) == 0
	if clear(p.used); p.finish(task) != nil {
		return
	}
	for number := range p.used {
		block, version := int(number), p.versions[number]
		sets, _ := p.PayloadsOf(version)
		p.Logf("block %d is decided under %s", block, version)
		if !p.want.mayDecide(block) || conditions.Base(version) != p.want.menu[block] {
			p.Fatalf("it should have menu %s, and may be decided: %v", p.want.menu[block], p.want.mayDecide(block))
		}
		used := map[string]string{}
		for _, rule := range modelRules {
			if used[rule.Name] = p.want.payload(block, rule.Name); sets.HashIn(2, rule.Name) != used[rule.Name] {
				p.Fatalf("its %s is %.1q, want %.1q", rule.Name, sets.HashIn(2, rule.Name), used[rule.Name])
			}
		}
		p.want.used[block] = used
	}
}

// compareList checks the listed payload of each block that is open or has a decision.
func (p *modelPlay) compareList() {
	for block := range modelBlocks {
		ranges, err := p.PayloadRanges(modelRuns[block/modelRunBlocks])
		p.must(err)
		for _, rule := range modelRules {
			waits, hash := rule.Wait && p.want.given[block][rule.Name] == "", p.want.payload(block, rule.Name)
			right := func(r model.PayloadRange) bool {
				return r.Name == rule.Name && r.Blocks.Has(uint64(block%modelRunBlocks)) && (r.State == model.Waiting) == waits && (waits || r.Hash == hash)
			}
			if (p.want.used[block] != nil || p.fills.Get(1).Takes(uint64(block))) && !slices.ContainsFunc(ranges, right) {
				p.Fatalf("block %d should have the %s %.1q, or wait (%v), and the list is %+v", block, rule.Name, hash, waits, ranges)
			}
		}
	}
}

func TestEachBlockGetsTheMenuAndPayloadsThatTheCommandsSay(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := &modelPlay{gateRig: newGateRig(t, modelRules...), random: rand.New(rand.NewPCG(seed, 0))}
			p.config.VolumeBlocks = 2 * modelBlocks // a block that is filed takes no payload
			p.elect()
			p.pass(time.Second)
			p.want.held, p.want.resumed = map[ids.Run]bool{}, map[ids.Run]bool{}
			for block := range modelBlocks {
				p.want.menu[block], p.want.given[block], p.want.parting[block] = "v1", map[string]string{}, map[string]string{}
			}
			for letter := range strings.SplitSeq("0123456789abcdef", "") {
				p.store(letter, 0, 1)
				p.unused = append(p.unused, hashOf(letter))
			}
			for _, version := range []string{"v2", "v3"} {
				p.PutMenu("op", model.Menu{Version: version, Conditions: modelRules}, p.clock)
			}
			for range 6 { // before two of the runs have begun
				p.command()
			}
			for i, number := range modelRuns[1:] {
				first := uint64(i+1) * modelRunBlocks
				p.fills.BeginRun(timeline.RunRecord{Fill: 1, First: first, Marked: first, Menu: "v1", Origin: timeline.Origin{Unused: number - p.fills.NextNumber()}})
			}
			for id := uint64(0); id < modelBlocks*blockIDs; id += 60 {
				p.park(span(id, id+60), 0, 1)
			}
			p.cut(modelBlocks, true)
			p.pass(time.Second)
			for range 150 {
				if p.random.IntN(60) == 0 {
					p.elect()
					p.pass(time.Second)
				}
				[]func(){p.command, p.lease, p.lease, p.commit, func() { p.pass(TickPeriod) }}[p.random.IntN(5)]()
				p.compareList()
			}
			p.drain()
		})
	}
}

// drain lifts all that keeps stage two from a block, after which every block must complete.
func (p *modelPlay) drain() {
	p.HoldStageTwo("op", false, p.clock)
	p.want.allHeld, p.want.held = false, nil
	for _, run := range modelRuns {
		p.must(p.HoldRun("op", run, false, p.clock))
		p.put("gains", run, ids.Range{End: model.ToRunsEnd})
	}
	for range 150 {
		p.pass(TickPeriod)
		p.lease()
		p.commit()
	}
	p.compareList()
	for _, run := range p.Runs() {
		if run.Complete != modelRunBlocks {
			p.Errorf("run %d has %d complete blocks", run.Number, run.Complete)
		}
	}
}
