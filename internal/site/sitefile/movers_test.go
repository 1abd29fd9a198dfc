package sitefile

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
)

const fourRoles = `
readout: [ro0]
farm: ["farm[0-9]"]
store: ["store[0-2]"]
control: [control0]
`

func TestATransferPolicyIsReadWholeAndSavedAsItIs(t *testing.T) {
	s, err := Parse("/etc/kestrel/site.yaml", []byte(fourRoles+`
transfer:
  to:
    - s3://raw/2027/?endpoint=https://s3
    - {url: "s3://physics?endpoint=https://s3", format: root, streams: [muons, jets], columns: event}
  free: {after: 72h, or_above: 70%}
  on_file: [./register, --quiet]
  from_run: 12
`))
	if err != nil {
		t.Fatal(err)
	}
	want := site.Transfer{
		To: []site.Destination{
			{URL: "s3://raw/2027?endpoint=https://s3"},
			{URL: "s3://physics/root-muons?endpoint=https://s3", Format: "root", Stream: "muons", Columns: []string{"event"}},
			{URL: "s3://physics/root-jets?endpoint=https://s3", Format: "root", Stream: "jets", Columns: []string{"event"}},
		},
		FromRun: 12, FreeAfter: new(72 * time.Hour), FreeAbove: 0.7, AlarmAfter: time.Minute, OnFile: []string{"/etc/kestrel/register", "--quiet"},
	}
	movers := s.Of(site.Mover)
	if !reflect.DeepEqual(s.Transfer, want) || len(movers) != 2 || movers[0].Host != "farm9" || movers[0].Rack == movers[1].Rack {
		t.Errorf("the policy is %+v, and the movers are %+v", s.Transfer, movers)
	}
	text, err := s.Text("/var/lib/kestrel/site.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if saved, err := Parse("/var/lib/kestrel/site.yaml", text); err != nil || !reflect.DeepEqual(saved.Transfer, want) || !reflect.DeepEqual(saved.Nodes, s.Nodes) {
		t.Errorf("%v, after saving the site as\n%s", err, text)
	}
}

func TestAPolicyThatCannotWorkIsRefused(t *testing.T) {
	const movers = "mover: [m0]\n"
	for text, want := range map[string]string{
		movers:                                                                              "nothing to do",
		"transfer: {to: [file:///tape]}":                                                    "which machines have that folder",
		movers + "transfer: {}":                                                             "at least one destination",
		movers + "transfer: {to: [/tape]}":                                                  "file:///FOLDER",
		movers + "transfer: {to: [s3://tape]}":                                              "every mover uses the same one",
		movers + `transfer: {to: ["s3://me:hunter2@tape"]}`:                                 "no user, password or key",
		movers + "transfer: {to: [file:///tape, file:///tape/]}":                            "same folder twice",
		movers + "transfer: {to: [{url: file:///tape, streams: [muons]}]}":                  "need `format",
		movers + "transfer: {to: [{url: file:///tape, format: csv}]}":                       "parquet",
		movers + "transfer: {to: [{url: file:///tape, format: root, streams: [../up]}]}":    "not the name of a stream",
		movers + "transfer: {to: [{url: file:///tape, format: root, streams: []}]}":         "is empty",
		movers + "transfer: {to: [{url: file:///tape, format: root}], free: true}":          "tables cannot stand in",
		movers + "transfer: {to: [file:///tape], free: soon}":                               "an age such as",
		movers + "transfer: {to: [file:///tape], free: {after: -1h}}":                       "transfer.free.after",
		movers + "transfer: {to: [file:///tape], free: {or_above: 70}}":                     "such as 70%",
		movers + "scenario: {transfer: {to: [file:///tape], on_file: [/usr/bin/register]}}": "only a site file",
	} {
		if _, err := Parse("site.yaml", []byte(fourRoles+text)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s\ngives %v, want %q", text, err, want)
		}
	}
}
