package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
)

func init() { commands = append(commands, newConditionsCommand) }

func newConditionsCommand(o *options) *cobra.Command {
	return commandGroup("conditions", "Store and list the calibration data that algorithms read", newConditionsPutCommand(o), newConditionsListCommand(o))
}

func newConditionsPutCommand(o *options) *cobra.Command {
	var request userapi.GivePayload
	var blocks string
	cmd := &cobra.Command{
		Use:   "put NAME FILE [NAME FILE]...",
		Short: "Store a file as a condition's payload for a run, or for some of its blocks",
		Long: `Store a file of up to 1 GiB on two racks, have the farm set its algorithms up with it, and
make it the payload of a condition for a run. The run need not have begun. Payloads that depend
on each other go in one command, and are then tried together and take effect together.

Stage two uses the payload for each of those blocks that it has not begun to decide, in place of
any earlier one. Stage one takes it at a coming block boundary, and keeps it until there is a
payload for later blocks. This needs an operator's or a calibrator's credentials.`,
		Example: "  kestrel conditions put alignment velo.bin --run 7\n  kestrel conditions put alignment velo.bin --run 7 --block 0-599",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 || len(args)%2 != 0 {
				return errors.New("give a condition's name and then its file, for each payload")
			}
			return nil
		},
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) (err error) {
			if request.Blocks, err = archive.ParseBlocks(blocks); err != nil {
				return err
			} else if blocks == "" && cmd.Flags().Changed("block") {
				return errors.New("--block is empty; leave it out to mean the whole run")
			} else if request.Run == 0 {
				return errors.New("--run must be a run's number, since the newest run may have changed while the payload was being made")
			}
			given, err := putPayloads(cmd, c, &request, args)
			if err != nil {
				return err
			}
			if given.TooLate > 0 {
				notice(cmd, "Warning: the payload comes too late for %s, in which events had been decided without it. `kestrel conditions list --run %d` shows what those use.",
					english.Plural(int(given.TooLate), "block", ""), given.Run)
			}
			var names, lines []string
			for _, p := range request.Payloads() {
				names = append(names, p.Name)
				lines = append(lines, fmt.Sprintf("payload %s is the %s of %s", p.Hash, p.Name, model.PayloadRange{Run: given.Run, Blocks: given.Blocks}.Place()))
			}
			if given.Unread && len(names) == 1 {
				notice(cmd, "Warning: no stored menu reads a condition %s, so no algorithm has tried this payload.", given.Name)
			} else if given.Unread {
				notice(cmd, "Warning: at least one of %s is read by no stored menu, so no algorithm has tried its payload.", english.WordSeries(names, "and"))
			}
			done := strings.Join(lines, "\n")
			return o.sayDone(cmd, given, done, "%s", done)
		}),
	}
	cmd.Flags().Uint32Var((*uint32)(&request.Run), "run", 0, "the run's `number`")
	cmd.Flags().StringVar(&blocks, "block", "", "a block or a `range` of them, such as 7, 7-12 or 7- (default: the whole run)")
	cmd.Flags().BoolVar(&request.Force, "force", false, "accept a name that no stored menu reads")
	cobra.CheckErr(cmd.MarkFlagRequired("run"))
	return cmd
}

// putPayloads stores some files, waits for the farm to try them, and then gives them to the request's blocks. pairs has each
// condition's name and then its file, and those are added to the request.
func putPayloads(cmd *cobra.Command, c *connection, request *userapi.GivePayload, pairs []string) (none userapi.PayloadGiven, _ error) {
	ctx := cmd.Context()
	if !c.Credentials.CanCalibrate() {
		return none, errors.New("only an operator or a calibrator may store a payload, and these are a reader's credentials")
	}
	var files []releasestore.Named
	request.Name, request.With = pairs[0], map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		local, err := releasestore.OfPayloadFile(pair[1])
		if err != nil {
			return none, err
		} else if request.With[pair[0]] != "" {
			return none, fmt.Errorf("condition %s is named twice", pair[0])
		}
		request.With[pair[0]], _ = local.Hash().Payload()
		files = append(files, releasestore.Named{Local: local})
	}
	request.Hash = request.With[request.Name]
	delete(request.With, request.Name)
	if _, err := c.Control.TryPayload(ctx, *request); err != nil { // payloads are kept forever, so check the request before storing
		return none, err
	}
	for _, file := range files {
		sending := noticeIfSlow(cmd, "sending the payload to the stores")
		_, err := releasestore.PutOnSite(ctx, releasestore.Payloads{Control: c.Control}, c.Site.Site, c.Credentials, "", file.Local)
		if sending(); err != nil {
			return none, err
		}
	}
	for show := farmProgressShower(cmd); ; {
		progress, err := c.Control.TryPayload(ctx, *request)
		if err != nil {
			return none, err
		}
		if show(progress); progress.Enough {
			return c.Control.GivePayload(ctx, *request)
		}
	}
}

