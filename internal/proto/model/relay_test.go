package model

import (
	"encoding/json"
	"reflect"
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
