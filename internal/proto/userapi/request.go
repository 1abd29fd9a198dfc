package userapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// demanding is a request with keys that must be given, since their zero values are commands too.
type demanding interface{ required() []string }

// RequiredKeys lists the keys that a request must have.
func RequiredKeys(request any) []string {
	if demands, ok := request.(demanding); ok {
		return demands.required()
	}
	return nil
}

func (MaskBoards) required() []string { return []string{"masked"} }

func (SwitchLines) required() []string { return []string{"on"} }

func (MoveReadout) required() []string { return []string{"node", "to"} }

func (Hold) required() []string { return []string{"held"} }

func (Revocation) required() []string { return []string{"revoked"} }

func (CloseBlock) required() []string { return []string{"run", "block"} }

func (FlagBlocks) required() []string { return []string{"run", "boards", "bad", "why"} }

// checked is a request whose keys can be at odds.
type checked interface{ check() error }

func (r StartRun) check() error {
	switch {
	case r.All && r.Partial:
		return errors.New(`"all" does not go with "partial"`)
	case !r.Next:
	case r.Token == "":
		return errors.New(`"next" needs a "token", or a repeat would begin a second run`)
	case !reflect.DeepEqual(r, StartRun{Token: r.Token, Next: true, Number: r.Number}):
		return errors.New(`"next" goes with "token" and "run" alone, since the run keeps its fill's beam and menu`)
	}
	return nil
}

func (r MoveBacklog) check() error {
	if r.Menu == "" {
		return errors.New(`it lacks "menu"`)
	}
	return nil
}

func (r SetStanding) check() error {
	if r.LoseData && (r.Standing != model.Absent || !strings.HasPrefix(r.Node, "store-")) {
		return errors.New(`"lose_data" goes only with a store that is to be absent`)
	}
	return nil
}

func (r Recover) check() error {
	if r.LoseData && r.NewSite {
		return errors.New(`"new_site" asks for no recovery, so it does not go with "lose_data"`)
	}
	return nil
}

func (q BlockQuery) check() error {
	switch {
	case q.Limit < 0:
		return errors.New(`"limit" is below zero`)
	case q.ID != nil && q.From != 0:
		return errors.New(`"id" finds its own block, so it does not go with "from"`)
	}
	return nil
}

// checkBlocksGiven refuses the range from 0 to 0, which once it is decoded would stand for the whole run.
func checkBlocksGiven(body []byte) error {
	var given struct{ Blocks *ids.Range }
	if err := json.Unmarshal(body, &given); err != nil || given.Blocks == nil || *given.Blocks != (ids.Range{}) {
		return err
	}
	return errors.New(`"blocks" is empty, since a range excludes its end; leave it out to mean the whole run`)
}

// checkValue reads one valid value. It refuses a key that is given twice, in any case of letters, and a null in a list.
func checkValue(d *json.Decoder, inList bool) error {
	token, err := d.Token()
	opening, nested := token.(json.Delim)
	if err == nil && token == nil && inList {
		return errors.New("a list has a null in it")
	} else if !nested {
		return err
	}
	for seen := map[string]bool{}; d.More(); {
		if opening == '{' {
			if token, err = d.Token(); err != nil {
				return err
			}
			key := strings.ToLower(strings.ToUpper(fmt.Sprint(token)))
			if seen[key] {
				return fmt.Errorf("it has %q twice", key)
			}
			seen[key] = true
		}
		if err := checkValue(d, opening == '['); err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}

// DecodeRequest reads a user's request whole, or says why it cannot: a key that would be ignored or is missing may turn
// a command into its opposite. An empty body stands for {}.
func DecodeRequest(body []byte, request any) error {
	if len(bytes.TrimSpace(body)) == 0 {
		body = []byte("{}")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("more follows the request")
	}
	if err := checkValue(json.NewDecoder(bytes.NewReader(body)), false); err != nil {
		return err
	}
	if _, ok := request.(*GivePayload); ok {
		return checkBlocksGiven(body)
	}
	if r, ok := request.(checked); ok {
		return r.check()
	}
	demands, ok := request.(demanding)
	if !ok {
		return nil
	}
	var given map[string]any
	if err := json.Unmarshal(body, &given); err != nil {
		return err
	}
	for _, key := range demands.required() {
		if given[key] == nil {
			return fmt.Errorf("it lacks %q", key)
		}
	}
	return nil
}
