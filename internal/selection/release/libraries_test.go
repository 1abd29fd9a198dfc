package release

import (
	"fmt"
	"strings"
	"testing"
)

func TestAReleaseHasTheLibraryThatItsProgramLoadsOrIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		scales            map[string]int // by folder; the release's is "r"
		runPath, variable string
		want              string
	}{
		"linked to one of two":   {scales: map[string]int{"r/lib": 7, "r/lib.old": 6}, runPath: "$ORIGIN/lib", want: "7 done"},
		"the user names one":     {scales: map[string]int{"r/lib": 7, "r/backup": 6}, variable: "r/lib", want: "7 done"},
		"only in the folder":     {scales: map[string]int{"r/lib": 7}, want: "7 done"},
		"two that are alike":     {scales: map[string]int{"r/lib": 7, "r/backup": 7}, want: "7 done"},
		"two that differ":        {scales: map[string]int{"r/lib": 7, "r/backup": 6}, want: "needs libscale.so, which could be"},
		"linked to one outside":  {scales: map[string]int{"r/lib": 7, "opt": 6}, runPath: "$ORIGIN/../opt", want: "the folder has another library of that name"},
		"the user names another": {scales: map[string]int{"r/lib": 7, "opt": 6}, variable: "opt", want: "the folder has another library of that name"},
	} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir() + "/"
			for folder, scale := range c.scales {
				compileLibrary(t, top+folder, scale)
			}
			compile(t, "-pthread", "-o", top+"r/probe", "testdata/probe.c", "-L"+top+"r/lib", "-lscale", "-Wl,--enable-new-dtags,-rpath,/nowhere:"+c.runPath+"/")
			t.Setenv("LD_LIBRARY_PATH", top+c.variable)
			s, err := Seal(t.Context(), top+"r")
			got := fmt.Sprint(err)
			if err == nil {
				got = runProbe(t, s, unpack(t, s), "thread", "")
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

const opensPlugIn = `#include <dlfcn.h>
int scale(void) { void *plugin = dlopen("libscale.so", RTLD_NOW); return plugin ? ((int (*)(void))dlsym(plugin, "scale"))() : 0; }`

func TestALibraryFindsThePlugInBesideIt(t *testing.T) {
	folder := t.TempDir()
	compileLibrary(t, folder+"/lib", 7)
	compileLibrary(t, folder+"/backup", 6)
	write(t, folder, "reco.c", opensPlugIn)
	compile(t, "-shared", "-fPIC", "-o", folder+"/lib/libreco.so", folder+"/reco.c", "-ldl", "-Wl,--enable-new-dtags,-rpath,$ORIGIN")
	compile(t, "-pthread", "-o", folder+"/probe", "testdata/probe.c", "-L"+folder+"/lib", "-lreco", "-Wl,--enable-new-dtags,-rpath,$ORIGIN/lib")
	s := seal(t, folder)
	if got := runProbe(t, s, unpack(t, s), "thread", ""); got != "7 done" {
		t.Errorf("got %q", got)
	}
}

func TestAPlugInComesFromThePatchThatIsSearchedFirst(t *testing.T) {
	const refused = "libscale.so could be"
	for _, c := range []struct{ library, program, variable, want string }{
		{"/nowhere", "$ORIGIN/patch", "", "7 done"}, {"$ORIGIN", "$ORIGIN/patch", "", refused},
		{"/nowhere", "TOP/patch", "", refused}, {"/nowhere", "/nowhere", "TOP/patch", refused},
		{"/nowhere", "$ORIGIN/../outside", "", refused},
		{"/nowhere", "/nowhere", "TOP/lib:TOP/patch", "6 done"}, {"/nowhere", "/nowhere", "TOP/patch:TOP/lib", refused},
	} {
		folder, runPath, want := t.TempDir(), c.library, c.want
		t.Setenv("LD_LIBRARY_PATH", strings.ReplaceAll(c.variable, "TOP", folder))
		compileLibrary(t, folder+"/lib", 6)
		compileLibrary(t, folder+"/patch", 7)
		compileLibrary(t, folder+"/../outside", 7)
		write(t, folder, "opens.c", opensPlugIn)
		write(t, folder, "reco.c", "int reco;")
		compile(t, "-shared", "-fPIC", "-o", folder+"/lib/libreco.so", folder+"/reco.c", "-Wl,-rpath,"+runPath)
		compile(t, "-pthread", "-o", folder+"/probe", "testdata/probe.c", folder+"/opens.c", "-L"+folder+"/lib", "-Wl,--no-as-needed", "-lreco", "-ldl",
			"-Wl,--enable-new-dtags,-rpath,"+strings.ReplaceAll(c.program, "TOP", folder)+":$ORIGIN/lib")
		s, err := Seal(t.Context(), folder)
		got := fmt.Sprint(err)
		if err == nil {
			got = runProbe(t, s, unpack(t, s), "thread", "")
		}
		if !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheManifestsPathMayNotReplaceALinkedLibrary(t *testing.T) {
	folder := t.TempDir()
	compileLibrary(t, folder+"/lib", 6)
	compileLibrary(t, folder+"/patch", 7)
	compile(t, "-pthread", "-o", folder+"/probe", "testdata/probe.c", "-L"+folder+"/lib", "-lscale", "-Wl,--enable-new-dtags,-rpath,$ORIGIN/lib")
	s := seal(t, folder)
	for variable, refused := range map[string]bool{"patch:lib": true, "lib:patch": false} {
		c, err := NewCopy(unpack(t, s), s.Contents, &Manifest{Environment: []string{"LD_LIBRARY_PATH=" + variable}})
		must(t, err)
		if _, err := c.libraryPath(); (err != nil) != refused {
			t.Errorf("%s gave %v", variable, err)
		}
	}
}
