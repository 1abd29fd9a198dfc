package system

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/test/system/rig"
)

func TestAnExperimentsRunControlFollowsTheAccelerator(t *testing.T) {
	t.Parallel()
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the example needs python3")
	}
	s := rig.New(t)
	defer s.UpWith(rig.Small)()
	file, err := sitefile.Load(s.Path("data/site.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	control := file.Of(site.Control)[0]
	example, _ := filepath.Abs("../../examples/run-control/follow_accelerator.py")
	down := control.Host + ":1" // stands for a control node that has died
	s.Finish(s.StartAs(python, fmt.Sprint(example, " ", file.Credentials, " 400000 ", down, " ", control.TLSAddr())), 0)

	s.Eventually("all runs drained", func() bool {
		return !slices.ContainsFunc(rig.JSONRows[model.RunInfo](s, "run list"), func(run model.RunInfo) bool { return !run.Drained })
	})
	var numbers []ids.Run
	for _, run := range rig.JSONRows[model.RunInfo](s, "run list") {
		if run.Late { // a starved readout can hear of a stop late, and so give the fill a tail
			continue
		}
		if numbers = append(numbers, run.Number); run.Complete == 0 || run.Complete != run.Blocks || run.Totals.Incomplete > 0 {
			t.Errorf("%+v", run)
		}
		s.Run(fmt.Sprint("audit --dir data --run ", run.Number), 0)
	}
	if !slices.Equal(numbers, []ids.Run{400000, 400001, 400011, 400012}) {
		t.Errorf("the runs are %v", numbers)
	}
	checkRepliesAgainstOpenAPI(t, file.Credentials, control)
}

// checkRepliesAgainstOpenAPI makes every reader's call, and checks each reply or refusal against its published schema.
func checkRepliesAgainstOpenAPI(t *testing.T, credentialsDir string, control site.Node) {
	description, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi.json")
	reader, err2 := credentials.Load(credentialsDir, credentials.Reader)
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: reader.ClientTLS()}}
	defer client.CloseIdleConnections()
	var answered []string
	for path, item := range description.Paths.Map() {
		if !slices.Contains(item.Post.Tags, "readers") {
			continue
		}
		response, err := client.Post("https://"+control.TLSAddr()+path, "application/json", strings.NewReader("{}"))
		if err != nil {
			t.Fatal(err)
		}
		var reply any
		err = errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close())
		described := item.Post.Responses.Default()
		if response.StatusCode == http.StatusOK {
			described, answered = item.Post.Responses.Status(http.StatusOK), append(answered, path)
		}
		if err := errors.Join(err, described.Value.Content["application/json"].Schema.Value.VisitJSON(reply)); err != nil {
			t.Errorf("%s: %.2000v", path, err)
		}
	}
	if len(answered) < 8 {
		t.Errorf("only %v were answered", answered)
	}
}
