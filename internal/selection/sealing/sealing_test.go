package sealing

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sandbox"
	"valmont.example/kestrel/trigger"
)

func TestAFolderIsRefusedWithItsCause(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "credentials")
	must(t, os.WriteFile(secret, []byte("key"), 0o600))
	inherited, err := unix.FcntlInt(0, unix.F_DUPFD, 100) // as a shell or a service manager may leave one open
	must(t, err)
	defer func() { must(t, unix.Close(inherited)) }()
	unless := func(condition string) string {
		return fmt.Sprintf(`-DON_SET_UP=if (!(%s)) kestrel_refuse(setup, strerror(errno))`, condition)
	}
	for _, c := range []struct{ flag, settings, want string }{
		{flag: unless(`open("release.yaml", O_RDONLY) >= 0 && getenv("TUNE") && !getenv("PATH")`), settings: "\ufeffenvironment: [TUNE=1]\r\n"},
		{flag: unless(`open("` + secret + `", O_RDONLY) >= 0`), want: "only the files in its own folder"},
		{flag: unless(fmt.Sprintf(`fcntl(%d, F_GETFD) >= 0`, inherited)), want: "Bad file descriptor"},
		{flag: unless(`socket(AF_INET, SOCK_STREAM, 0) >= 0`), want: "not permitted"},
		{flag: unless(`(own_memory = malloc(1 << 30))`), settings: "limits: {memory: 512MiB}", want: "Cannot allocate memory"},
		{flag: "-DON_SET_UP=sleep(60)", settings: "limits: {set_up: 1s}", want: "longer than its limit of 1s"},
		{flag: `-DON_SET_UP=puts("no geometry"), exit(4)`, want: `printed "no geometry"`},
		{flag: "-DEXTRA=1e-9*count", want: "when it is run again, alone"},
		{flag: "-DEXTRA=(count > 8 ? abort(), 0 : 0)", want: "on none of them alone"},
		{flag: "-DEXTRA=gain++", want: "must not depend on earlier events"},
		{flag: "-DON_SET_UP=gain=0", want: "toy_particles gives no rows, or only zeros"},
		{settings: "program: ../toy", want: "line 1: program"},
		{settings: "\nthreads: 3", want: "line 2"},
		{settings: "devices: [/dev/nvidia999]", want: "device that this machine lacks"},
		{settings: "devices: [/dev/sda]", want: "only accelerators"},
	} {
		folder := compile(t, "-Down_memory=*(void *volatile *)&(void *){0}", cmp.Or(c.flag, "-O"))
		must(t, os.WriteFile(filepath.Join(folder, SettingsPath), []byte(c.settings), 0o600))
		if _, err := Folder(t.Context(), folder, Options{}); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestOneChangedByteOfAModelGivesANewMenuVersion(t *testing.T) {
	r, folder := newRig(t), compile(t)
	var versions []string
	for _, model := range []string{"weights 1", "weights 2", "weights 1"} {
		must(t, os.WriteFile(filepath.Join(folder, "model"), []byte(model), 0o600))
		r.put("c", folder)
		versions = append(versions, r.menu(menutest.Text+"release: c").Version)
	}
	if versions[0] == versions[1] || versions[0] != versions[2] {
		t.Errorf("the versions are %v", versions)
	}
}

func init() {
	register := func(spec trigger.Spec, setUp func(trigger.Setup) trigger.Func) {
		spec.Version, spec.Stage, spec.Columns = 1, 1, []string{"x"}
		spec.New = func(s trigger.Setup) trigger.Algorithm { return setUp(s) }
		trigger.Register(spec)
	}
	// Like a real decoder, this finds nothing in another detector's events.
	decode := func(s trigger.Setup) trigger.Func {
		return func(in *trigger.Input, out *trigger.Table) {
			if s.Boards == menutest.Boards {
				out.Add(float64(len(in.Event.Payload(0))))
			}
		}
	}
	register(trigger.Spec{Name: "decoder"}, decode)
	register(trigger.Spec{Name: "sampled_decoder", Examples: func() []event.Event {
		return []event.Event{*toy{Pt: []float64{3}}.View(1, 1), *toy{Pt: []float64{3, 4}}.View(2, 2)}
	}}, decode)
	register(trigger.Spec{Name: "borrower", Needs: []string{"sampled_decoder"}}, decode)
	register(trigger.Spec{Name: "orphan", Needs: []string{"retired"}}, decode)
	register(trigger.Spec{Name: "constant"}, func(trigger.Setup) trigger.Func {
		return func(_ *trigger.Input, out *trigger.Table) { out.Add(1) }
	})
	register(trigger.Spec{Name: "counter"}, func(trigger.Setup) trigger.Func {
		seen := 0.0
		return func(_ *trigger.Input, out *trigger.Table) { seen++; out.Add(seen) }
	})
	register(trigger.Spec{Name: "model_by_path"}, func(s trigger.Setup) trigger.Func {
		if _, err := os.ReadDir(".."); err != nil {
			panic(err)
		}
		return decode(s)
	})
}

func TestAGoProgramIsAReleaseWhoseSoundAlgorithmsCanBeUsed(t *testing.T) {
	_, err := sandbox.Command(t.Context(), sandbox.Access{}, "")
	must(t, err)
	r := newRig(t)
	s, err := Program(t.Context(), Options{Boards: menutest.Boards})
	must(t, err)
	r.keep("program", s)
	if m := r.menu(menutest.Text); m.NeedsRelease() || m.Release[1] != s.Hash() || r.decide(m, 30) != parcel.Saved {
		t.Errorf("the menu has the releases %v", m.Release)
	}
	hash, manifest, err := r.find("program")
	for algorithm, want := range map[string]string{
		"borrower": "<nil> []", "constant": "<nil> [algorithm constant gives the same rows", "decoder": "algorithm decoder gives no rows",
		"orphan": "it needs retired", "counter": "must not depend on earlier events", "model_by_path": "or embed it in the program",
	} {
		text := "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [{algorithm: " + algorithm + "}]}]}"
		m, err := menu.Chooser{Given: "program", Find: func(string) (release.Hash, *release.Manifest, error) { return hash, manifest, err }}.Parse("menu", []byte(text))
		var warnings []string
		if err == nil {
			warnings, err = judge.Admit(m, true)
		}
		if got := fmt.Sprint(err, warnings); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", algorithm, got)
		}
	}
}
