package model

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestOrdersKeepTheFieldsThatThisProgramDoesNotKnow(t *testing.T) {
	given := Orders{Version: 7, Protocol: firstRollingProtocol, Open: []OpenFill{{}}, Menus: map[string]MenuText{"a1": {Text: []byte("x")}}}
	text := string(given.Text())
	var got Orders
	if err := json.Unmarshal([]byte(text), &got); err != nil || !reflect.DeepEqual(got, given) {
		t.Fatalf("%s was read as %+v, %v", text, got, err)
	}
	for _, object := range []string{`{`, `"open":[{`, `"a1":{`} {
		newer := strings.Replace(text, object, object+`"novelty":[18446744073709551615],`, 1)
		if err := json.Unmarshal([]byte(newer), &got); err != nil || newer == text || got.Version != 7 || string(got.Text()) != newer {
			t.Errorf("%s is passed on as %s, %v", newer, got.Text(), err)
		}
	}
}

func TestLargeOrdersAreNotReadAgainUnderANewVersion(t *testing.T) {
	given := Orders{Version: 7, Protocol: firstRollingProtocol, ReadoutAddrs: slices.Repeat([]string{"192.0.2.1:7000"}, 1000)}
	read := func() (allocations float64) {
		var got Orders
		text := given.Text()
		allocations = testing.AllocsPerRun(1, func() { _ = got.UnmarshalJSON(text) })
		if !reflect.DeepEqual(got, given) {
			t.Errorf("version %d was read as version %d, with the menu %q", given.Version, got.Version, got.Menu)
		}
		return allocations
	}
	read()
	if given.Version = 10; read() > 2 {
		t.Error("the same orders were read in full")
	}
	given.Menu = "a1"
	read()
}