// payloadRow is a range in the names that users see.
type payloadRow struct {
	model.PayloadRange
	Blocks *struct{} `json:"blocks,omitempty"` // hides the range's own field
	// LastBlock is inclusive. It is null for a range that goes on to the end of the run.
	FirstBlock uint64  `json:"first_block"`
	LastBlock  *uint64 `json:"last_block"`
}

func rowOf(r model.PayloadRange) payloadRow {
	row := payloadRow{PayloadRange: r, FirstBlock: r.Blocks.First}
	if r.Blocks.End < model.ToRunsEndInAPI {
		row.LastBlock = new(r.Blocks.End - 1)
	}
	if r.State != model.Waiting {
		row.Hash = cmp.Or(r.Hash, conditions.Default)
	}
	return row
}

func newConditionsListCommand(o *options) *cobra.Command {
	var chosen selection
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List a run's payloads, and the blocks that wait for one",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			ranges, err := c.Control.PayloadRanges(cmd.Context(), chosen.run)
			if err != nil {
				return err
			}
			var rows []payloadRow
			for _, r := range ranges {
				rows = append(rows, rowOf(r))
			}
			return printRows(o, cmd, rows, "NAME\tRUN\tBLOCKS\tSTATE\tHASH\tDETAIL", func(r payloadRow) []any {
				return []any{r.Name, r.Run, model.BlocksText(r.PayloadRange.Blocks), r.State, cmp.Or(model.ShortHash(r.Hash), "-"), rangeDetail(r.PayloadRange)}
			})
		}),
	}
	chosen.addRun(cmd)
	return cmd
}

func rangeDetail(r model.PayloadRange) string {
	switch {
	case r.State == model.Given:
		return fmt.Sprintf("by %s at %s", r.AddedBy, r.Added.Local().Format(time.DateTime))
	case r.State != model.Waiting:
		return cmp.Or(r.Cause, "-")
	case r.FallbackAt.IsZero():
		return "falls back only if the buffer is nearly full"
	}
	return "may fall back from " + r.FallbackAt.Local().Format(time.DateTime)
}

// withTrialPayloads returns a menu with the payloads that `menu try` is to use. Those in files, which are given as
// NAME=FILE, come first, then any that the menu's version names, and then the last ones of the run that is sampled.
func (o *options) withTrialPayloads(m *menu.Menu, files []string, ofRun conditions.Set) (*menu.Menu, error) {
	payloads := m.Payloads.Completed(m.Conditions, ofRun, 1, 2)
	for _, value := range files {
		name, path, named := strings.Cut(value, "=")
		if _, read := conditions.RuleFor(m.Conditions, name); !named || !read {
			return nil, fmt.Errorf("--condition %s: give NAME=FILE, with the name of a condition that the menu's algorithms read", value)
		}
		local, err := releasestore.OfPayloadFile(path)
		if err != nil {
			return nil, fmt.Errorf("--condition %s: %w", name, err)
		}
		hash, _ := local.Hash().Payload()
		payloads = payloads.With(m.Conditions, conditions.Payload{Name: name, Hash: hash})
		o.releases.sealed = append(o.releases.sealed, releasestore.Named{Local: local})
	}
	return m.WithPayloads(payloads), nil
}

func noticePayloads(cmd *cobra.Command, m *menu.Menu) {
	for _, rule := range m.Conditions {
		for stage, reads := range rule.ReadIn {
			if reads {
				notice(cmd, "Stage %d uses the payload %s for %s.", stage+1, cmp.Or(model.ShortHash(m.Payloads.HashIn(stage+1, rule.Name)), conditions.Default), rule.Name)
			}
		}
	}
}
