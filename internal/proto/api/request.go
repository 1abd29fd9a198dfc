package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// demanding is a request with keys that must be given, since their zero values are commands too.
type demanding interface{ required() []string }

func (MaskBoards) required() []string  { return []string{"masked"} }
func (SwitchLines) required() []string { return []string{"on"} }
func (Hold) required() []string        { return []string{"held"} }
func (Revocation) required() []string  { return []string{"revoked"} }
func (CloseBlock) required() []string  { return []string{"run", "block"} }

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
